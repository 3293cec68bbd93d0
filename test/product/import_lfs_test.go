package product

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// refusedModules is a .gitmodules that the server does not store.
var refusedModules = []byte("[submodule \"../x\"]\npath = x\nurl = https://example.com/x\n")

func TestImport_sendsLFSObjectsOnlyToItsOwnURL(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.Errorf("%s %s has left the configured URL", request.Method, request.URL)
		http.NotFound(writer, request)
	}))
	defer elsewhere.Close()
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1, NodeFlags: []string{"--public-url=" + elsewhere.URL}})
	storage, content := t.TempDir(), testcluster.GenerateBytes(1, 2<<20)
	source := testcluster.NewLFSWorkTree(t)
	source.Environment = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=lfs.storage", "GIT_CONFIG_VALUE_0=" + storage}
	source.CommitFile("model.bin", content)
	source.RunGit("config", "url."+elsewhere.URL+".insteadOf", f.Nodes[0].URL)
	source.RunGit("config", "lfs.customtransfer.other.path", "false")
	source.RunGit("config", "lfs.standalonetransferagent", "other")
	cli := f.newCommandLine()
	cli.environment = append(cli.environment, source.Environment...)
	require.True(t, runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app").RequireLFSObjects)
	f.requireLFSObjects("team/app", content)
}

func TestImport_failureAfterAnLFSUploadDeletesTheRepository(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	cli, refused, damaged := f.newCommandLine(), testcluster.NewLFSWorkTree(t), testcluster.NewLFSWorkTree(t)
	refused.CommitFile("model.bin", []byte("weights"))
	refused.CommitFile("fixtures/.gitmodules", refusedModules)
	cli.requireFailure("admit-objects", "repo", "import", refused.Directory, "team/app")
	f.requireStatus(http.StatusNotFound, f.AdminToken, http.MethodGet, "/v1/repos/team/app", nil)

	damaged.CommitFile("model.bin", []byte("weights"))
	oid := testcluster.NewLFSPointer([]byte("weights")).OID.String()
	require.NoError(t, os.WriteFile(filepath.Join(damaged.Directory, ".git/lfs/objects", oid[:2], oid[2:4], oid), []byte("damaged"), 0o600))
	cli.requireFailure("has the SHA-256", "repo", "import", damaged.Directory, "team/app")
	f.requireStatus(http.StatusNotFound, f.AdminToken, http.MethodGet, "/v1/repos/team/app", nil)

	// A repository that has had a ref stays, also after later effects without one.
	f.Nodes[0].CreateRepository("team/written")
	f.createCommit("team/written", newOrphanRequest("main", "README", "text"))
	f.uploadLFSObject("team/written", []byte("weights"))
	f.requireStatus(http.StatusConflict, f.AdminToken, http.MethodDelete, "/v1/repos/team/written?if_unwritten=true", nil)
}

func TestImport_refusedRefreshStoresNoLFSObject(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	cli, content := f.newCommandLine(), testcluster.GenerateBytes(1, 400_000)
	rewriteBranch := func(source *testcluster.WorkTree) { source.RunGit("commit", "--amend", "--message=Rewritten") }
	for name, test := range map[string]struct {
		prepare  func(*testcluster.WorkTree)
		update   api.UpdateRequest
		flags    []string
		expected string
	}{
		"rewritten": {prepare: rewriteBranch, expected: "--force overwrites"},
		"protected": {prepare: rewriteBranch, update: api.UpdateRequest{DenyForcePush: new(true)}, flags: []string{"--force"}, expected: "non-fast-forward"},
		"refused":   {prepare: func(source *testcluster.WorkTree) { source.CommitFile("fixtures/.gitmodules", refusedModules) }, expected: "admit-objects"},
		"renamed": {
			prepare: func(source *testcluster.WorkTree) {
				source.RunGit("tag", "--delete", "v1")
				source.RunGit("tag", "v1/final")
			},
			update: api.UpdateRequest{RequireLFSObjects: new(true)}, expected: "cannot create",
		},
		"full": {
			prepare: func(source *testcluster.WorkTree) { source.CommitFile("filler", testcluster.GenerateBytes(2, 200_000)) },
			update:  api.UpdateRequest{MaxBytes: new(int64(500_000))}, expected: "quota exceeded",
		},
	} {
		name, source := "team/"+name, testcluster.NewLFSWorkTree(t)
		arguments := []string{"repo", "import", source.Directory, name}
		source.RunGit("tag", "v1")
		cli.runCommand(arguments...)
		test.update.TTLSeconds = new(int64(3600)) // An update must not be empty.
		f.Nodes[0].Call(http.MethodPatch, "/v1/repos/"+name, test.update, nil)
		before := f.readRecord(name)
		test.prepare(source)
		source.CommitFile("model.bin", content)
		cli.requireFailure(test.expected, slices.Concat(arguments, test.flags)...)
		require.Equal(t, before, f.readRecord(name))
		f.requireNoLFSObjects(name, content)
	}
}

func TestImport_refreshWithANarrowTokenAddsMissingLFSObjects(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	cli, source, old, later := f.newCommandLine(), testcluster.NewLFSWorkTree(t), []byte("old"), []byte("later")
	source.CommitFile("model.bin", old)
	cli.runCommand("repo", "import", source.Directory, "team/app", "--allow-lfs-pointers")
	cli.runCommand("repo", "import", source.Directory, "team/app")
	f.requireLFSObjects("team/app", old)

	source.CommitFile("model.bin", later)
	token := f.mintToken(api.TokenRequest{Repo: "team/app", Access: api.AccessPush, PushRefs: []string{"refs/heads/main"}})
	cli.runCommand("repo", "import", source.Directory, "team/app", "--token="+token.Token)
	f.requireLFSObjects("team/app", later)
	require.Equal(t, source.RunGit("ls-remote", "--heads", "."), source.RunGit("ls-remote", "--heads", f.Nodes[0].GetRemote("team/app")))
}
