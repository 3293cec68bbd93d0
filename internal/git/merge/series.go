package merge

import (
	"context"
	"errors"
	"slices"
	"time"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

// maxSeriesCreatedBytes bounds the created objects that a Series keeps in memory.
const maxSeriesCreatedBytes = 4 << 20

// ErrSeriesEnded reports a landing that a Series does not take. It says nothing about the outcome of that landing.
var ErrSeriesEnded = errors.New("the landing cannot join the series")

// Series lands one commit after another on a branch, and stores nothing between them: the tip stays
// in memory, and all new objects go into one pack. See journal/design/landing-series.md.
//
// Invariant: each landing returns the commit that LandByMerge or Rebase would return if the earlier ones were stored.
// It holds because the landings share no unlanded commit, original or copy. So the history of the first tip
// tells which commits of each have landed. After an error, only Finish and Release may be called.
type Series struct {
	workspace *Workspace
	history   *History
	tip       createdCommit
	// addedIDs has the commits that the series has landed or created, and their origins.
	addedIDs map[object.ID]bool
	pack     packBuilder
	// packBytes and objectCount describe the entries of the landings that have succeeded.
	packBytes, objectCount int
}

// NewSeries returns a series that starts at the commit tip of stored. history must be at tip. maxPackBytes limits the result of Finish.
func NewSeries(ctx context.Context, stored *odb.Store, history *History, tip odb.Location, maxPackBytes int) *Series {
	w := NewWorkspace(ctx, stored)
	w.copied = map[object.ID]storedObject{}
	s := &Series{
		workspace: w, history: history, tip: createdCommit{id: stored.GetID(tip), tree: w.getTreeID(tip)},
		addedIDs: map[object.ID]bool{}, pack: w.newPackBuilder(stored, maxPackBytes-stored.GetFormat().Size()),
	}
	s.pack.superseded, s.packBytes = map[object.ID]bool{}, len(s.pack.data)
	return s
}

// Release refunds the memory of the series.
func (s *Series) Release() { s.workspace.Release() }

// LandByMerge is Workspace.LandByMerge on the tip of the series. store is that of NewSeries with the pack of source.
func (s *Series) LandByMerge(store *odb.Store, source odb.Location, signature, message string) (object.ID, error) {
	w := s.beginLanding(store)
	added, landed, err := w.splitAtLanded(s.history, source)
	if err != nil {
		return object.ID{}, err
	}
	// The merge would add the original of a copy, and so commits that added omits.
	if slices.ContainsFunc(landed, func(commit odb.Location) bool { return !s.history.getEntry(store.GetID(commit)).isAncestor() }) {
		return object.ID{}, ErrSeriesEnded
	}
	if err := s.addCommits(added); err != nil {
		return object.ID{}, err
	}
	tip, err := w.mergeLanding(s.history, s.tip, source, landed, signature, message)
	return s.finishLanding(tip, err)
}

// Rebase is Workspace.Rebase on the tip of the series. store is that of NewSeries with the pack of source.
func (s *Series) Rebase(store *odb.Store, source odb.Location, now time.Time) (object.ID, error) {
	w := s.beginLanding(store)
	commits, parent, err := w.listUnlandedCommits(s.history, source)
	if err == nil {
		err = s.addCommits(commits)
	}
	if err != nil {
		return object.ID{}, err
	}
	tip, err := w.replayCommits(s.history, s.tip, commits, parent, now)
	return s.finishLanding(tip, err)
}

func (s *Series) beginLanding(store *odb.Store) *Workspace {
	w := s.workspace
	w.refundReads()
	w.setStore(store)
	w.commits, w.mergedSources = w.commits[:0], w.mergedSources[:0]
	return w
}

// addCommits records the unlanded commits of a landing, unless they depend on an earlier landing of the series.
func (s *Series) addCommits(commits []odb.Location) error {
	store := s.workspace.store
	var ids []object.ID
	for _, commit := range commits {
		origins, err := readOrigins(store, commit)
		if err != nil {
			return err
		}
		ids = append(append(ids, origins...), store.GetID(commit))
	}
	if len(ids) == 0 || s.workspace.createdBytes > maxSeriesCreatedBytes || slices.ContainsFunc(ids, func(id object.ID) bool { return s.addedIDs[id] }) {
		return ErrSeriesEnded
	}
	for _, id := range ids {
		s.addedIDs[id] = true
	}
	return nil
}

// finishLanding packs the objects of a landing that has computed tip, or has failed with err.
func (s *Series) finishLanding(tip createdCommit, err error) (object.ID, error) {
	if err == nil && tip == s.tip {
		err = ErrSeriesEnded
	}
	if err == nil {
		err = s.pack.addCreatedCommits()
	}
	if err != nil {
		return object.ID{}, err
	}
	for _, commit := range s.workspace.commits {
		s.addedIDs[commit.id] = true
	}
	s.tip, s.packBytes, s.objectCount = tip, len(s.pack.data), len(s.pack.packed)
	return tip.id, nil
}

// Finish returns the thin pack of the landings that have succeeded.
func (s *Series) Finish() []byte { return s.pack.encodePack(s.packBytes, s.objectCount) }

// CacheTrees adds the trees that the next landings will read to the cache of store, whose newest pack is the result of Finish.
func (s *Series) CacheTrees(store *odb.Store) {
	index := store.GetNewestIndex()
	for position := range index.Len() {
		if index.GetType(position) != object.TypeTree {
			continue
		}
		id := index.GetID(position)
		if content, isCreated := s.workspace.created[id]; isCreated && !s.pack.superseded[id] {
			store.GetCache().Add(index.GetKey(), position, content)
		}
	}
}
