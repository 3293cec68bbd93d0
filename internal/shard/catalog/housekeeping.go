package catalog

import (
	"math"
	"math/bits"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// The catalog records when a repository has garbage to collect, and when a fork may no longer need a
// deleted ancestor. The leader does that work. See journal/design/garbage-collection.md.

// MaxReviewedForks is the most forks of a deleted repository at which its forks are asked to review their lineages.
const MaxReviewedForks = 128

// Above maxAlwaysReviewedForks, the forks are asked again only when their number has halved, so the work stays linear.
const maxAlwaysReviewedForks = 16

// maxCollectedGaps bounds a repository's record. The forks in an older gap count as retaining.
const maxCollectedGaps = 64

func makeTaskKey(markTime int64, id model.RepoID) string {
	return makeRepoKey(appendNumber(housekeepingTable, uint64(markTime)), id)
}

// ListHousekeepingTasks returns, in order, up to limit tasks after the given one whose MarkTime is at most maxMarkTime.
func (c *Catalog) ListHousekeepingTasks(after HousekeepingTask, maxMarkTime int64, limit int) (tasks []HousekeepingTask) {
	for suffix, index := range scanRows[numberRow](&c.overlay, housekeepingTable, makeTaskKey(after.MarkTime, after.Repo)[len(housekeepingTable):]+"\x00") {
		task := HousekeepingTask{Repo: parseRepoID(suffix[8:]), MarkTime: int64(parseNumber(suffix)), Index: uint64(*index)}
		if task.MarkTime > maxMarkTime || len(tasks) == limit {
			break
		}
		tasks = append(tasks, task)
	}
	return tasks
}

// trackGarbage follows the effect that has advanced repository, whose lineage was previous.
func (c *Catalog) trackGarbage(repository *model.Repository, previous *model.Lineage, change *model.Change, now int64) {
	state, mark := &repository.State, repository.GarbageMark
	if change.Collection != nil {
		state.Collected = c.extendCollected(state, change.Collection.FirstSeq)
		repository.InheritedBytes = change.Collection.InheritedBytes
		repository.RemovedIDs = c.extendRemovedIDs(repository, change.Collection)
		c.unpinned[state.ID] = c.applied
	}
	hasLostLayers := change.Lineage != nil && len(change.Lineage.Ancestors) < len(previous.Ancestors)
	if hasLostLayers {
		c.requestReview(state.ID)
	}
	// The marked version would keep the removed objects, or lack the refs that it inherited.
	if mark != nil && (change.Collection != nil || hasLostLayers) {
		c.removeGarbageMark(repository)
		c.addGarbageMark(repository, mark.LastGarbageSeq, now)
	}
	switch mark = repository.GarbageMark; {
	case !change.MayLeaveGarbage:
	case mark == nil:
		c.addGarbageMark(repository, state.Seq, now)
	default:
		repository.GarbageMark = &model.GarbageMark{Seq: mark.Seq, Time: mark.Time, LastGarbageSeq: state.Seq}
	}
}

// extendCollected returns the versions from firstSeq up to state.Seq, and those of state.Collected that are still pinned.
func (c *Catalog) extendCollected(state *model.RepoState, firstSeq uint64) model.CollectedVersions {
	previous, next := state.Collected, model.CollectedVersions{Start: firstSeq, End: state.Seq}
	if c.findPinnedSeq(state.ID, previous.Start) >= previous.End {
		return next
	}
	next.Start = min(firstSeq, previous.Start)
	if c.version < model.ClusterVersion4 {
		return next
	}
	for _, gap := range append(slices.Clip(previous.Gaps), model.SeqRange{Start: previous.End, End: firstSeq}) {
		gap.End = min(gap.End, firstSeq)
		if c.findPinnedSeq(state.ID, gap.Start) >= gap.End {
			continue
		}
		// A new pin is at the newest seq, so the unpinned versions between two gaps stay unpinned.
		if last := len(next.Gaps) - 1; last >= 0 && c.findPinnedSeq(state.ID, next.Gaps[last].End) >= gap.Start {
			next.Gaps[last].End = gap.End
		} else {
			next.Gaps = append(next.Gaps, gap)
		}
	}
	next.Gaps = next.Gaps[max(len(next.Gaps)-maxCollectedGaps, 0):]
	return next
}

// extendRemovedIDs returns model.Repository.RemovedIDs after collection. Only an immediate one displaces earlier ids.
func (c *Catalog) extendRemovedIDs(repository *model.Repository, collection *model.CollectionChange) (ids []object.ID) {
	candidates := slices.Concat(repository.RemovedIDs, collection.RemovedIDs)
	if collection.IsImmediate {
		candidates = slices.Concat(collection.RemovedIDs, repository.RemovedIDs)
	} else if len(c.ListPinningForks(repository.State.ID, 1)) == 0 {
		return repository.RemovedIDs
	}
	for _, id := range candidates {
		if len(ids) < model.MaxRemovedIDs && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// RequiresErasure reports whether the command removes objects whose bytes have to leave the disks at once.
func (c *Command) RequiresErasure() bool {
	effect := c.GetEffect()
	return effect != nil && effect.Change.Collection != nil && effect.Change.Collection.IsImmediate
}

// addGarbageMark stores repository with a mark on its current version.
func (c *Catalog) addGarbageMark(repository *model.Repository, lastGarbageSeq uint64, now int64) {
	mark := &model.GarbageMark{Seq: repository.State.Seq, Time: max(now, 1), LastGarbageSeq: lastGarbageSeq}
	repository.GarbageMark = mark
	c.putRow(makeTaskKey(mark.Time, repository.State.ID), new(numberRow(c.applied)))
	c.addReference(repository, newHolder(GarbageReference, 0), &Pin{Seq: mark.Seq, IsDirect: true})
}

func (c *Catalog) markGarbage(id model.RepoID, now int64) {
	if current, err := c.GetLiveRepository(id); err == nil && current.GarbageMark == nil {
		c.addGarbageMark(new(*current), current.State.Seq, now)
	}
}

// removeGarbageMark stores repository without its mark, if it has one.
func (c *Catalog) removeGarbageMark(repository *model.Repository) {
	mark := repository.GarbageMark
	if mark == nil {
		return
	}
	repository.GarbageMark = nil
	c.removeRow(makeTaskKey(mark.Time, repository.State.ID))
	c.removeReference(repository, newHolder(GarbageReference, 0), mark.Seq)
}

func (c *Catalog) finishCollection(command *Command) {
	current := c.GetRepository(command.FinishCollection.Repo)
	if current == nil || current.GarbageMark == nil {
		return
	}
	repository := *current
	c.removeGarbageMark(&repository)
	if lastSeq := current.GarbageMark.LastGarbageSeq; lastSeq > command.FinishCollection.Seq {
		c.addGarbageMark(&repository, lastSeq, command.Time)
	}
}

// AllVersions makes ListRetainingForks return every fork.
var AllVersions = model.CollectedVersions{End: math.MaxUint64}

// ListRetainingForks returns up to limit of the forks that pin parent and inherit one of the versions collected of
// ancestor, which is parent or one of its ancestors. A pin that names no layer of ancestor may have a copy of one.
func (c *Catalog) ListRetainingForks(parent, ancestor model.RepoID, collected model.CollectedVersions, limit int) (forks []model.RepoID) {
	isOfAncestor := func(layer model.LayerID) bool { return layer.Repo == ancestor }
	isCollected := func(layer model.LayerID) bool { return isOfAncestor(layer) && collected.Contains(layer.Seq) }
	for suffix, pin := range scanRows[Pin](&c.overlay, makeRepoKey(pinTable, parent), "") {
		if len(forks) >= limit {
			break
		}
		if pin.IsEmpty() && collected.End != AllVersions.End {
			continue
		}
		key := PinKey{Fork: parseRepoID(suffix)}
		layers := append(pin.Lineage.ListLayerIDs(), model.LayerID{Repo: parent, Seq: pin.Seq})
		if key.GetKind() == ForkReference && (slices.ContainsFunc(layers, isCollected) || !slices.ContainsFunc(layers, isOfAncestor)) {
			forks = append(forks, key.Fork)
		}
	}
	return slices.Compact(forks)
}

func (c *Catalog) requestReview(id model.RepoID) {
	if c.version >= model.ClusterVersion3 {
		c.putRow(makeTaskKey(0, id), new(numberRow(c.applied)))
		c.observer.OnCollectionDue()
	}
}

// reviewAfterUnpin follows the removal of pin from parent.
func (c *Catalog) reviewAfterUnpin(parent *model.Repository, pin *Pin) {
	if parent.Phase == model.Deleted {
		count := c.countReviewedForks(parent)
		previousCount := count + 1
		if !c.reviewsByForkCount() {
			previousCount += len(pin.UpdateSeqs)
		}
		if count <= maxAlwaysReviewedForks || bits.Len(uint(count-1)) < bits.Len(uint(previousCount-1)) {
			c.reviewIfDeleted(parent)
		}
	}
	// The fork may have been the last reader of a layer that its parent has copied.
	layers := parent.State.Lineage.ListLayerIDs()
	isDropped := func(layer model.LayerID) bool {
		return layer.Repo != parent.State.ID && !slices.Contains(layers, layer)
	}
	if parent.Phase != model.Deleted && slices.ContainsFunc(pin.Lineage.ListLayerIDs(), isDropped) && c.findPinnedSeq(parent.State.ID, pin.Seq) != pin.Seq {
		c.requestReview(parent.State.ID)
	}
}

func (c *Catalog) reviewIfDeleted(repository *model.Repository) {
	if repository.Phase == model.Deleted && 0 < repository.PinCount && c.countReviewedForks(repository) <= MaxReviewedForks {
		c.requestReview(repository.State.ID)
	}
}

// countReviewedForks returns the number of forks that pin repository, or any number above MaxReviewedForks
// if there are more.
func (c *Catalog) countReviewedForks(repository *model.Repository) int {
	if !c.reviewsByForkCount() || repository.PinCount == 0 || repository.PinCount > MaxReviewedForks*(1+MaxUpdatePins) {
		return repository.PinCount
	}
	return len(c.ListPinningForks(repository.State.ID, min(repository.PinCount, MaxReviewedForks+1)))
}

// finishReview keeps a task that was requested again while it ran.
func (c *Catalog) finishReview(task *HousekeepingTask) {
	key := makeTaskKey(0, task.Repo)
	if index := getRow[numberRow](&c.overlay, key); index != nil && uint64(*index) == task.Index {
		c.removeRow(key)
	}
}

func (c *Catalog) freezeLineage(id model.RepoID) {
	if current := c.GetRepository(id); current != nil {
		frozen := *current
		frozen.IsLineageFrozen = true
		c.putRepository(&frozen)
	}
}

// addsLayers reports whether next, which may be nil, reads a layer that current does not.
func addsLayers(current, next *model.Lineage) bool {
	if next == nil {
		return false
	}
	layerIDs := current.ListLayerIDs()
	return slices.ContainsFunc(next.ListLayerIDs(), func(layerID model.LayerID) bool { return !slices.Contains(layerIDs, layerID) })
}

// ListRequiredLayers returns a direct claim of fork on each inherited layer that it or one of its forks reads.
// isKnown is false if a forced recovery has restored a pin, which then does not say what its fork inherits.
func (c *Catalog) ListRequiredLayers(fork *model.Repository) (claims []PinClaim, isKnown bool) {
	for _, pin := range scanRows[Pin](&c.overlay, makeRepoKey(pinTable, fork.State.ID), "") {
		if isRestored := pin.DefaultBranch == "" && len(pin.Lineage.Ancestors) == 0; isRestored && !pin.IsDirect {
			return nil, false
		}
	}
	if fork.Phase == model.Deleted { // Only its forks read anything.
		fork = new(*fork)
		fork.State.Lineage = model.Lineage{}
	}
	isListed := map[PinClaim]bool{}
	for claim := range c.listInheritedClaims(fork) {
		if !isListed[claim] {
			isListed[claim] = true
			claim.IsDirect = true
			claims = append(claims, claim)
		}
	}
	return claims, true
}
