package merge

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/prerequisite"
)

var (
	historyCount   = flag.Int("merge.histories", 1500, "number of seeded random histories to compare with git")
	realRepository = flag.String("merge.repository", "", "Git directory of a repository whose merges are compared with git")
)

// loadStore returns the objects of all refs of repository.
func loadStore(t *testing.T, repository *gittest.Repository) *odb.Store {
	data := repository.RunGitWithInput(nil, "pack-objects", "--all", "--stdout", "--delta-base-offset")
	store := gittest.NewStore(t, object.SHA1, 64<<20)
	var index bytes.Buffer
	require.NoError(t, ingest.IndexLargePack(t.Context(), store, bytes.NewReader(data), pack.Bytes(data), &index))
	return store.WithPack(gittest.OpenPack(t, index.Bytes(), data))
}

func locateCommit(t *testing.T, store *odb.Store, text string) odb.Location {
	id, err := object.SHA1.ParseID([]byte(text))
	require.NoError(t, err)
	location, err := store.Locate(id)
	require.NoError(t, err)
	return location
}

// mergeWithGit returns for each pair "1" or "0" for a clean or a failed merge, the tree and the
// conflicting paths, separated by NUL. Git crashes on a few combinations of renames, which counts as failed.
func mergeWithGit(t *testing.T, repository *gittest.Repository, pairs []string) []string {
	command := exec.Command("git", "merge-tree", "--stdin", "--name-only", "--no-messages", "--allow-unrelated-histories")
	command.Dir, command.Env, command.Stdin = repository.Directory, gittest.BuildEnvironment(), strings.NewReader(strings.Join(pairs, "\n")+"\n")
	output, err := command.Output()
	switch {
	case command.ProcessState == nil || command.ProcessState.Exited():
		require.NoError(t, err)
		return strings.Split(strings.TrimSuffix(string(output), "\x00\x00"), "\x00\x00")
	case len(pairs) == 1:
		return []string{"0"}
	}
	return append(mergeWithGit(t, repository, pairs[:len(pairs)/2]), mergeWithGit(t, repository, pairs[len(pairs)/2:])...)
}

// compareMerges merges each pair "OURS THEIRS" of commit ids here and with git, and counts the outcomes.
func compareMerges(t *testing.T, repository *gittest.Repository, pairs []string, outcomes map[string]int) {
	store := loadStore(t, repository)
	records := mergeWithGit(t, repository, pairs)
	require.Len(t, records, len(pairs))
	for index, pair := range pairs {
		fields, ids := strings.Split(records[index], "\x00"), strings.Fields(pair)
		workspace := NewWorkspace(t.Context(), store)
		ourCommit, theirCommit := locateCommit(t, store, ids[0]), locateCommit(t, store, ids[1])
		bases, err := workspace.findMergeBases(nil, []odb.Location{ourCommit}, []odb.Location{theirCommit})
		require.NoError(t, err)
		tree, err := workspace.mergeCommits(nil, workspace.getTreeID(ourCommit), theirCommit, bases)
		refusal, isRefused := errors.AsType[*Refusal](err)
		switch {
		case !isRefused:
			require.NoError(t, err)
			assert.Equal(t, fields, []string{"1", tree.String()}, "status and tree of merge %d, of %s", index, pair)
			outcomes["clean"]++
		case fields[0] == "0":
			outcomes["conflict"]++
		case len(refusal.Conflicts) > 0:
			outcomes["only git merges: "+refusal.Conflicts[0].Reason]++
		default:
			outcomes["only git merges: "+refusal.Reason]++
		}
	}
}

// listPairs returns the two tips of each history of AddDivergences.
func listPairs(repository *gittest.Repository, firstSeed, count int) (pairs []string) {
	var names []byte
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		names = fmt.Appendf(names, "ours-%d\ntheirs-%[1]d\n", seed)
	}
	for ids := range slices.Chunk(strings.Fields(string(repository.RunGitWithInput(names, "cat-file", "--batch-check=%(objectname)"))), 2) {
		pairs = append(pairs, strings.Join(ids, " "))
	}
	return pairs
}

func logOutcomes(t *testing.T, outcomes map[string]int) {
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		t.Logf("%6d %s", outcomes[outcome], outcome)
	}
}

