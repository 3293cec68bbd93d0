package product

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

const unsafeGitmodules = "[submodule \"../a\"]\n\turl = -option\n"

// literalHistory writes objects that git's own commands refuse to create.
type literalHistory struct {
	*gittest.Repository
	client *testcluster.WorkTree
	t      *testing.T
}

func newLiteralHistory(t *testing.T, format object.Format) literalHistory {
	return literalHistory{gittest.NewRepository(t, format), testcluster.NewEmptyDirectory(t), t}
}

func (h literalHistory) writeObject(objectType, content string) object.ID {
	output := h.RunGitWithInput([]byte(content), "hash-object", "-w", "--literally", "--stdin", "-t", objectType)
	return h.ResolveID(strings.TrimSpace(string(output)))
}

func (h literalHistory) writeFile(name, content string) string {
	return string(object.AppendTreeEntry(nil, object.ModeFile, []byte(name), h.writeObject("blob", content)))
}

// writeCommit returns a commit of the encoded tree entries.
func (h literalHistory) writeCommit(entries string, options ...string) string {
	return h.RunGit(append([]string{"commit-tree", "-m", "Message", h.writeObject("tree", entries).String()}, options...)...)
}

func (h literalHistory) tryPush(arguments ...string) error {
	_, err := h.client.TryGit(append([]string{"--git-dir=" + h.Directory, "push"}, arguments...)...)
	return err
}

// runForFormatsAndSizes runs a test with an entry that makes a small or a large push.
func runForFormatsAndSizes(t *testing.T, runTest func(t *testing.T, history literalHistory, name, lastEntry string)) {
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		for _, size := range []int{10, 1 << 20} {
			name := fmt.Sprint(format, "-", size)
			t.Run(name, func(t *testing.T) {
				history := newLiteralHistory(t, format)
				runTest(t, history, "team/"+name, history.writeFile("z", string(testcluster.GenerateBytes(1, size))))
			})
		}
	}
}

func TestPushRefusesObjectsThatHarmClients(t *testing.T) {
	f := startFixture(t)
	node := f.Nodes[0]
	runForFormatsAndSizes(t, func(t *testing.T, h literalHistory, name, lastEntry string) {
		node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, ObjectFormat: h.Format.String()}, nil)
		remote := node.GetRemote(name)
		for check, entry := range map[string]string{
			"gitmodulesName":          h.writeFile(".gitmodules", unsafeGitmodules),
			"gitmodulesUrl":           h.writeFile("GI7EBA~1", "[submodule \"a\"]\nurl = \"\" -option"),
			"gitattributesLineLength": h.writeFile(".gitattributes", strings.Repeat("a", 2048)),
			"hasDotgit":               h.writeFile(".git\xff", ""),
		} {
			require.ErrorContains(t, h.tryPush(remote, h.writeCommit(entry+lastEntry)+":refs/heads/main"), check)
		}
		require.Empty(t, h.RunGit("ls-remote", remote))
	})

	_, root := f.createWithReadme("team/rest")
	_, err := f.admin.CreateCommit(t.Context(), "team/rest", newCommitRequest("", root, ".gitmodules", unsafeGitmodules))
	require.ErrorContains(t, err, "gitmodulesName")
}

// Git cannot push such a tag, so the test writes the request.
func TestPushRefusesTagThatGitCannotParse(t *testing.T) {
	node := startFixture(t).Nodes[0]
	node.CreateRepository("team/app")
	var builder gittest.PackBuilder
	tag := builder.AddObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype blob\ntag \n", builder.AddObject(object.TypeBlob, nil)))
	command := fmt.Sprintf("%040d %s refs/tags/short\x00report-status", 0, tag)
	response, err := node.TrySend(http.MethodPost, "/team/app.git/git-receive-pack", fmt.Sprintf("%04x%s0000%s", 4+len(command), command, builder.Encode()),
		http.Header{"Content-Type": {"application/x-git-receive-pack-request"}})
	require.NoError(t, err)
	require.Contains(t, string(response.Body), "size is 63 bytes")
	testcluster.CloneWorkTree(t, node.GetRemote("team/app"), "--mirror")
}

