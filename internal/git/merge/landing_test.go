package merge

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/prerequisite"
)

// landingSimulation has agents and branches that share one store. It records each merge for a comparison with git.
type landingSimulation struct {
	t      *testing.T
	random *rand.Rand
	store  *odb.Store
	// objects has every object of store.
	objects    gittest.PackBuilder
	pairs      []string
	trees      []string
	baseCounts map[int]int
	serial     int
	// commitsPerSecond above 1 gives merge bases equal times.
	commitsPerSecond int
}

func newLandingSimulation(t *testing.T, seed uint64) *landingSimulation {
	return &landingSimulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), store: gittest.NewStore(t, object.SHA1, 8<<20),
		baseCounts: map[int]int{}, commitsPerSecond: 1 + 50*int(seed%2),
	}
}

func (s *landingSimulation) newSignature() string {
	s.serial++
	return fmt.Sprintf("A <a%d@example.com> %d +0000", s.serial, 1700000000+s.serial/s.commitsPerSecond)
}

// storeObjects stores all objects of workspace, and returns the location of id.
func (s *landingSimulation) storeObjects(workspace *Workspace, id object.ID) odb.Location {
	data, err := workspace.BuildPack(s.store, 1<<20)
	require.NoError(s.t, err)
	if data != nil {
		s.store = gittest.PushPack(s.t, s.store, data)
		for position := range s.store.GetNewestIndex().Len() {
			objectType, content, err := s.store.ReadObject(s.store.GetNewestIndex().GetID(position))
			require.NoError(s.t, err)
			s.objects.AddObject(objectType, content)
		}
	}
	return locateCommit(s.t, s.store, id.String())
}

// commitChange adds a file or, if mayDelete, sometimes deletes one.
func (s *landingSimulation) commitChange(mayDelete bool, parents ...odb.Location) odb.Location {
	workspace, files := NewWorkspace(s.t.Context(), s.store), map[string]object.ID{}
	var parentIDs []object.ID
	for _, parent := range parents {
		entries, err := workspace.openTree(workspace.getTreeID(parent))
		require.NoError(s.t, err)
		for entries.Next() {
			files[string(entries.Entry.Name)] = entries.Entry.GetID()
		}
		parentIDs = append(parentIDs, s.store.GetID(parent))
	}
	signature := s.newSignature()
	if names := slices.Sorted(maps.Keys(files)); mayDelete && len(names) > 1 && s.random.IntN(4) == 0 {
		delete(files, names[1+s.random.IntN(len(names)-1)])
	} else {
		files[fmt.Sprintf("%05d", s.serial)], _ = workspace.addObject(object.TypeBlob, fmt.Appendln(nil, s.random.Uint64()))
	}
	var tree []byte
	for _, name := range slices.Sorted(maps.Keys(files)) {
		tree = object.AppendTreeEntry(tree, object.ModeFile, []byte(name), files[name])
	}
	treeID, treeErr := workspace.addObject(object.TypeTree, tree)
	id, err := workspace.addCommit(createdCommit{tree: treeID}, EncodeCommit(treeID, parentIDs, signature, "Change"))
	require.NoError(s.t, errors.Join(treeErr, err))
	return s.storeObjects(workspace, id)
}

// mergeCommit lands source on tip with history or, if that is nil, merges it as a client does.
func (s *landingSimulation) mergeCommit(history *History, tip, source odb.Location) odb.Location {
	workspace := NewWorkspace(s.t.Context(), s.store)
	bases, err := workspace.findMergeBases(nil, []odb.Location{tip}, []odb.Location{source})
	require.NoError(s.t, err)
	if bases[0] == tip {
		return source
	}
	var id object.ID
	if history == nil {
		id, err = workspace.CommitMerge(tip, source, false, s.newSignature(), "Merge")
	} else {
		s.baseCounts[min(len(bases), 3)]++
		require.NoError(s.t, history.Advance(s.store, workspace.walker, tip))
		id, err = workspace.LandByMerge(history, tip, source, s.newSignature(), "Merge")
	}
	require.NoError(s.t, err)
	merged := s.storeObjects(workspace, id)
	require.Equal(s.t, bases[0] == source, merged == tip)
	s.pairs = append(s.pairs, fmt.Sprint(s.store.GetID(tip), " ", s.store.GetID(source)))
	s.trees = append(s.trees, "1\x00"+NewWorkspace(s.t.Context(), s.store).getTreeID(merged).String())
	return merged
}

func (s *landingSimulation) requireTreesOfGit() {
	repository := gittest.NewRepository(s.t, object.SHA1)
	repository.RunGitWithInput(s.objects.Encode(), "index-pack", "--stdin")
	require.Equal(s.t, mergeWithGit(s.t, repository, s.pairs), s.trees)
}

// Agents land on two branches and merge each other, outdated tips or nothing. No two changes conflict.
func TestLandByMerge_matchesGitInCrissCrossHistories(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const agentCount, stepCount = 5, 300
	for seed := range uint64(max(8, *historyCount/200)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newLandingSimulation(t, seed)
			root := s.commitChange(false)
			heads, formerTips := slices.Repeat([]odb.Location{root}, agentCount), []odb.Location{root}
			tips, histories := [2]odb.Location{root, root}, [2]*History{{}, {}}
			for range stepCount {
				head, branch := &heads[s.random.IntN(agentCount)], s.random.IntN(3)/2
				switch choice := s.random.IntN(20); {
				case choice < 7:
					*head = s.commitChange(true, *head)
				case choice < 10:
					*head = s.mergeCommit(nil, *head, formerTips[max(0, len(formerTips)-1-s.random.IntN(4))])
				case choice < 12:
					*head = s.mergeCommit(nil, *head, heads[s.random.IntN(agentCount)])
				case choice < 13 && seed%4 < 2:
					histories[branch] = new(History)
				default:
					history := histories[branch]
					if s.random.IntN(2) == 0 {
						history = history.NewOverlay()
					}
					tips[branch] = s.mergeCommit(history, tips[branch], *head)
					formerTips = append(formerTips, tips[branch])
				}
			}
			s.requireTreesOfGit()
			t.Log("landings by number of merge bases:", s.baseCounts)
			require.Positive(t, s.baseCounts[2]+s.baseCounts[3])
		})
	}
}

