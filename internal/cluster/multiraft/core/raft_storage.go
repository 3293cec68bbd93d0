package core

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes is an upper bound of an entry's protobuf size without its data.
const entryOverheadBytes = 32

// maxCatchUpEntries applied entries are read for followers in one step of a busy leader. Raft would fill its whole window,
// which stalls the other groups of both nodes. It sends no further append after an empty result, and continues at the
// next acknowledgment, proposal or heartbeat. See journal/design/repair-tail.md.
const maxCatchUpEntries = 128

// newRawNode returns a Raft follower that continues from r.log and r.dispatched.
// It is never ticked, because its timers draw from a random source that cannot be seeded.
func newRawNode(r *Replica) *raft.RawNode {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.node.config.Self),
		ElectionTick:              2,
		HeartbeatTick:             1,
		Storage:                   raftStorage{r},
		Applied:                   r.dispatched.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             r.node.config.MaxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          inflightWindowFactor * r.node.config.MaxMessageBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    silentLogger,
	})
	if err != nil {
		panic(fmt.Sprintf("invalid Raft configuration of shard %d: %v", r.shard, err))
	}
	return rawNode
}

// silentLogger drops the library's messages but still panics on a broken invariant.
var silentLogger = unformattedLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

// unformattedLogger does not format the dozen messages of each election.
type unformattedLogger struct{ raft.Logger }

func (unformattedLogger) Infof(string, ...any) {}

// raftStorage implements raft.Storage.
type raftStorage struct{ *Replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	confState := &raftpb.ConfState{AutoLeave: new(false)}
	for _, node := range s.dispatched.Voters {
		confState.Voters = append(confState.Voters, uint64(node))
	}
	for _, node := range s.dispatched.Learners {
		confState.Learners = append(confState.Learners, uint64(node))
	}
	return &raftpb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}, confState, nil
}

func (s raftStorage) getFirstIndex() uint64 {
	return max(s.log.base.index, min(s.dispatched.Index, bootstrapIndex)) + 1
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.getFirstIndex(), nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLast().index, nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < s.getFirstIndex():
		return 0, raft.ErrCompacted
	case index > s.log.getLast().index:
		return 0, raft.ErrUnavailable
	}
	return s.log.getTerm(index), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) (entries []*raftpb.Entry, _ error) {
	if low < s.getFirstIndex() {
		return nil, raft.ErrCompacted
	}
	if s.leadership != nil && s.node.isBusy && low <= s.applied {
		high = min(high, low+maxCatchUpEntries-s.catchUpEntryCount)
		defer func() { s.catchUpEntryCount += uint64(len(entries)) }()
	}
	var totalBytes uint64
	for index := low; index < high; index++ {
		totalBytes += uint64(s.log.getLocation(index).Size) + entryOverheadBytes
		if totalBytes > maxBytes && index > low {
			break
		}
		entries = append(entries, s.log.readEntry(index))
	}
	return entries, nil
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.checkpoint.durableIndex == 0 {
		s.checkpoint.requiredIndex = max(s.checkpoint.requiredIndex, bootstrapIndex)
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	index := s.checkpoint.durableIndex
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(s.log.getTerm(index))}}, nil
}
