package content

import (
	"cmp"
	"path"
	"slices"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

// Rename detection is skipped beyond maxRenameChanges changed files. Its search for edited files is skipped
// beyond maxRenamePairs pairs of a deleted and an added file, or maxRenameBytes of their content.
const (
	maxRenameChanges = 50_000
	maxRenamePairs   = 100_000
	maxRenameBytes   = 16 << 20
	// candidateBytes is the memory of a candidate without its path, and pairBytes that of a pair.
	candidateBytes = 256
	pairBytes      = 32
)

// rename is the deletion or addition with which another one forms a rename.
type rename struct {
	diff.Change
	similarity int
}

// renameCandidate is a deleted or added file. The size of a submodule is 0.
type renameCandidate struct {
	diff.Change
	node      diff.Node
	size      int64
	signature diff.Signature
}

func (c *renameCandidate) canBeSimilar() bool { return c.node.IsRegular() && c.size > 0 }

// findRename returns the other half of change, which has an empty Path if change is not part of a rename.
func (c *comparison) findRename(change diff.Change) (rename, error) {
	if change.Old.Exists() && change.New.Exists() {
		return rename{}, nil
	}
	if c.renames == nil {
		if err := c.loadRenames(); err != nil {
			return rename{}, err
		}
	}
	return c.renames[change.Path], nil
}

// detectRenames pairs files in the order of Git: equal ones, similar ones with a unique base name, and then other similar ones.
// Files that cannot be similar, such as empty ones, count for uniqueness and for ties in selectSources. If the files exceed
// a limit, the next step omits those, and a last one still compares the files with equal base names.
func (c *comparison) detectRenames() error {
	deleted, added, err := c.listRenameCandidates()
	if err != nil {
		return err
	}
	type groupKey struct {
		id                     object.ID
		name                   string
		isRegular, isSubmodule bool
	}
	for _, step := range [...]struct{ needsEqualID, needsEqualName, needsUniqueName, includesAllSources bool }{
		{needsEqualID: true}, {needsEqualName: true, needsUniqueName: true}, {includesAllSources: true}, {}, {needsEqualName: true},
	} {
		groups := map[groupKey]*[2][]*renameCandidate{}
		var pairedGroups []*[2][]*renameCandidate
		for side, candidates := range [...][]*renameCandidate{deleted, added} {
			for _, candidate := range candidates {
				key := groupKey{isRegular: candidate.node.IsRegular(), isSubmodule: candidate.node.Mode == object.ModeSubmodule}
				isIncluded := step.needsEqualID || candidate.canBeSimilar()
				if step.needsUniqueName || step.includesAllSources && side == 0 {
					key, isIncluded = groupKey{isRegular: true}, true
				}
				if c.isRenamed(candidate) || !isIncluded {
					continue
				}
				if step.needsEqualID {
					key.id = candidate.node.ID
				}
				if step.needsEqualName {
					key.name = path.Base(candidate.Path)
				}
				group := cmp.Or(groups[key], new([2][]*renameCandidate))
				groups[key], group[side] = group, append(group[side], candidate)
				if side == 1 && len(group[0]) > 0 && len(group[1]) == 1 {
					pairedGroups = append(pairedGroups, group)
				}
			}
		}
		minPercent := diff.RenamePercent
		if step.needsUniqueName {
			minPercent = diff.UniqueNamePercent
			pairedGroups = slices.DeleteFunc(pairedGroups, func(group *[2][]*renameCandidate) bool { return len(group[0])*len(group[1]) > 1 })
		}
		if step.needsEqualID {
			c.pairEqualFiles(pairedGroups)
		} else if isWithinLimits, err := c.pairSimilarFiles(pairedGroups, minPercent); err != nil || isWithinLimits && !step.needsEqualName {
			return err
		}
	}
	return nil
}

func (c *comparison) listRenameCandidates() (deleted, added []*renameCandidate, err error) {
	changeCount, pathBytes := 0, 0
	err = c.visitChanges("", func(change diff.Change) error {
		changeCount, pathBytes = changeCount+1, pathBytes+len(change.Path)
		if changeCount > maxRenameChanges || pathBytes > maxRenameBytes {
			return errPageFull
		}
		node := cmp.Or(change.Old, change.New)
		if change.Old.Exists() && change.New.Exists() {
			return nil
		}
		candidate := &renameCandidate{Change: change, node: node}
		if node.Mode != object.ModeSubmodule {
			location, err := c.store.Locate(node.ID)
			if err != nil {
				return err
			}
			candidate.size = c.store.GetEntry(location).Size
		}
		if change.Old.Exists() {
			deleted = append(deleted, candidate)
		} else {
			added = append(added, candidate)
		}
		return c.account.Charge(candidateBytes + int64(len(change.Path)))
	})
	return deleted, added, err
}

func (c *comparison) isRenamed(candidate *renameCandidate) bool {
	_, found := c.renames[candidate.Path]
	return found
}

func (c *comparison) addRename(source, target *renameCandidate, similarity int) {
	c.renames[source.Path], c.renames[target.Path] = rename{target.Change, similarity}, rename{source.Change, similarity}
}

// pairEqualFiles takes groups of deleted and added files. Like Git, it gives each added file the first
// of maxExaminedCount unpaired sources that has its base name, or else the first of them.
func (c *comparison) pairEqualFiles(groups []*[2][]*renameCandidate) {
	const maxExaminedCount = 100
	for _, group := range groups {
		sources := group[0]
		for _, target := range group[1][:min(len(sources), len(group[1]))] {
			hasSameName := func(source *renameCandidate) bool { return path.Base(source.Path) == path.Base(target.Path) }
			index := max(slices.IndexFunc(sources[:min(len(sources), maxExaminedCount)], hasSameName), 0)
			c.addRename(sources[index], target, 100)
			copy(sources[1:], sources[:index])
			sources = sources[1:]
		}
	}
}

// pairSimilarFiles pairs the most similar deleted and added files of each group.
func (c *comparison) pairSimilarFiles(groups []*[2][]*renameCandidate, minPercent int) (isWithinLimits bool, err error) {
	var candidates []*renameCandidate
	var pairCount, totalBytes int64
	for _, group := range groups {
		candidates = append(append(candidates, group[0]...), group[1]...)
		pairCount += int64(len(group[0]) * len(group[1]))
	}
	for _, candidate := range candidates {
		totalBytes += min(candidate.size, diff.MaxTextBytes)
	}
	if pairCount > maxRenamePairs || totalBytes > maxRenameBytes {
		return false, nil
	}
	if err := cmp.Or(c.account.Charge(pairCount*pairBytes), c.computeSignatures(candidates)); err != nil {
		return true, err
	}
	var pairs []scoredPair
	for _, group := range groups {
		for _, target := range group[1] {
			if err := cmp.Or(c.ctx.Err(), c.account.Spend(int64(len(group[0])*target.signature.GetSize()/8))); err != nil {
				return true, err
			}
			pairs = append(pairs, selectSources(group[0], target)...)
		}
	}
	slices.SortStableFunc(pairs, comparePairs)
	for _, pair := range pairs {
		if pair.score >= minPercent*diff.ScorePerPercent && !c.isRenamed(pair.source) && !c.isRenamed(pair.target) {
			c.addRename(pair.source, pair.target, pair.score/diff.ScorePerPercent)
		}
	}
	return true, nil
}

// scoredPair is a possible rename. nameScore is 1 for equal base names, which breaks a tie of score.
type scoredPair struct {
	source, target   *renameCandidate
	score, nameScore int
}

func comparePairs(a, b scoredPair) int { return cmp.Or(b.score-a.score, b.nameScore-a.nameScore) }

// selectSources pairs target with the diff.MaxSourcesPerTarget most similar of sources. As in Git,
// a better pair takes the index of the first worst one, and that order decides ties.
func selectSources(sources []*renameCandidate, target *renameCandidate) (pairs []scoredPair) {
	for _, source := range sources {
		pair := scoredPair{source: source, target: target}
		if source.canBeSimilar() && target.canBeSimilar() && 100*min(source.size, target.size) >= diff.RenamePercent*max(source.size, target.size) {
			pair.score = source.signature.MeasureScore(target.signature)
		}
		if path.Base(source.Path) == path.Base(target.Path) {
			pair.nameScore = 1
		}
		if len(pairs) < diff.MaxSourcesPerTarget {
			pairs = append(pairs, pair)
		} else if worst := slices.MaxFunc(pairs, comparePairs); comparePairs(pair, worst) < 0 {
			pairs[slices.Index(pairs, worst)] = pair
		}
	}
	return pairs
}

func (c *comparison) computeSignatures(candidates []*renameCandidate) error {
	for _, candidate := range candidates {
		if candidate.signature.GetSize() > 0 || !candidate.canBeSimilar() {
			continue
		}
		content, _, err := c.readSmallFile(candidate.node)
		candidate.signature = diff.ComputeSignature(content)
		if err := cmp.Or(err, c.account.Spend(int64(len(content))), c.account.Charge(int64(candidate.signature.GetSize()-len(content)))); err != nil {
			return err
		}
	}
	return nil
}