func TestLandByMerge_combinesMoreThanTwoBases(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		s, history := newLandingSimulation(t, seed), new(History)
		root := s.commitChange(false)
		tip, head := s.commitChange(false, root), s.commitChange(false, root)
		for range 5 {
			topic := s.commitChange(false, root)
			tip, head = s.mergeCommit(history, tip, topic), s.mergeCommit(nil, head, topic)
		}
		s.mergeCommit(history, tip, head)
		require.Equal(t, 1, s.baseCounts[3])
		s.requireTreesOfGit()
	}
}

// An agent fetches before each landing, and merges that tip after its next commit. Each round adds a level of bases.
func TestLandByMerge_doesNotRepeatTheMergesOfEarlierBases(t *testing.T) {
	t.Parallel()
	const roundCount = 40
	s, history := newLandingSimulation(t, 0), new(History)
	tip := s.commitChange(false)
	head := s.commitChange(false, tip)
	for round := range roundCount {
		fetched := s.commitChange(false, tip)
		if round == roundCount-1 {
			workspace := NewWorkspace(t.Context(), s.store)
			require.NoError(t, history.Advance(s.store, workspace.walker, fetched))
			_, err := workspace.LandByMerge(history, fetched, head, s.newSignature(), "Merge")
			require.NoError(t, err)
			require.Less(t, len(workspace.created), 6)
		}
		tip = s.mergeCommit(history, fetched, head)
		head = s.mergeCommit(nil, s.commitChange(false, head), fetched)
	}
	require.Equal(t, roundCount-1, s.baseCounts[2])
	s.mergeCommit(new(History), s.commitChange(false, tip), head)
	s.requireTreesOfGit()
}

// Random commits name random origins. Whatever was searched before, a History must agree with a walk of all ancestors.
func TestSplitAtLanded_matchesACompleteWalk(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const commitCount = 120
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var builder gittest.PackBuilder
		tree := builder.AddObject(object.TypeTree, nil)
		var ids []object.ID
		var parents, origins [commitCount][]int
		for index := range commitCount {
			for count := min(index, 1+random.IntN(3)/2); count > 0; count-- {
				parents[index] = append(parents[index], index-1-random.IntN(min(index, 1<<random.IntN(7))))
			}
			parents[index] = slices.Compact(parents[index])
			var headers [2]strings.Builder
			for _, parent := range parents[index] {
				fmt.Fprintf(&headers[0], "parent %s\n", ids[parent])
			}
			if len(parents[index]) == 1 && random.IntN(4) == 0 {
				origins[index] = []int{random.IntN(index)}
				fmt.Fprintf(&headers[1], "%s%s\n%s%s\n", originHeader, ids[origins[index][0]], treeHeader, tree)
			}
			ids = append(ids, builder.AddObject(object.TypeCommit, fmt.Appendf(nil,
				"tree %s\n%sauthor A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n%s\n%d\n", tree, &headers[0], &headers[1], index)))
		}
		collectAncestors := func(tip int, isEnd map[int]bool) map[int]bool {
			found := map[int]bool{tip: true}
			for index := tip; index >= 0; index-- {
				for _, parent := range parents[index] {
					if found[index] && !isEnd[index] {
						found[parent] = true
					}
				}
			}
			return found
		}
		store, committed := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 1<<20), builder.Encode()), new(History)
		locate := func(index int) odb.Location { return locateCommit(t, store, ids[index].String()) }
		for tip, step := commitCount/2, 0; step < 40; step++ {
			if next := min(tip+random.IntN(4), commitCount-1); collectAncestors(next, nil)[tip] || random.IntN(6) == 0 {
				tip = next
			}
			history, workspace, source := committed, NewWorkspace(t.Context(), store), random.IntN(commitCount)
			if random.IntN(2) == 0 {
				history = committed.NewOverlay()
			}
			require.NoError(t, history.Advance(store, workspace.walker, locate(tip)))
			hasLanded := collectAncestors(tip, nil)
			for ancestor := range collectAncestors(tip, nil) {
				for _, origin := range origins[ancestor] {
					hasLanded[origin] = true
				}
			}
			var expected, actual revwalk.Set
			for index := range collectAncestors(source, hasLanded) {
				if !hasLanded[index] {
					expected.Add(locate(index))
				}
			}
			added, _, err := workspace.splitAtLanded(history, locate(source))
			require.NoError(t, err)
			for _, commit := range added {
				actual.Add(commit)
			}
			require.Equal(t, slices.Collect(expected.All()), slices.Collect(actual.All()), "seed %d, step %d", seed, step)

			first, second := []odb.Location{locate(source)}, []odb.Location{locate(random.IntN(commitCount))}
			expectedBases, expectedErr := workspace.findMergeBases(nil, first, second)
			bases, err := workspace.findMergeBases(history, first, second)
			require.NoError(t, errors.Join(expectedErr, err))
			require.Equal(t, expectedBases, bases, "seed %d, step %d", seed, step)
		}
	}
}
