package merge

import (
	"cmp"
	"path"
	"slices"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

// renamePair is a possible rename. nameScore is 1 for equal base names, which breaks a tie of score.
type renamePair struct {
	source, target   *diff.Change
	score, nameScore int
}

func comparePairs(a, b renamePair) int { return cmp.Or(b.score-a.score, b.nameScore-a.nameScore) }

func (p renamePair) passesNameThreshold() bool {
	return p.nameScore == 1 && p.score >= diff.UniqueNamePercent*diff.ScorePerPercent
}

// trialPairing finds the renames of one side of a trial merge in the three passes of ort. Where the order of ort's
// traversal decides, a source gets each possible target. The merge that is checked lacks the change in a wrong one.
type trialPairing struct {
	*treeMerge
	deleted, added []diff.Change
	// isRelevant has the paths that the other side changed. After the first pass, ort pairs no other source.
	isRelevant, isPaired map[string]bool
	// sources has the path of the relevant source of each target path.
	sources map[string]string
}

// followTrialRenames is followRename for all edited sources of side, with m.prefersOurs.
func (m *treeMerge) followTrialRenames(side int, baseTree object.ID, deleted, added []diff.Change) error {
	p := trialPairing{m, deleted, added, map[string]bool{}, map[string]bool{}, map[string]string{}}
	edits := map[string]diff.Change{}
	for _, edit := range m.renames.editedSources[side] {
		edits[edit.Path], p.isRelevant[edit.Path] = edit, true
	}
	var err error
	if side == ours {
		err = p.markRelevantSources(baseTree)
	}
	for _, pairFiles := range [...]func() error{p.pairEqualFiles, p.pairUniqueNames, p.pairSimilarFiles} {
		if err == nil && slices.ContainsFunc(m.renames.editedSources[side], func(edit diff.Change) bool { return !p.isPaired[edit.Path] }) {
			err = pairFiles()
		}
	}
	for _, target := range added {
		if edit, found := edits[p.sources[target.Path]]; found && err == nil {
			err = m.addRenameTarget(side, edit, target)
		}
	}
	return err
}

// markRelevantSources adds the deleted files that p.localTree has changed since baseTree.
func (p *trialPairing) markRelevantSources(baseTree object.ID) error {
	comparison := diff.TreeComparison{OpenTree: p.openTree, Visit: func(change diff.Change) error {
		if _, isDeleted := slices.BinarySearchFunc(p.deleted, change, func(a, b diff.Change) int { return cmp.Compare(a.Path, b.Path) }); isDeleted {
			p.isRelevant[change.Path] = true
		}
		return nil
	}}
	return comparison.CompareTrees("", baseTree, p.localTree)
}

func (p *trialPairing) addPair(source, target *diff.Change) {
	p.isPaired[source.Path], p.isPaired[target.Path] = true, true
	if p.isRelevant[source.Path] {
		p.sources[target.Path] = source.Path
	}
}

func (p *trialPairing) pairEqualFiles() error {
	unpairedSources, relevantSources := map[object.ID][]diff.Change{}, map[object.ID]string{}
	for _, source := range p.deleted {
		unpairedSources[source.Old.ID] = append(unpairedSources[source.Old.ID], source)
		if p.isRelevant[source.Path] {
			relevantSources[source.Old.ID] = source.Path
		}
	}
	for _, target := range p.added {
		p.sources[target.Path] = relevantSources[target.New.ID]
		if sources := unpairedSources[target.New.ID]; len(sources) > 0 {
			index := max(slices.IndexFunc(sources, func(source diff.Change) bool { return path.Base(source.Path) == path.Base(target.Path) }), 0)
			p.addPair(&sources[index], &target)
			sources[index] = sources[0]
			unpairedSources[target.New.ID] = sources[1:]
			if err := p.chargeRenameCheck(0, index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *trialPairing) pairUniqueNames() error {
	filesByName := map[string][]*diff.Change{}
	for _, files := range [...][]diff.Change{p.deleted, p.added} {
		for index, file := range files {
			if name := path.Base(file.Path); !p.isPaired[file.Path] {
				filesByName[name] = append(filesByName[name], &files[index])
			}
		}
	}
	for _, files := range filesByName {
		if len(files) != 2 || !files[0].Old.Exists() || !files[1].New.Exists() || !p.isRelevant[files[0].Path] {
			continue
		}
		pair, isSimilar, err := p.measurePair(files[0], files[1])
		if err != nil {
			return err
		}
		if isSimilar && pair.passesNameThreshold() {
			p.addPair(pair.source, pair.target)
		}
	}
	return nil
}

func (p *trialPairing) pairSimilarFiles() error {
	sources := slices.DeleteFunc(slices.Clone(p.deleted), func(source diff.Change) bool { return p.isPaired[source.Path] || !p.isRelevant[source.Path] })
	var pairs []renamePair
	for targetIndex, target := range p.added {
		start := len(pairs)
		for index := 0; index < len(sources) && !p.isPaired[target.Path]; index++ {
			pair, isSimilar, err := p.measurePair(&sources[index], &p.added[targetIndex])
			if err != nil {
				return err
			}
			if isSimilar {
				pairs = append(pairs, pair)
				slices.SortStableFunc(pairs[start:], comparePairs)
				pairs = pairs[:min(len(pairs), start+diff.MaxSourcesPerTarget)]
			}
		}
	}
	slices.SortStableFunc(pairs, comparePairs)
	bestPairs := map[*diff.Change]renamePair{}
	for _, pair := range pairs {
		if !p.isPaired[pair.source.Path] && !p.isPaired[pair.target.Path] {
			p.addPair(pair.source, pair.target)
			bestPairs[pair.source] = pair
		}
	}
	for _, pair := range pairs {
		// Among repeated base names, ort prefers the file in the directory to which it guesses that the source has moved.
		if !p.isPaired[pair.target.Path] && (comparePairs(pair, bestPairs[pair.source]) == 0 || pair.passesNameThreshold()) {
			p.addPair(pair.source, pair.target)
		}
	}
	return nil
}

func (p *trialPairing) measurePair(source, target *diff.Change) (pair renamePair, isSimilar bool, err error) {
	pair = renamePair{source: source, target: target}
	if isSimilar, err = p.mayBeSimilar(source.Old, target.New); isSimilar {
		pair.score = p.renames.signatures[source.Old.ID].MeasureScore(p.renames.signatures[target.New.ID])
		if path.Base(source.Path) == path.Base(target.Path) {
			pair.nameScore = 1
		}
	}
	return pair, isSimilar, cmp.Or(err, p.chargeRenameCheck(0, pairWorkBytes))
}
