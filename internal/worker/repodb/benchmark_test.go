package repodb

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
)

// sessionPackBytes is the mean size of a pack and its index in the main job.
const sessionPackBytes = 2100

func readProcessCPU() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // The clock always exists.
	return time.Duration(value.Nano())
}

// benchmarkWrite reports the CPU time of write on a new database with storedCount effects.
func benchmarkWrite(h *history, storedCount uint64, write func() error) func(*testing.B) {
	return func(b *testing.B) {
		var used time.Duration
		for b.Loop() {
			if h.repo = model.NewRepoID(1); storedCount > 0 {
				require.NoError(b, h.checkpoint(1, storedCount))
			}
			start := readProcessCPU()
			require.NoError(b, write())
			used += readProcessCPU() - start
		}
		b.ReportMetric(float64(used.Microseconds())/float64(b.N), "cpu-us/op")
		b.ReportMetric(float64(len(h.readFile())), "file-bytes")
	}
}

func BenchmarkWrite(b *testing.B) {
	h := newHistory(b, 1, 32, sessionPackBytes, 1000)
	b.Run("create-tables", benchmarkWrite(h, 0, func() error { return h.checkpoint(1, 2) }))
	b.Run("update-tables", benchmarkWrite(h, 30, func() error { return h.checkpoint(31, 32) }))
	b.Run("fill-tables", benchmarkWrite(h, 2, func() error { return h.checkpoint(3, 32) }))
	b.Run("create-journal", benchmarkWrite(h, 0, func() error {
		_, err := CreateWithJournal(h.directory, h.newRequest(1, 2))
		return err
	}))
	b.Run("append-journal", benchmarkWrite(h, 30, func() error {
		_, err := AppendEffects(h.directory, h.newRequest(31, 32))
		return err
	}))
}

func BenchmarkVerifyContent(b *testing.B) {
	tables, journal := newHistory(b, 1, 1, sessionPackBytes, 1000), newHistory(b, 1, 1, sessionPackBytes, 1000)
	require.NoError(b, tables.checkpoint(1, 1))
	require.NoError(b, CreateShardDirectory(GetShardDirectory(journal.directory, journal.repo.Shard())))
	_, err := CreateWithJournal(journal.directory, journal.newRequest(1, 1))
	require.NoError(b, err)
	for name, h := range map[string]*history{"tables": tables, "journal": journal} {
		content := h.readFile()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, VerifyContent(content, model.LayerID{Repo: h.repo, Seq: 1}))
			}
		})
	}
}

func BenchmarkLoad(b *testing.B) {
	for name, tableSeq := range map[string]uint64{"tables": 29, "journal": 1} {
		h := newHistory(b, 1, 30, sessionPackBytes, 1000)
		require.NoError(b, h.checkpoint(1, tableSeq))
		require.True(b, h.appendEffects(tableSeq+1, 30))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := Load(nil, h.directory, model.LayerID{Repo: h.repo, Seq: 30}, 30)
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkCheckpoint_busyRepository writes 32 MB of batched pushes in requests of 4 MB.
func BenchmarkCheckpoint_busyRepository(b *testing.B) {
	const effectCount, batchSize = 480, 60
	h := newHistory(b, 1, effectCount, 32*sessionPackBytes, 3)
	for b.Loop() {
		h.repo = model.NewRepoID(1)
		for seq := uint64(0); seq < effectCount; seq += batchSize {
			require.NoError(b, h.checkpoint(seq+1, seq+batchSize))
		}
	}
}

// BenchmarkCheckpoint_rowExtent writes a new database with one row extent, and then makes the
// copy that every later update of its tables needs. See journal/design/chunked-rows.md.
func BenchmarkCheckpoint_rowExtent(b *testing.B) {
	for _, packKiB := range []int{300, 1 << 10, 16 << 10, 64 << 10, 600 << 10} {
		b.Run(fmt.Sprint(packKiB, "KiB"), func(b *testing.B) {
			h := newHistory(b, 1, 1, packKiB<<10*5/3, 1000) // The first pack has 3/5 of the mean size.
			var writeCPU, copyCPU time.Duration
			for b.Loop() {
				require.NoError(b, Remove(h.directory, h.repo))
				start := readProcessCPU()
				require.NoError(b, h.checkpoint(1, 1))
				written := readProcessCPU()
				require.NoError(b, h.checkpoint(2, 1))
				writeCPU, copyCPU = writeCPU+written-start, copyCPU+readProcessCPU()-written
			}
			b.ReportMetric(writeCPU.Seconds()*1e3/float64(b.N), "write-cpu-ms")
			b.ReportMetric(copyCPU.Seconds()*1e3/float64(b.N), "copy-cpu-ms")
		})
	}
}
