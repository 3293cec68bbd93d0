package uploadpack_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/prerequisite"
)

const generatedBranchCount = 4

// historyGenerator writes a fast-import stream of branches that edit, rename, copy, revert and merge files.
type historyGenerator struct {
	random       *rand.Rand
	minFileCount int
	stream       []byte
	// trees has the files of each commit. The mark of a commit is its index plus 1.
	trees []map[string][]byte
}

func (g *historyGenerator) generateText(lineCount int) (text []byte) {
	for range lineCount {
		text = fmt.Appendf(text, "value_%x = compute(%d)\n", g.random.Uint64(), g.random.IntN(1000))
	}
	return text
}

func (g *historyGenerator) editText(text []byte) []byte {
	start := g.random.IntN(len(text))
	return slices.Concat(text[:start], g.generateText(1+g.random.IntN(3)), text[min(start+40, len(text)):])
}

func (g *historyGenerator) changeFile(tree map[string][]byte) {
	newPath := fmt.Sprintf("directory%d/file%d.txt", g.random.IntN(4), g.random.IntN(1000))
	paths, kind := slices.Sorted(maps.Keys(tree)), g.random.IntN(16)
	if len(paths) < g.minFileCount || kind == 0 {
		tree[newPath] = g.generateText(10 << g.random.IntN(8))
		return
	}
	switch path := paths[g.random.IntN(len(paths))]; kind {
	case 1:
		delete(tree, path)
	case 2:
		tree[newPath] = g.editText(tree[path])
	case 3:
		content := tree[path]
		delete(tree, path)
		tree[newPath] = g.editText(content)
	case 4:
		if len(g.trees) > 0 {
			older := g.trees[g.random.IntN(len(g.trees))]
			path = slices.Sorted(maps.Keys(older))[g.random.IntN(len(older))]
			tree[path] = older[path]
		}
	default:
		tree[path] = g.editText(tree[path])
	}
}

// addCommit takes the marks of the parents, and returns that of the commit.
func (g *historyGenerator) addCommit(changeCount int, parents ...int) int {
	tree, mark := map[string][]byte{}, len(g.trees)+1
	g.stream = fmt.Appendf(g.stream, "commit refs/heads/%03d\nmark :%d\ncommitter Test <test@example.com> %d +0000\ndata 0\n", mark, mark, 1_800_000_000+mark)
	for index, parent := range parents {
		g.stream = fmt.Appendf(g.stream, "%s :%d\n", []string{"from", "merge"}[index], parent)
		for _, path := range slices.Sorted(maps.Keys(g.trees[parent-1])) {
			if index == 0 || g.random.IntN(2) == 0 {
				tree[path] = g.trees[parent-1][path]
			}
		}
	}
	for range changeCount {
		g.changeFile(tree)
	}
	g.stream = append(g.stream, "deleteall\n"...)
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		g.stream = fmt.Appendf(g.stream, "M 100644 inline %s\ndata %d\n%s\n", path, len(tree[path]), tree[path])
	}
	g.trees = append(g.trees, tree)
	return mark
}

// pushRandomHistory pushes the same packs to s and to a new stock repository. It returns that, and the commits, oldest first.
func (s *server) pushRandomHistory(random *rand.Rand, minFileCount int) (stock *gittest.Repository, commits []string) {
	generator := &historyGenerator{random: random, minFileCount: minFileCount}
	tips := slices.Repeat([]int{generator.addCommit(minFileCount + 4)}, generatedBranchCount)
	for range 40 {
		branch, other := random.IntN(len(tips)), random.IntN(len(tips))
		parents := []int{tips[branch]}
		if tips[other] != tips[branch] && random.IntN(5) == 0 {
			parents = append(parents, tips[other])
		}
		tips[branch] = generator.addCommit(1+random.IntN(3), parents...)
	}
	s.source.RunGitWithInput(generator.stream, "fast-import", "--quiet", "--depth=0")
	stock, commits = gittest.NewRepository(s.t, object.SHA1), strings.Fields(s.source.RunGit("rev-parse", "--branches"))
	var excluded string
	for pushed := range slices.Chunk(commits, []int{3, 10, len(commits)}[random.IntN(3)]) {
		data := s.source.CreatePack(strings.Join(pushed, " ")+excluded, "--thin", "--delta-base-offset", "--no-reuse-delta", "--threads=1")
		s.storePack(data)
		stock.RunGitWithInput(data, "index-pack", "--stdin", "--fix-thin")
		excluded += " ^" + strings.Join(pushed, " ^")
	}
	var creations []byte
	for index, commit := range commits {
		creations = fmt.Appendf(creations, "create refs/heads/%d %s\n", index, commit)
	}
	stock.RunGitWithInput(creations, "update-ref", "--stdin")
	return stock, commits
}

