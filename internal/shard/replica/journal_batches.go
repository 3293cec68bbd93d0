package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// See journal/design/batched-checkpoints.md.
const (
	// journalBatchSize files share their writeback. Twice as many save little, and a sync of the log may wait for them.
	journalBatchSize = 16
	// journalBatchCost is the CPU time of one batch.
	journalBatchCost = journalBatchSize * 200 * time.Microsecond
	// A checkpoint that yields to requests still starts a batch in each maxBatchInterval, and all within maxYieldDuration.
	maxBatchInterval = 100 * time.Millisecond
	maxYieldDuration = 15 * time.Second
)

var checkpointLimiterKey = scheduler.NewKey(".checkpoint/")

// writeJournals durably adds the effects of most updates to the journals of their databases, and returns the other
// updates. The caller syncs the shard's directory.
func (r *Replica) writeJournals(ctx context.Context, updates []catalog.DatabaseUpdate) (remaining []catalog.DatabaseUpdate, err error) {
	var mutex sync.Mutex
	writeBatch := func(ctx context.Context, batch []catalog.DatabaseUpdate) error {
		unwritten, err := r.writeJournalBatch(ctx, batch, len(updates))
		mutex.Lock()
		defer mutex.Unlock()
		remaining = append(remaining, unwritten...)
		return err
	}
	batches := slices.Collect(slices.Chunk(updates, journalBatchSize))
	schedule := newBatchSchedule(len(batches), r.mayYield, waitForCheckpointCPU)
	for ; len(batches) > 0 && schedule.waitForNextBatch(ctx); batches = batches[1:] {
		if err := writeBatch(ctx, batches[0]); err != nil {
			return nil, err
		}
	}
	err = runPacedTasks(ctx, r.store.databaseWriteSlots, time.Tick(writerGrowthInterval), batches, writeBatch)
	return remaining, err
}

// writeJournalBatch is writeJournals for a part of the updateCount updates of a checkpoint.
func (r *Replica) writeJournalBatch(ctx context.Context, updates []catalog.DatabaseUpdate, updateCount int) (remaining []catalog.DatabaseUpdate, err error) {
	var batch repodb.JournalBatch
	writtenCount := 0
	for _, update := range updates {
		writeJournal := batch.AppendEffects
		if update.Effects.FirstSeq == 1 && (updateCount > maxTableCreationBurst || !r.store.tableCreations.Allow()) {
			writeJournal = batch.CreateWithJournal
		}
		var isWritten bool
		if isWritten, err = r.tryWriteJournal(update, writeJournal); isWritten || err != nil {
			writtenCount++
		} else {
			remaining = append(remaining, update)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
	}
	err = cmp.Or(err, batch.Sync())
	for range writtenCount {
		databaseCounter.RecordResult(err)
	}
	return remaining, err
}

// tryWriteJournal writes all effects of update or none.
func (r *Replica) tryWriteJournal(update catalog.DatabaseUpdate, writeJournal journalWriter) (isWritten bool, err error) {
	effects, rowIndexes, err := r.readLoggedEffects(update.Effects, maxReplayBatchBytes)
	if err != nil || len(effects) == 0 || len(effects) < len(update.Effects.Indexes) {
		return false, nil //nolint:nilerr // updateDatabase reads the effects again.
	}
	defer r.lockDatabase(update.Repo).Unlock()
	request := &actorapi.CheckpointRequest{Repo: update.Repo, FirstSeq: update.Effects.FirstSeq, Effects: effects, RowIndexes: rowIndexes}
	return writeJournal(r.config.DataDirectory, request)
}

// mayYield reports whether no other checkpoint has become due since the running one began, and disk space can wait.
func (r *Replica) mayYield() bool {
	isNextDue, _ := QueryCatalog(r, (*catalog.Catalog).NeedsCheckpoint)
	return !isNextDue && r.store.runningCheckpointCount.Load() <= 1 && !r.store.isDiskLow()
}

func waitForCheckpointCPU(ctx context.Context) {
	_ = limiter.Get().WaitForCPU(ctx, checkpointLimiterKey, journalBatchCost) // The log is bounded only if checkpoints continue.
}

// batchSchedule spreads the batches of a checkpoint over the time that the node has for it. They are elastic work
// while mayYield, unless the disk is too slow for the schedule.
type batchSchedule struct {
	mayYield   func() bool
	waitForCPU func(context.Context)
	// deadline is the latest start of the next batch.
	deadline time.Time
	interval time.Duration
}

func newBatchSchedule(batchCount int, mayYield func() bool, waitForCPU func(context.Context)) *batchSchedule {
	interval := min(maxBatchInterval, maxYieldDuration/time.Duration(max(batchCount, 1)))
	return &batchSchedule{mayYield: mayYield, waitForCPU: waitForCPU, deadline: time.Now(), interval: interval}
}

// waitForNextBatch returns false if the remaining batches must not yield.
func (s *batchSchedule) waitForNextBatch(ctx context.Context) bool {
	delay := time.Until(s.deadline)
	if delay < -writerGrowthInterval || !s.mayYield() {
		return false
	}
	// A batch that started early saves no time for a later one, which could otherwise wait for seconds.
	if delay = min(delay, s.interval); delay > 0 {
		ctx, cancel := context.WithTimeout(ctx, delay)
		defer cancel()
		s.waitForCPU(ctx)
	}
	s.deadline = s.deadline.Add(s.interval)
	return true
}
