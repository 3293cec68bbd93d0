package product

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestLFS_archiveDoesNotReadTheHiddenPointerThatASubmoduleNames(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	node := f.Nodes[0]
	node.CreateRepository("team/base")
	author := testcluster.NewWorkTree(t)
	start, hidden := author.CommitFile("README", nil), f.uploadLFSObject("team/base", []byte("solution")).Encode()
	author.CommitFile("answer", hidden)
	author.RunGit("push", node.GetRemote("team/base"), "main")
	node.Call(http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/task", Commit: start}, nil)

	hiddenID, err := object.SHA1.ComputeID(object.TypeBlob, hidden)
	require.NoError(t, err)
	agent := testcluster.CloneWorkTree(t, node.GetRemote("team/task"))
	agent.RunGit("update-index", "--add", "--cacheinfo", "160000,"+hiddenID.String()+",module")
	agent.RunGit("commit", "--message=Add a submodule")
	agent.RunGit("push")
	f.requireStatus(http.StatusOK, f.AdminToken, http.MethodGet, "/v1/repos/team/task/archive?lfs=true", nil)
}

func TestLFS_rawAndTheSettingTreatPointersAsGitLFSDoes(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	f.Nodes[0].CreateRepository("team/app")
	stored, absent := f.uploadLFSObject("team/app", []byte("weights")).Encode(), testcluster.NewLFSPointer([]byte("absent")).Encode()
	lines := bytes.SplitAfter(stored, []byte("\n"))
	for branch, test := range map[string]struct{ blob, expected []byte }{
		"empty":    {testcluster.NewLFSPointer(nil).Encode(), []byte{}},
		"unsorted": {blob: slices.Concat(lines[0], lines[2], lines[1])},
		"repeated": {blob: slices.Concat(absent, absent)},
	} {
		if test.expected == nil {
			test.expected = test.blob
		}
		f.createCommit("team/app", newOrphanRequest(branch, "file", string(test.blob)))
		require.Equal(t, string(test.expected), string(f.sendRequest(f.AdminToken, http.MethodGet, "/v1/repos/team/app/raw?path=file&lfs=true&ref="+branch, nil).Body))
	}
}

func TestLFS_pruneErasesARecentObject(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	node, secret := f.Nodes[0], []byte("secret")
	for name, isRequired := range map[string]bool{"team/required": true, "team/optional": false} {
		node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, RequireLFSObjects: &isRequired}, nil)
		author := testcluster.NewLFSWorkTree(t)
		author.CommitFile("dump.bin", secret)
		author.RunGit("push", node.GetRemote(name), "main")
		author.RunGit("push", "--force", node.GetRemote(name), "main~:main")
		node.Call(http.MethodPost, "/v1/repos/"+name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
		f.requireNoLFSObjects(name, secret)
		f.requireNoLFSObjects(node.ForkRepository(name, name+"-later").Name, secret)

		_, err := author.TryGit("push", "--no-verify", node.GetRemote(name), "main")
		require.ErrorContains(t, err, `missing LFS object: "dump.bin"`, "this push stands for one whose upload preceded the prune")
		author.RunGit("push", node.GetRemote(name), "main")
		f.requireLFSObjects(name, secret)
	}
}

func TestLFS_fullRepositoryConfirmsItsStoredObjects(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	node, content := f.Nodes[0], testcluster.GenerateBytes(1, 2<<20)
	node.CreateRepository("team/base")
	pointer := f.uploadLFSObject("team/base", content)
	start := f.createCommit("team/base", newOrphanRequest("main", "model", string(pointer.Encode())))
	// A restricted fork inherits no protection, so its first answer has to write one.
	node.Call(http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/full", Commit: start, MaxBytes: 1}, nil)
	answer, err := node.TryLFSBatch("team/full", "upload", pointer)
	require.NoError(t, err)
	require.Equal(t, api.LFSObject{OID: pointer.OID.String(), Size: pointer.Size}, answer)
	require.NoError(t, node.TryUploadLFSObject("team/full", pointer, content))
	require.ErrorContains(t, node.TryUploadLFSObject("team/full", pointer, make([]byte, len(content))), "has the SHA-256")
	require.ErrorContains(t, node.TryUploadLFSObject("team/full", testcluster.NewLFSPointer([]byte("new")), []byte("new")), "quota exceeded")
}

func TestKnownIssue_restrictedForkOfARestrictedForkWithAnExternalLFSPointer(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	node := f.Nodes[0]
	node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/base", RequireLFSObjects: new(false)}, nil)
	start := f.createCommit("team/base", newOrphanRequest("main", "model", string(f.uploadLFSObject("team/base", []byte("weights")).Encode())))
	node.Call(http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/task", Commit: start}, nil)
	external := f.createCommit("team/task", newCommitRequest("main", start, "external", string(lfs.Pointer{Size: 1}.Encode())))
	knownbug.ExpectFailure(t, "a restricted fork of a restricted fork is refused for a pointer to another LFS server", func(t require.TestingT) {
		require.NoError(t, node.TryCall(http.MethodPost, "/v1/repos/team/task/forks", api.ForkRequest{Name: "team/nested", Commit: external}, nil))
	})
}