func TestMergeCommits_matchesGitOnRandomHistories(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const batchSize = 5000
	outcomes := map[string]int{}
	for firstSeed := 0; firstSeed < *historyCount; firstSeed += batchSize {
		t.Run(fmt.Sprint(firstSeed), func(t *testing.T) {
			count := min(batchSize, *historyCount-firstSeed)
			repository := gittest.NewRepository(t, object.SHA1)
			repository.AddDivergences(firstSeed, count)
			compareMerges(t, repository, listPairs(repository, firstSeed, count), outcomes)
		})
	}
	logOutcomes(t, outcomes)
	require.Greater(t, outcomes["conflict"], *historyCount/10)
	require.Greater(t, outcomes["clean"], (*historyCount-outcomes["conflict"])*95/100)
}

func TestMergeCommits_matchesGitWithTwoMergeBases(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	count := min(*historyCount/5, 5000)
	repository := gittest.NewRepository(t, object.SHA1)
	repository.AddDivergences(0, count)
	// Each side merges the other and keeps its own tree.
	var stream []byte
	for seed, pair := range listPairs(repository, 0, count) {
		for index, side := range []string{"ours", "theirs"} {
			ids := strings.Fields(pair)
			stream = fmt.Appendf(stream, "commit refs/heads/%s-%d\ncommitter Test <test@example.com> 1700000001 +0000\ndata 0\nfrom %s\nmerge %s\n", side, seed, ids[index], ids[1-index])
		}
	}
	repository.RunGitWithInput(stream, "fast-import", "--quiet")
	outcomes := map[string]int{}
	compareMerges(t, repository, listPairs(repository, 0, count), outcomes)
	logOutcomes(t, outcomes)
	require.Greater(t, outcomes["clean"], count/3)
}

func TestMergeCommits_matchesGitOnRealMerges(t *testing.T) {
	prerequisite.SkipUnlessRequested(t, *realRepository != "", "-merge.repository")
	t.Parallel()
	// Git writes its results to a temporary repository that borrows the objects.
	repository := gittest.NewRepository(t, object.SHA1)
	require.NoError(t, os.WriteFile(filepath.Join(repository.Directory, "objects/info/alternates"), []byte(filepath.Join(*realRepository, "objects")), 0o600))
	repository.RunGitWithInput(repository.RunGitWithInput(nil, "--git-dir", *realRepository, "for-each-ref", "--format=create %(refname) %(objectname)"), "update-ref", "--stdin")
	pairs := strings.Split(repository.RunGit("log", "--all", "--min-parents=2", "--max-parents=2", "--format=%P"), "\n")
	outcomes := map[string]int{}
	compareMerges(t, repository, pairs, outcomes)
	logOutcomes(t, outcomes)
	require.Positive(t, outcomes["clean"])
}

// The history of this project is linear. So each merge joins a commit with the revert of some commits before it.
func TestMergeCommits_matchesGitOnTheHistoryOfThisProject(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const lastCommit, mergeCount, maxRevertedCount = "f6cda109", 300, 8
	repository := gittest.NewRepository(t, object.SHA1)
	output, err := exec.Command("git", "log", "--first-parent", "--format=%T", fmt.Sprint("--max-count=", mergeCount+maxRevertedCount+1), lastCommit, "--").Output()
	if err != nil {
		prerequisite.ReportMissing(t, "the checkout lacks commit %s: %v", lastCommit, err)
	}
	trees := strings.Fields(string(output))
	output, err = exec.Command("git", "rev-parse", "--path-format=absolute", "--git-path", "objects").Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(repository.Directory, "objects/info/alternates"), output, 0o600))
	var stream []byte
	for index := range mergeCount {
		const header = "commit refs/heads/%s-%d\ncommitter Test <test@example.com> 1700000001 +0000\ndata 0\n"
		stream = fmt.Appendf(stream, header+"M 040000 %s \"\"\n", "base", index, trees[index+1])
		for side, tree := range map[string]string{"ours": trees[index], "theirs": trees[index+2+index%maxRevertedCount]} {
			stream = fmt.Appendf(stream, header+"from refs/heads/base-%[2]d\nM 040000 %s \"\"\n", side, index, tree)
		}
	}
	repository.RunGitWithInput(stream, "fast-import", "--quiet")
	outcomes := map[string]int{}
	compareMerges(t, repository, listPairs(repository, 0, mergeCount), outcomes)
	logOutcomes(t, outcomes)
	require.Positive(t, outcomes["conflict"])
	require.Greater(t, outcomes["clean"], (mergeCount-outcomes["conflict"])*95/100)
}
