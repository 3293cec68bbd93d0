package owner

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// maxPusherEntries bounds each list of a pusherRecord.
const maxPusherEntries = maxQueuedWrites

// pusherKey has the repository's name, because the copy of a push can reach a later repository of that name.
type pusherKey struct {
	name  string
	token model.TokenID
}

// epochRepository identifies a repository within one recovery epoch, in which no committed sequence number recurs.
type epochRepository struct {
	epoch model.RecoveryEpoch
	repo  model.RepoID
}

type pushAdvertisement struct {
	id, seq uint64
	tag     model.AdvertisementTag
}

// receivedPush can have been applied to repository only after seq.
type receivedPush struct {
	repository                   epochRepository
	updatesHash, seq             uint64
	hasAdvertisement, isRejected bool
	// advertisedSeq is the highest pushOrigin.advertisedSeq of its arrivals. A gateway repeats a failed call.
	advertisedSeq uint64
	// undecidedCount counts its arrivals that are running or have an unknown outcome.
	undecidedCount int32
	isApplied      bool
}

// pusherRecord describes the Git commands of one token on one name. Its lists are oldest first.
type pusherRecord struct {
	// All fields but pushes describe repository.
	repository epochRepository
	// pushes has every push that was applied after completeSeq, as long as this node leads in term.
	term, completeSeq uint64
	pushes            []receivedPush
	// tag has been that of new advertisements since tagSeq.
	tag    model.AdvertisementTag
	tagSeq uint64
	// lastPushSeq is the highest Seq of a push.
	lastPushSeq uint64
	// hasStoredPush and hasStoredOtherPush are set if the catalog shows a push to repository, or to another one. pushes may lack it.
	hasStoredPush, hasStoredOtherPush bool
	// newestSeqs has the sequence number of the newest advertisement with each tag.
	newestSeqs [model.FormatOmitted + 1]uint64
	// unused lists the advertisements that no push has consumed.
	unused []pushAdvertisement
	// advertisementIDs also has the consumed advertisements, so that the repetition of their calls adds none.
	advertisementIDs []uint64
}

func (r *pusherRecord) estimateBytes() int64 {
	return int64(344 + 24*cap(r.unused) + 8*cap(r.advertisementIDs) + 64*cap(r.pushes))
}

func (r *pusherRecord) enterRepository(step *model.PushStep) {
	if repository := (epochRepository{step.Epoch, step.Repo}); repository != r.repository {
		*r = pusherRecord{repository: repository, pushes: r.pushes, tag: r.tag.Invert(), tagSeq: step.Seq}
		if len(r.pushes) == 0 {
			r.tag = model.FormatOffered
		}
	}
}

// enterTerm must precede the use of r by the leader of term, whose repository is at seq.
func (r *pusherRecord) enterTerm(term, seq uint64) {
	if r.term != term {
		r.term, r.completeSeq = term, seq
	}
}

// mergeStored restores what r loses in a restart, an eviction or the installation of a snapshot.
func (r *pusherRecord) mergeStored(stored *catalog.Pusher) {
	if stored.Tag != model.NoTag {
		r.tag, r.tagSeq = stored.Tag, stored.TagSeq
	}
	r.hasStoredPush, r.hasStoredOtherPush = stored.HasPush, stored.OtherPushExpiresAt != 0
	r.lastPushSeq = max(r.lastPushSeq, stored.LastPushSeq)
}

// restoreLanding adds landing, which is nil or has the updates of step, unless r has it as applied.
func (r *pusherRecord) restoreLanding(step model.PushStep, landing *catalog.ForwardedLanding) {
	if landing == nil || landing.Epoch != step.Epoch {
		return
	}
	if index := r.findPush(step.UpdatesHash); index < 0 || !r.pushes[index].isApplied || r.pushes[index].repository != r.repository {
		step.Seq, step.AppliedAfterSeq = landing.AppliedAfterSeq, landing.AppliedAfterSeq
		push := r.putPush(&step)
		push.isApplied, push.isRejected = !landing.IsRejected, landing.IsRejected
	}
}

func (r *pusherRecord) hasPushToOtherRepository() bool {
	return r.hasStoredOtherPush || slices.ContainsFunc(r.pushes, func(push receivedPush) bool { return push.repository.repo != r.repository.repo })
}

func (r *pusherRecord) addAdvertisement(added pushAdvertisement) {
	r.newestSeqs[added.tag] = max(r.newestSeqs[added.tag], added.seq)
	index, _ := slices.BinarySearchFunc(r.unused, added.seq+1, func(a pushAdvertisement, seq uint64) int { return cmp.Compare(a.seq, seq) })
	r.unused = keepNewest(slices.Insert(r.unused, index, added), maxPusherEntries)
}

