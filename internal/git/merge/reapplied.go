package merge

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"math"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

const (
	// The copy of a reapplied commit is searched among maxSearchedCommits of the branch. If no commit is younger
	// than its author time, any copy has landed within that second, and minSearchedCommits suffice.
	minSearchedCommits, maxSearchedCommits = 64, 10_000
	// maxClockSkewSeconds is how far the clock of an author may be ahead of that of the server.
	maxClockSkewSeconds = 24 * 60 * 60
	// maxComparedCopies bounds the copies with one author header and message whose changes are compared.
	maxComparedCopies = 4
)

// commitIdentity is what `git rebase` preserves of a commit, apart from its change.
type commitIdentity struct {
	// key is a hash of the author header and the message.
	key        uint64
	authorTime int64
	isCopy     bool
}

func (w *Workspace) readIdentity(commit odb.Location) (commitIdentity, error) {
	content, err := w.store.Read(commit)
	if err != nil {
		return commitIdentity{}, err
	}
	defer w.store.GetAccount().Uncharge(int64(len(content)))
	parsed, err := w.format.ParseCommit(content)
	return commitIdentity{
		key:        maphash.Bytes(commitSeed, parsed.Author) ^ maphash.Bytes(originSeed, parsed.Message),
		authorTime: parsed.Author.GetTime(), isCopy: len(parseOrigins(w.format, content)) > 0,
	}, err
}

// CheckFastForward is checkReappliedCommits for the newest MaxReplayedCommits that source adds to tip.
func (w *Workspace) CheckFastForward(tip, source odb.Location) error {
	commits, err := w.listNewestCommits(&revwalk.Range{Include: []odb.Location{source}, Exclude: []odb.Location{tip}}, MaxReplayedCommits)
	if err != nil {
		return err
	}
	return w.checkReappliedCommits(commits, tip)
}

func (w *Workspace) listNewestCommits(commits *revwalk.Range, maxCount int) (newest []odb.Location, err error) {
	err = w.newWalker().WalkCommits(commits, func(commit odb.Location) (bool, error) {
		newest = append(newest, commit)
		return len(newest) < maxCount, nil
	})
	return newest, err
}

// checkReappliedCommits refuses a commit that has the author header, message and change of a replayed commit
// from base downwards. `git pull --rebase` makes such a commit if the change was reverted. It is not
// skipped, because a deliberate `git cherry-pick` makes the same one. See journal/reapplied-commit.md.
func (w *Workspace) checkReappliedCommits(commits []odb.Location, base odb.Location) error {
	if w.copiesPaths() || len(commits) == 0 {
		return nil
	}
	keys, copies := make([]uint64, len(commits)), map[uint64][]odb.Location{}
	searchedCount, minTime := minSearchedCommits, int64(math.MaxInt64)
	for index, commit := range commits {
		identity, err := w.readIdentity(commit)
		if err != nil {
			return err
		}
		commitTime := w.store.GetCommit(commit).Time
		if commitTime != identity.authorTime {
			searchedCount = maxSearchedCommits
		}
		keys[index], minTime = identity.key, min(minTime, identity.authorTime, commitTime)
	}
	ancestors, err := w.listNewestCommits(&revwalk.Range{Include: []odb.Location{base}}, searchedCount)
	if err != nil {
		return err
	}
	for _, ancestor := range ancestors {
		if w.store.GetCommit(ancestor).Time < minTime-maxClockSkewSeconds {
			continue
		}
		identity, err := w.readIdentity(ancestor)
		if err != nil {
			return err
		}
		if identity.isCopy && len(copies[identity.key]) < maxComparedCopies {
			copies[identity.key] = append(copies[identity.key], ancestor)
		}
	}
	for index, commit := range commits {
		for _, landed := range copies[keys[index]] {
			if err := w.checkDifferentChanges(commit, landed); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkDifferentChanges refuses commit if it descends from landed and changes something, and
// replaying it in place of landed gives the tree of landed.
func (w *Workspace) checkDifferentChanges(commit, landed odb.Location) error {
	walker := w.newWalker()
	parents, err := walker.AppendParents(nil, commit)
	if err != nil || len(parents) != 1 || w.getTreeID(parents[0]) == w.getTreeID(commit) {
		return err
	}
	landedParents, err := walker.AppendParents(nil, landed)
	if err != nil || len(landedParents) != 1 {
		return err
	}
	if isDescendant, err := walker.HasAncestor(commit, landed); !isDescendant || err != nil {
		return err
	}
	trial := NewWorkspace(w.ctx, w.store)
	defer trial.Release()
	tree, err := trial.MergeTrees(w.getTreeID(parents[0]), w.getTreeID(landedParents[0]), w.getTreeID(commit))
	isSameChange := tree == w.getTreeID(landed)
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		// Git may merge what this package does not, such as a file with a merge attribute.
		change, commitErr := w.hashChangedLines(parents[0], commit)
		landedChange, landedErr := w.hashChangedLines(landedParents[0], landed)
		isSameChange, err = change != 0 && change == landedChange, cmp.Or(commitErr, landedErr)
	}
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return nil
	}
	if err != nil || !isSameChange {
		return err
	}
	// If the parent still has the change of landed, commit makes it a second time.
	tree, err = trial.MergeTrees(w.getTreeID(landedParents[0]), w.getTreeID(parents[0]), w.getTreeID(landed))
	if _, isRefusal := errors.AsType[*Refusal](err); !isRefusal && (err != nil || tree == w.getTreeID(parents[0])) {
		return err
	}
	return newRefusal("commit %.12s reapplies %.12s, which has landed and was undone; drop it, or change its message to land it again",
		w.store.GetID(commit), w.store.GetID(landed))
}

// hashChangedLines returns the sum of the hashes of the lines that commit adds to parent, minus that of the
// lines that it removes. Paths and context do not count. A submodule or a large file is one line.
func (w *Workspace) hashChangedLines(parent, commit odb.Location) (sum uint64, err error) {
	reader := NewWorkspace(w.ctx, w.store)
	defer reader.Release()
	hashLines := func(node diff.Node) (sum uint64, err error) {
		var content []byte
		isRead := false
		if node.Mode != object.ModeSubmodule {
			content, isRead, err = reader.readSmallObject(node.ID)
		}
		if !isRead {
			content = node.ID.Bytes()
		}
		for line := range bytes.Lines(content) {
			sum += maphash.Bytes(commitSeed, line)
		}
		return sum, err
	}
	comparison := diff.TreeComparison{OpenTree: reader.openTree, Visit: func(change diff.Change) error {
		removed, oldErr := hashLines(change.Old)
		added, newErr := hashLines(change.New)
		sum += added - removed
		return cmp.Or(oldErr, newErr)
	}}
	err = comparison.CompareTrees("", w.getTreeID(parent), w.getTreeID(commit))
	return sum, err
}