// fetchFromStockGit returns the pack with which git upload-pack answers body.
func fetchFromStockGit(t testing.TB, directory string, body []byte) (data []byte) {
	command := exec.CommandContext(t.Context(), "git", "-c", "pack.threads=1", "-c", "uploadpack.allowFilter=true", "upload-pack", "--stateless-rpc", directory)
	command.Env, command.Stdin = gittest.BuildEnvironment("GIT_PROTOCOL=version=2"), bytes.NewReader(body)
	response, err := command.Output()
	require.NoError(t, err)
	for len(response) > 0 {
		var payload []byte
		_, payload, response, err = pktline.Cut(response)
		require.NoError(t, err)
		if len(payload) > 0 && payload[0] == 1 {
			data = append(data, payload[1:]...)
		}
	}
	return data
}

var shallowLinePattern = regexp.MustCompile(`(un)?shallow ([0-9a-f]{40})`)

// runShallowFetches sends the requests of one shallow client for random commits, and passes each with its pack to check.
func (s *server) runShallowFetches(random *rand.Rand, commits []string, check func(arguments []string, data []byte)) {
	var haves []string
	isShallow := map[string]bool{}
	for step := range 6 {
		deepening := [][]string{
			{fmt.Sprint("deepen ", 1+random.IntN(3))}, {fmt.Sprint("deepen ", 1+random.IntN(10))},
			{fmt.Sprint("deepen ", 1+random.IntN(4)), "deepen-relative"}, {}, {"deepen 2147483647"},
		}[random.IntN([]int{2, 4, 4, 4, 4, 5}[step])]
		wants := []string{commits[random.IntN(len(commits))], commits[random.IntN(len(commits))]}[:1+random.IntN(2)]
		if len(deepening) == 2 {
			wants = haves
		}
		arguments := append([]string{"thin-pack", "ofs-delta"}, deepening...)
		for keyword, ids := range [][]string{wants, slices.Sorted(maps.Keys(isShallow)), haves} {
			for _, id := range ids {
				arguments = append(arguments, []string{"want ", "shallow ", "have "}[keyword]+id)
			}
		}
		arguments = append(arguments, "done")
		response, err := s.serve(encodeFetch(arguments...), true)
		require.NoError(s.t, err)
		check(arguments, s.encodePack(response.Plan))
		for _, line := range shallowLinePattern.FindAllStringSubmatch(string(response.Prefix), -1) {
			isShallow[line[2]] = line[1] == ""
		}
		maps.DeleteFunc(isShallow, func(_ string, isKept bool) bool { return !isKept })
		haves = slices.Compact(slices.Sorted(slices.Values(slices.Concat(haves, wants))))
	}
}

func TestServe_shallowFetchesAreAboutAsSmallAsStockGits(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(9) {
		s, random := newServer(t), rand.New(rand.NewPCG(seed, 0))
		stock, commits := s.pushRandomHistory(random, 8)
		client := gittest.NewRepository(t, object.SHA1)
		s.runShallowFetches(random, commits[len(commits)/2:], func(arguments []string, data []byte) {
			requireStructure(t, client, data, arguments)
			require.LessOrEqual(t, len(data), len(fetchFromStockGit(t, stock.Directory, encodeFetch(arguments...)))*5/4, "seed %d: %q", seed, arguments)
			repeated, err := s.serve(encodeFetch(arguments...), true)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, s.encodePack(repeated.Plan)), "seed %d: warm caches change the pack of %q", seed, arguments)
		})
	}
}

func TestServe_replacesAStoredDeltaOnADissimilarFile(t *testing.T) {
	t.Parallel()
	s, generator := newServer(t), &historyGenerator{random: rand.New(rand.NewPCG(1, 0))}
	other, client := generator.generateText(600), gittest.NewRepository(t, object.SHA1)
	older := slices.Concat(other[:len(other)*2/3], generator.generateText(100))
	pushVersion := func(content []byte, options ...string) string {
		const format = "commit refs/heads/main\ncommitter Test <test@example.com> 1800000000 +0000\ndata 0\n%sM 100644 inline c/file\ndata %d\n%s\nM 100644 inline b/file\ndata %d\n%s\n"
		from, revisions := "", "main"
		if len(s.store.ListPacks()) > 0 {
			from, revisions = "from refs/heads/main^0\n", "main ^main~1"
		}
		s.source.RunGitWithInput(fmt.Appendf(nil, format, from, len(other), other, len(content), content), "fast-import", "--quiet")
		s.storePack(s.source.CreatePack(revisions, options...))
		return s.resolveHex("main")
	}
	pushVersion(older, "--no-reuse-delta")
	tip := pushVersion(generator.editText(older), "--thin")
	stored, _ := s.store.Find(s.source.ResolveID("main~1:b/file"))
	require.True(t, s.store.GetEntry(stored).Kind.IsDelta())
	s.fetchInto(client, "want "+tip, "deepen 1")
	plan := s.fetchInto(client, "want "+tip, "have "+tip, "shallow "+tip, "deepen 2", "thin-pack", "ofs-delta")
	require.Less(t, int64(len(s.encodePack(plan))), s.store.GetEntry(stored).Length/2)
}