// takeAdvertisement removes the advertisement that a push with tag is assumed to follow. The id of the result is 0 if there
// is none. Taking the oldest would leave a recent one for a copy after each command that had nothing to push.
func (r *pusherRecord) takeAdvertisement(tag model.AdvertisementTag) (taken pushAdvertisement) {
	for _, requiresEqualTag := range []bool{true, false} {
		for index, unused := range slices.Backward(r.unused) {
			if unused.tag == tag || !requiresEqualTag && unused.tag.Matches(tag) {
				r.unused = slices.Delete(r.unused, index, index+1)
				return unused
			}
		}
	}
	return taken
}

// findNewestSeq returns the sequence number of the newest advertisement that matches tag, even if it is consumed.
func (r *pusherRecord) findNewestSeq(tag model.AdvertisementTag) (newestSeq uint64) {
	for other, seq := range r.newestSeqs {
		if tag.Matches(model.AdvertisementTag(other)) {
			newestSeq = max(newestSeq, seq)
		}
	}
	return newestSeq
}

func (r *pusherRecord) findPush(updatesHash uint64) int {
	return slices.IndexFunc(r.pushes, func(push receivedPush) bool { return push.updatesHash == updatesHash })
}

// putPush replaces the push with the updates of step, but keeps what is known of its earlier arrivals.
func (r *pusherRecord) putPush(step *model.PushStep) *receivedPush {
	push := receivedPush{repository: r.repository, updatesHash: step.UpdatesHash, seq: step.AppliedAfterSeq, hasAdvertisement: step.AdvertisementID != 0}
	if index := r.findPush(step.UpdatesHash); index >= 0 {
		replaced := &r.pushes[index]
		push.undecidedCount = replaced.undecidedCount
		if replaced.repository == r.repository {
			push.isApplied, push.advertisedSeq = replaced.isApplied, replaced.advertisedSeq
			push.hasAdvertisement = push.hasAdvertisement || replaced.hasAdvertisement
		}
		r.pushes = slices.Delete(r.pushes, index, index+1)
	} else if len(r.pushes) == maxPusherEntries {
		r.completeSeq, r.pushes = max(r.completeSeq, step.Seq), r.pushes[1:]
	}
	r.pushes, r.lastPushSeq = append(r.pushes, push), max(r.lastPushSeq, step.Seq)
	return &r.pushes[len(r.pushes)-1]
}

// applyStep adds or replaces an advertisement, or adds a push that has been applied. A rejected push only consumes its advertisement.
func (r *pusherRecord) applyStep(step *model.PushStep) {
	unusedCount := len(r.unused)
	r.unused = slices.DeleteFunc(r.unused, func(unused pushAdvertisement) bool { return unused.id == step.AdvertisementID })
	if step.UpdatesHash != 0 {
		if !step.IsRejected {
			r.putPush(step).isApplied = true
		}
		return
	}
	isRepeated := slices.Contains(r.advertisementIDs, step.AdvertisementID)
	if !isRepeated {
		r.advertisementIDs = keepNewest(append(r.advertisementIDs, step.AdvertisementID), maxPusherEntries)
	}
	if wasUnused := len(r.unused) < unusedCount; wasUnused || !isRepeated {
		r.addAdvertisement(pushAdvertisement{step.AdvertisementID, step.Seq, step.Tag})
	}
	if step.Tag != model.NoTag && step.TagSeq >= r.tagSeq {
		r.tag, r.tagSeq = step.Tag, step.TagSeq
	}
}

// pusherCache is safe for concurrent use.
type pusherCache struct {
	mutex     sync.Mutex
	freeBytes int64
	records   *simplelru.LRU[pusherKey, *pusherRecord]
}

func newPusherCache(maxBytes int64) *pusherCache {
	records, _ := simplelru.NewLRU[pusherKey, *pusherRecord](int(maxBytes)+1, nil) // Fails only for a size below 1.
	return &pusherCache{freeBytes: maxBytes, records: records}
}

// updateRecord calls update with the record of step, which it first moves to the repository of step.
func (c *pusherCache) updateRecord(step *model.PushStep, update func(*pusherRecord)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := pusherKey{step.Name, step.Token}
	record, found := c.records.Get(key)
	if found {
		c.freeBytes += record.estimateBytes()
	} else {
		record = new(pusherRecord)
		c.records.Add(key, record)
	}
	record.enterRepository(step)
	update(record)
	for c.freeBytes -= record.estimateBytes(); c.freeBytes < 0; {
		_, evicted, _ := c.records.RemoveOldest()
		c.freeBytes += evicted.estimateBytes()
	}
}

func (c *pusherCache) applyStep(step *model.PushStep) {
	c.updateRecord(step, func(record *pusherRecord) { record.applyStep(step) })
}
