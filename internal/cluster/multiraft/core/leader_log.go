package core

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"gitfleet/internal/model"
)

// maxListedLeaderChanges bounds what one response carries, to about 4 KiB.
const maxListedLeaderChanges = 256

// leaderLog has the latest leader that each replica of a node has seen, in the order of the changes. Gateways follow
// it with a cursor. It is safe for concurrent use. See journal/design/leader-changes.md.
type leaderLog struct {
	// lastSequence starts at a random firstSequence, so the cursor of an earlier process is outside that range.
	lastSequence  atomic.Uint64
	firstSequence uint64

	mutex sync.Mutex
	// entries ascend by sequence. At most half of them are superseded.
	entries       []leaderLogEntry
	latestByShard map[model.ShardID]leaderLogEntry
}

type leaderLogEntry struct {
	sequence uint64
	change   model.LeaderChange
}

func newLeaderLog(bootID uint64) *leaderLog {
	l := &leaderLog{firstSequence: bootID >> 1, latestByShard: map[model.ShardID]leaderLogEntry{}}
	l.lastSequence.Store(l.firstSequence)
	return l
}

func (l *leaderLog) addChange(change model.LeaderChange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.latestByShard[change.Shard].change == change {
		return
	}
	entry := leaderLogEntry{l.lastSequence.Add(1), change}
	l.entries, l.latestByShard[change.Shard] = append(l.entries, entry), entry
	if len(l.entries) > 2*len(l.latestByShard) {
		l.entries = slices.DeleteFunc(l.entries, l.isSuperseded)
	}
}

func (l *leaderLog) isSuperseded(entry leaderLogEntry) bool {
	return l.latestByShard[entry.change.Shard].sequence != entry.sequence
}

func (l *leaderLog) listChanges(cursor uint64) *model.LeaderChanges {
	if cursor == l.lastSequence.Load() {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cursor < l.firstSequence || cursor > l.lastSequence.Load() {
		cursor = l.firstSequence
	}
	index, _ := slices.BinarySearchFunc(l.entries, cursor+1, func(entry leaderLogEntry, sequence uint64) int { return cmp.Compare(entry.sequence, sequence) })
	listed := &model.LeaderChanges{Cursor: cursor}
	for ; index < len(l.entries) && len(listed.Changes) < maxListedLeaderChanges; index++ {
		entry := l.entries[index]
		if listed.Cursor = entry.sequence; !l.isSuperseded(entry) {
			listed.Changes = append(listed.Changes, entry.change)
		}
	}
	return listed
}

// ListLeaderChanges returns the next leaders that the node's replicas have seen after cursor, or nil if there are none.
// A cursor that no call has returned selects the start. It is safe for concurrent use.
func (n *Node) ListLeaderChanges(cursor uint64) *model.LeaderChanges {
	return n.leaderLog.listChanges(cursor)
}
