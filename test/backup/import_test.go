package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

func (f *fixture) runImport(arguments ...string) (string, error) {
	command := exec.CommandContext(f.t.Context(), testcluster.GetExecutable(f.t), append([]string{"repo", "import"}, arguments...)...)
	command.Env = f.buildEnvironment("PATH=" + os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	return string(output), err
}

// startPushProxy returns a --url flag whose server calls onPush for a push, and then answers with statusCode.
func (f *fixture) startPushProxy(statusCode int, onPush func(forward func())) string {
	target, err := url.Parse(f.Nodes[0].URL)
	require.NoError(f.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			proxy.ServeHTTP(writer, request)
			return
		}
		onPush(func() { proxy.ServeHTTP(httptest.NewRecorder(), request) })
		writer.WriteHeader(statusCode)
	}))
	f.t.Cleanup(server.Close)
	return "--url=" + server.URL
}

func TestImport_changesOnlyWhatItReports(t *testing.T) {
	t.Parallel()
	f, source := startFixture(t, 1), testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	source.RunGit("config", "push.negotiate", "true")
	expectedRefs := source.RunGit("ls-remote", "--symref", ".")
	output, _ := f.runImport(source.Directory, "team/app", f.startPushProxy(http.StatusBadRequest, func(func()) {
		output, err := f.runImport(source.Directory, "team/app")
		assert.NoError(t, err, output)
	}))
	require.Contains(t, output, "was kept")
	f.requireIntact("team/app", expectedRefs)

	source.RunGit("checkout", "--detach")
	source.RunGit("branch", "--delete", "main")
	source.CommitFile("b", nil)
	output, _ = f.runImport(source.Directory, "team/app")
	require.Contains(t, output, "lacks the default branch")
	f.requireIntact("team/app", expectedRefs)
}

func TestImport_doesNotOverwriteAPushThatFollowsItsLostResponse(t *testing.T) {
	t.Parallel()
	f, source := startFixture(t, 1), testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	f.Nodes[0].CreateRepository("team/app")
	var laterCommit atomic.Value
	output, err := f.runImport(source.Directory, "team/app", "--force", f.startPushProxy(http.StatusBadGateway, func(forward func()) {
		if forward(); laterCommit.Load() == nil {
			laterCommit.Store(f.commitFile("team/app", inlineBytes))
		}
	}))
	require.Error(t, err)
	require.Contains(t, output, "may or may not have been applied")
	require.Contains(t, f.listRefs("team/app"), laterCommit.Load())
}

func TestImport_usesTheNextURLIfTheConnectionOfItsPushIsRefused(t *testing.T) {
	t.Parallel()
	f, source := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/app")
	f.pushFile(source, "team/app", inlineBytes)
	source.CommitFile("a", nil)
	target, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy, server := httputil.NewSingleHostReverseProxy(target), httptest.NewUnstartedServer(nil)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	server.Config.SetKeepAlivesEnabled(false)
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.RawQuery, "git-receive-pack") {
			assert.NoError(t, server.Listener.Close())
		}
		proxy.ServeHTTP(writer, request)
	})
	server.Start()
	t.Cleanup(server.Close)
	output, err := f.runImport(source.Directory, "team/app", "--url="+server.URL+","+f.Nodes[0].URL)
	require.NoError(t, err, output)
	require.Contains(t, f.listRefs("team/app"), strings.TrimSpace(source.RunGit("rev-parse", "HEAD")))
}

func TestImport_doesNotUndoARollbackThatFollowsItsLostResponse(t *testing.T) {
	t.Parallel()
	for _, statusCode := range []int{http.StatusBadGateway, http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint(statusCode), func(t *testing.T) { requireRollbackSurvivesImport(t, statusCode) })
	}
}

// requireRollbackSurvivesImport replaces the response to the import's push by proxyStatusCode.
func requireRollbackSurvivesImport(t *testing.T, proxyStatusCode int) {
	f, source := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/app")
	firstCommit := f.pushFile(source, "team/app", inlineBytes)
	source.CommitFile("a", nil)
	var pushCount atomic.Int32
	output, err := f.runImport(source.Directory, "team/app", f.startPushProxy(proxyStatusCode, func(forward func()) {
		if forward(); pushCount.Add(1) == 1 {
			source.RunGit("push", "--force", f.getRemote("team/app"), firstCommit+":main")
		}
	}))
	require.Error(t, err)
	require.Contains(t, output, "may or may not have been applied")
	require.Contains(t, f.listRefs("team/app"), firstCommit)
}

func TestImport_survivesLostResponseAndFailsWithoutEffect(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--restore-window=1h"}}), t: t}
	f.admin = f.newClient(testcluster.Timeout)
	source := testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	_, err := f.runImport(source.Directory, "team/new", f.startPushProxy(http.StatusBadGateway, func(forward func()) { forward() }))
	require.NoError(t, err)

	expectedRefs := f.listRefs("team/new")
	source.CommitFile("b", nil)
	issued, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Repo: "team/new", Access: "write"})
	require.NoError(t, err)
	f.Nodes[0].Call(http.MethodPatch, "/v1/repos/team/new", map[string]bool{"deny_force_push": true}, nil)
	for expectedMessage, flags := range map[string][]string{
		"--ttl":                 {"--ttl=99999h"},
		"namespace write token": {"--label=run=1", "--token=" + issued.Token},
		"deny_force_push":       {"--force", "--prune", "--default-branch=trunk"},
	} {
		if expectedMessage == "deny_force_push" {
			source.RunGit("branch", "--move", "trunk")
		}
		output, err := f.runImport(append([]string{source.Directory, "team/new"}, flags...)...)
		require.Error(t, err)
		require.Contains(t, output, expectedMessage)
		require.Equal(t, expectedRefs, f.listRefs("team/new"))
		source.RunGit("branch", "--move", "main")
	}

	deleted := f.Nodes[0].CreateRepository("team/app")
	f.commitFile("team/app", inlineBytes)
	require.NoError(t, f.admin.DeleteRepository(t.Context(), "team/app"))
	_, err = f.runImport(source.Directory, "team/app", f.startPushProxy(http.StatusBadRequest, func(func()) {}))
	require.Error(t, err)
	restored, err := f.admin.RestoreRepository(t.Context(), "team/app", api.RestoreRequest{})
	require.NoError(t, err)
	require.Equal(t, deleted.ID, restored.ID)
}

func TestRestore_countsARestoredForkAndFreesItsCopyOfTheParent(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit, secretCommit := f.pushFile(tree, "team/base", inlineBytes), f.pushFile(tree, "team/base", rowBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "agent/task"})
	f.createBackup(f.admin)
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "agent/task"))
	f.pushFile(tree, "team/base", inlineBytes)
	f.waitForDiskBytes(0, "agent")
	require.EqualValues(t, 1, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "agent"}).RestoredCount)
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	retainingCount := f.pruneNow("team/base").RetainingForks
	require.True(t, f.isCommitReadable("agent/task", secretCommit))
	require.Equal(t, 1, retainingCount)

	tree.RunGit("push", "--force", f.getRemote("agent/task"), firstCommit+":main")
	testcluster.WaitUntil(t, func() error {
		f.pruneNow("agent/task") // It copies nothing until the restore has released the imported ancestor.
		var usage api.NamespaceUsage
		if f.Nodes[0].Call(http.MethodGet, "/v1/namespaces/team", nil, &usage); usage.DeletedAncestors.RepoCount > 0 {
			return fmt.Errorf("%d deleted ancestors remain", usage.DeletedAncestors.RepoCount)
		}
		return nil
	})
}
