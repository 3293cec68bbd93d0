package multiraft

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

const (
	benchmarkShardCount = 48
	benchmarkEntryBytes = 3 << 10
)

func getCPUMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// runOperations spreads count operations over the leaders of all shards.
func runOperations(b *testing.B, leaders []*Group, callerCount, count int, operation func(*Group) error) {
	var started atomic.Int64
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for number := int(started.Add(1)); number <= count; number = int(started.Add(1)) {
				if err := operation(leaders[number%len(leaders)]); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func (c *testCluster) waitForLeaders() (leaders []*Group) {
	for index := range model.ShardID(benchmarkShardCount) {
		leader, _ := c.waitForLeader(index + 1)
		leaders = append(leaders, leader)
	}
	return leaders
}

// measureOperation reports the CPU time of three nodes together.
func measureOperation(b *testing.B, operation func(*Group) error) {
	leaders := startCluster(b, 3, benchmarkShardCount, 128<<20).waitForLeaders()
	for _, callerCount := range []int{256, 32, 4, 1} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			startMicroseconds := getCPUMicroseconds(b)
			runOperations(b, leaders, callerCount, b.N, operation)
			b.ReportMetric((getCPUMicroseconds(b)-startMicroseconds)/float64(b.N), "cpu-µs/op")
		})
	}
}

var benchmarkEntry = make([]byte, benchmarkEntryBytes)

func proposeBenchmarkEntry(leader *Group) error {
	term, _ := leader.GetLeaderTerm()
	_, err := leader.Propose(term, benchmarkEntry)
	return err
}

func BenchmarkPropose(b *testing.B) { measureOperation(b, proposeBenchmarkEntry) }

func BenchmarkConfirmLeadership(b *testing.B) {
	measureOperation(b, func(leader *Group) error {
		_, err := leader.ConfirmLeadership(b.Context())
		return err
	})
}

// BenchmarkRestart times the replay and application of a 1 GB log from the page cache.
func BenchmarkRestart(b *testing.B) {
	c := startCluster(b, 1, benchmarkShardCount, 4<<30)
	runOperations(b, c.waitForLeaders(), 256, 1<<30/benchmarkEntryBytes, proposeBenchmarkEntry)
	for b.Loop() {
		c.stopNode(1)
		c.startNode(1)
		c.waitForLeaders()
	}
}

// BenchmarkManyGroups saturates the executors of three nodes, given enough CPUs and a TMPDIR in memory.
func BenchmarkManyGroups(b *testing.B) {
	const shardCount, callerCount, pushBytes = 4096, 2048, 1400
	c := startCluster(b, 3, shardCount, DefaultCheckpointBytes)
	leaders := make([]*Group, shardCount)
	for index, position := range rand.Perm(shardCount) {
		leaders[position], _ = c.waitForLeader(model.ShardID(index + 1))
	}
	b.Run("proposals", func(b *testing.B) {
		startMicroseconds := getCPUMicroseconds(b)
		runOperations(b, leaders, callerCount, b.N, func(leader *Group) error {
			term, _ := leader.GetLeaderTerm()
			_, err := leader.Propose(term, benchmarkEntry[:pushBytes])
			return err
		})
		b.ReportMetric((getCPUMicroseconds(b)-startMicroseconds)/float64(b.N), "cpu-µs/op")
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "proposals/s")
	})
}