func TestAdmittedObjectsWorkEverywhere(t *testing.T) {
	f := startFixture(t)
	node := f.Nodes[0]
	var namespaceToken api.Token
	node.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: "write"}, &namespaceToken)
	runForFormatsAndSizes(t, func(t *testing.T, h literalHistory, name, lastEntry string) {
		modules := h.writeFile(".gitmodules", unsafeGitmodules)
		first := h.writeCommit(h.writeFile("b", "1") + h.writeFile("a", "2") + h.writeFile("a", "3") + lastEntry)
		second := h.writeCommit(h.writeFile(".git", "4")+h.writeFile("a", "3")+lastEntry, "-p", first)
		head := h.writeCommit(modules+lastEntry, "-p", second)
		h.RunGit("update-ref", "refs/heads/main", head)
		requireClone := func(name, commit string) {
			clone := testcluster.CloneWorkTree(t, node.GetRemote(name), "--bare")
			require.Equal(t, h.RunGit("rev-list", "--objects", commit), clone.RunGit("rev-list", "--objects", "--all"))
		}

		var created api.Repository
		node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, ObjectFormat: h.Format.String()}, &created)
		remote, namespaceRemote := node.WithToken(created.Token).GetRemote(name), node.WithToken(namespaceToken.Token).GetRemote(name)
		refusal := h.tryPush(remote, "main")
		require.ErrorContains(t, refusal, h.RunGit("rev-parse", second+"^{tree}")+": hasDotgit")
		option := regexp.MustCompile(`admit-objects=\S+`).FindString(refusal.Error())
		require.Len(t, strings.Split(option, ","), 3)
		require.ErrorContains(t, h.tryPush("-o", option, remote, "main"), "requires a namespace write token")
		require.ErrorContains(t, h.tryPush("-o", option+"x", namespaceRemote, "main"), "hexadecimal digits")
		require.NoError(t, h.tryPush("-o", option, namespaceRemote, "main"))
		requireClone(name, head)

		cli := commandLine{t, []string{"GITFLEET_URL=" + node.URL, "GITFLEET_TOKEN=" + namespaceToken.Token}}
		cli.requireFailure("--"+option, "repo", "import", h.Directory, name+"-import")
		cli.runCommand("repo", "import", h.Directory, name+"-import", "--"+option)
		requireClone(name+"-import", head)

		node.ForkRepository(name, name+"-fork")
		requireClone(name+"-fork", head)
		node.Call(http.MethodPost, "/v1/repos/"+name+"/forks", api.ForkRequest{Name: name + "-restricted", Commit: second}, nil)
		requireClone(name+"-restricted", second)
		require.ErrorContains(t, h.tryPush(node.GetRemote(name+"-restricted"), "main"), "gitmodulesName")

		for _, path := range []string{"/commits", "/tree?ref=" + first, "/tree?ref=" + second, "/compare?base=" + first + "&head=" + second} {
			node.Call(http.MethodGet, "/v1/repos/"+name+path, nil, nil)
		}
		for _, commit := range []string{first, second} {
			archive, err := gzip.NewReader(bytes.NewReader(node.Send(http.MethodGet, "/v1/repos/"+name+"/archive?ref="+commit, nil).Body))
			require.NoError(t, err)
			require.Regexp(t, `^(b [^;]*;)?a [^;]*;z [^;]*$`, strings.Join(listTarEntries(t, archive), ";"))
		}
		require.Equal(t, "2", string(node.Send(http.MethodGet, "/v1/repos/"+name+"/raw?path=a&ref="+first, nil).Body))
		_, err := f.admin.CreateCommit(t.Context(), name+"-fork", newCommitRequest("", head, "a", "text"))
		require.NoError(t, err)
		withDuplicates := newCommitRequest("topic", first, "c", "text")
		withDuplicates.CreateBranch = true
		f.createCommit(name+"-fork", withDuplicates)
		require.Equal(t, "2", string(node.Send(http.MethodGet, "/v1/repos/"+name+"-fork/raw?path=a&ref=topic", nil).Body))

		// A push to a repository without refs sends every object again. 2 MiB of inline packs start a compaction.
		node.Call(http.MethodPatch, "/v1/repos/"+name, api.UpdateRequest{DefaultBranch: new("other")}, nil)
		require.NoError(t, h.tryPush(remote, ":main"))
		node.Call(http.MethodPatch, "/v1/repos/"+name, api.UpdateRequest{DefaultBranch: new("main")}, nil)
		compactionCount := f.countCompactions()
		for number := range uint64(42) {
			head = h.writeCommit(modules+h.writeFile("a", string(testcluster.GenerateBytes(2+number, model.MaxInlinePackBytes-2<<10)))+lastEntry, "-p", head)
			require.NoError(t, h.tryPush(remote, head+":refs/heads/main"))
		}
		testcluster.WaitUntil(t, func() error {
			if f.countCompactions() == compactionCount {
				return fmt.Errorf("compaction count is still %v", compactionCount)
			}
			return nil
		})
		requireClone(name, head)
	})
}

// countCompactions returns a value that changes with each successful compaction.
func (f *fixture) countCompactions() (counts string) {
	pattern := regexp.MustCompile(`gitfleet_shard_compactions_total\{result="ok"\} \d+`)
	for _, node := range f.Nodes {
		counts += string(pattern.Find(node.Send(http.MethodGet, "/metrics", nil).Body)) + ";"
	}
	return counts
}
