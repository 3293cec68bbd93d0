package operations

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// rotationFixture is a cluster whose nodes each have their own copy of the operator's secret file.
type rotationFixture struct {
	*testcluster.Cluster
	t         *testing.T
	nodePaths []string
}

func startRotationFixture(t *testing.T, gracePeriod string) *rotationFixture {
	f := &rotationFixture{t: t}
	f.Cluster = testcluster.Start(t, testcluster.Options{ShardCount: 4, NodeFlags: []string{"--grace-period=" + gracePeriod}, ConfigureNode: func(node *testcluster.Node) {
		path := filepath.Join(t.TempDir(), "secret")
		f.copyFile(filepath.Join(filepath.Dir(node.DataDirectory), "secret"), path)
		f.nodePaths, node.Command = append(f.nodePaths, path), append(node.Command, "--secret-file="+path)
	}})
	return f
}

func (f *rotationFixture) copyFile(source, destination string) {
	content, err := os.ReadFile(source)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(destination, content, 0o600))
}

func (f *rotationFixture) distributeFile(nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		f.copyFile(f.SecretPath, f.nodePaths[index])
	}
}

func (f *rotationFixture) tryCommand(arguments ...string) (string, error) {
	command := exec.Command(testcluster.GetExecutable(f.t), arguments...)
	command.Env = append(os.Environ(), "GITFLEET_SECRET_FILE="+f.SecretPath, "GITFLEET_URL="+f.Nodes[0].URL, "GITFLEET_TOKEN="+f.AdminToken)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func (f *rotationFixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.tryCommand(arguments...)
	require.NoError(f.t, err)
	return output
}

func checkContains(text, expected string) error {
	if !strings.Contains(text, expected) {
		return fmt.Errorf("expected %q in: %s", expected, text)
	}
	return nil
}

func (f *rotationFixture) waitForStatusText(expected string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func() error {
		output, err := f.tryCommand("status")
		return cmp.Or(err, checkContains(output, expected))
	})
}

func (f *rotationFixture) mintToken(node *testcluster.Node) string {
	var minted api.Token
	node.WithToken(f.AdminToken).Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: api.AccessWrite}, &minted)
	return minted.Token
}

// checkTokens fails unless every node answers each of tokens with expectedStatus.
func (f *rotationFixture) checkTokens(expectedStatus int, tokens ...string) error {
	for _, node := range f.Nodes {
		for index, token := range tokens {
			if response := node.WithToken(token).Send(http.MethodGet, "/v1/repos/team/base", nil); response.StatusCode != expectedStatus {
				return fmt.Errorf("token %d on node %s: expected status %d: %w", index, node.ID, expectedStatus, response)
			}
		}
	}
	return nil
}

func (f *rotationFixture) waitUntilRefused(tokens ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func() error { return f.checkTokens(http.StatusUnauthorized, tokens...) })
}

// sessionLoad forks, pushes and fetches through the first two nodes without retries.
type sessionLoad struct {
	// mutex is held for reading during a session.
	mutex        sync.RWMutex
	token        string
	sessionCount atomic.Int64
}

func (l *sessionLoad) runSession(f *rotationFixture, w *testcluster.WorkTree) error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	number := l.sessionCount.Add(1)
	first, second := f.Nodes[number%2], f.Nodes[1-number%2]
	var fork api.Repository
	if err := first.WithToken(l.token).TryCall(http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: fmt.Sprint("team/fork-", number)}, &fork); err != nil {
		return err
	}
	_, pushErr := w.TryGit("push", second.WithToken(fork.Token).GetRemote(fork.Name), "HEAD:main")
	_, fetchErr := w.TryGit("fetch", first.WithToken(fork.Token).GetRemote(fork.Name), "main")
	return cmp.Or(pushErr, fetchErr, first.WithToken(fork.Token).TryCall(http.MethodGet, "/v1/repos/"+fork.Name+"/raw?path=change", nil, nil))
}

func TestSecretRotation_failsNoRequest(t *testing.T) {
	t.Parallel()
	f := startRotationFixture(t, "1h")
	f.Nodes[0].CreateRepository("team/base")
	w := testcluster.NewWorkTree(t)
	w.CommitFile("base", []byte("base\n"))
	w.RunGit("push", f.Nodes[0].GetRemote("team/base"), "HEAD:refs/heads/main")
	w.CommitFile("change", []byte("change\n"))
	firstAdminToken, oldToken := f.AdminToken, f.mintToken(f.Nodes[0])
	load := sessionLoad{token: oldToken}
	loadContext, stopLoad := context.WithCancel(t.Context())
	var sessions errgroup.Group
	sessions.Go(func() (err error) {
		for err == nil && loadContext.Err() == nil {
			err = load.runSession(f, w)
		}
		return err
	})
	t.Cleanup(func() { require.NoError(t, sessions.Wait()) })
	defer stopLoad()

	// The rotation waits for a node without the file, which still accepts new tokens and makes new connections.
	secretID := strings.Fields(f.runCommand("secret", "rotate", "--overlap=1h"))[3]
	f.distributeFile(0, 1)
	f.waitForStatusText(secretID + " pending, missing on n2\n")
	f.Nodes[2].Restart()
	f.Nodes[2].WaitUntilReady()
	require.NoError(t, os.WriteFile(f.nodePaths[2], []byte(strings.Repeat("unrelated", 5)), 0o600))
	f.waitForStatusText("lacks the active secret key")
	require.NoError(t, f.checkTokens(http.StatusOK, f.mintToken(f.Nodes[0])))
	_, err := f.tryCommand("secret", "prune", "--end-overlap")
	require.ErrorContains(t, err, "missing on n2: expected active")

	f.distributeFile(2)
	var newTokens []string
	for _, node := range f.Nodes {
		testcluster.WaitUntil(t, func() error {
			log, err := os.ReadFile(node.LogPath)
			return cmp.Or(err, checkContains(string(log), "active_secret="+secretID))
		})
		newTokens = append(newTokens, f.mintToken(node))
	}
	secondAdminToken := f.runCommand("admin-token")
	require.NoError(t, f.checkTokens(http.StatusOK, firstAdminToken, secondAdminToken, oldToken))
	load.mutex.Lock()
	load.token = newTokens[0]
	load.mutex.Unlock()

	f.runCommand("secret", "rotate", "--admin-token-only", "--overlap=0s")
	f.distributeFile(0, 1, 2)
	f.waitUntilRefused(firstAdminToken, secondAdminToken)
	f.AdminToken = f.runCommand("admin-token")
	require.NoError(t, f.checkTokens(http.StatusOK, f.AdminToken, oldToken))

	_, err = f.tryCommand("secret", "prune")
	require.ErrorContains(t, err, "is expiring at")
	f.runCommand("secret", "prune", "--end-overlap")
	f.distributeFile(0, 1, 2)
	f.waitUntilRefused(oldToken)
	require.NoError(t, f.checkTokens(http.StatusOK, newTokens...))
	stopLoad()
	require.NoError(t, sessions.Wait())
	require.NoError(t, load.runSession(f, w))
	t.Logf("%d sessions", load.sessionCount.Load())

	// An overlap ends by itself, also for a node that loses its disk but still has the old key.
	f.runCommand("secret", "rotate", "--overlap=1s")
	f.distributeFile(0, 1, 2)
	f.waitUntilRefused(f.AdminToken, newTokens[0])
	f.Nodes[2].Kill()
	f.Nodes[2].RemoveData()
	f.Nodes[2].Start()
	f.Nodes[2].WaitUntilReady()
	require.NoError(t, f.checkTokens(http.StatusUnauthorized, f.AdminToken, newTokens[0]))
	require.NoError(t, f.checkTokens(http.StatusOK, f.runCommand("admin-token")))
}

func TestSecretRotation_nodeThatMissedItAcceptsNoExpiredKey(t *testing.T) {
	t.Parallel()
	f := startRotationFixture(t, "5s")
	absent, leakedToken := f.Nodes[2], f.AdminToken
	f.Nodes[0].CreateRepository("team/base")
	absent.Kill()
	secretID := strings.Fields(f.runCommand("secret", "rotate", "--overlap=0s"))[3]
	f.distributeFile(0, 1)
	f.AdminToken = f.runCommand("admin-token")
	f.waitForStatusText(secretID + " active")

	absent.Start()
	for _, token := range []string{f.AdminToken, leakedToken} {
		testcluster.WaitUntil(t, func() error {
			return checkContains(fmt.Sprint(absent.WithToken(token).TryCall(http.MethodGet, "/v1/repos/team/base", nil, nil)), "may have missed a rotation")
		})
	}
	f.distributeFile(2)
	testcluster.WaitUntil(t, func() error {
		response := absent.WithToken(leakedToken).Send(http.MethodDelete, "/v1/repos/team/base", nil)
		if response.StatusCode == http.StatusServiceUnavailable {
			return response
		}
		require.Equal(t, http.StatusUnauthorized, response.StatusCode)
		return nil
	})
	testcluster.WaitUntil(t, func() error { return f.checkTokens(http.StatusOK, f.AdminToken) })
}

func TestSecretRotation_pausedNodeAppliesNoRequestOfExpiredToken(t *testing.T) {
	t.Parallel()
	f := startRotationFixture(t, "5s")
	paused, leakedToken := f.Nodes[2], f.AdminToken
	f.Nodes[0].CreateRepository("team/base")
	paused.Pause()
	f.runCommand("secret", "rotate", "--admin-token-only", "--overlap=0s")
	f.distributeFile(0, 1)
	f.AdminToken = f.runCommand("admin-token")
	f.waitForStatusText(" expired")

	// With the others paused, the node cannot learn of the rotation before it reads the requests.
	f.Nodes[0].Pause()
	f.Nodes[1].Pause()
	paused.Resume()
	leaked := paused.WithToken(leakedToken)
	var requests sync.WaitGroup
	requests.Go(func() { assert.Error(t, leaked.TryCall(http.MethodDelete, "/v1/repos/team/base", nil, nil)) })
	var refusals sync.WaitGroup
	for _, path := range []string{"/v1/repos/team/base", "/team/base.git/info/refs?service=git-upload-pack"} {
		refusals.Go(func() {
			assert.Equal(t, http.StatusServiceUnavailable, paused.WithToken(f.AdminToken).Send(http.MethodGet, path, nil).StatusCode, path)
		})
	}
	assert.ErrorContains(t, leaked.TryCall(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: api.AccessWrite}, nil), "status 503")
	refusals.Wait()
	f.Nodes[0].Resume()
	f.Nodes[1].Resume()
	requests.Wait()
	testcluster.WaitUntil(t, func() error {
		return f.Nodes[0].WithToken(f.AdminToken).TryCall(http.MethodGet, "/v1/repos/team/base", nil, nil)
	})
}

func TestSecretRotation_recoveryOfSystemShardRevivesNoExpiredToken(t *testing.T) {
	t.Parallel()
	f := startRotationFixture(t, "1h")
	survivor, oldToken := f.Nodes[0], f.AdminToken
	// The survivor's disk and file are those of a node that was dead during a whole rotation.
	f.KillAll()
	f.runCommand("secret", "rotate", "--admin-token-only", "--overlap=1h")
	f.distributeFile(0)
	survivor.Start()
	admin := survivor.WithToken(f.runCommand("admin-token"))
	admin.ForceRecover(f.Nodes[1:]...)
	require.Equal(t, http.StatusUnauthorized, survivor.WithToken(oldToken).Send(http.MethodGet, "/v1/cluster", nil).StatusCode)
}

func TestSecretRotation_newClusterAcceptsOnlyTheNewestKeys(t *testing.T) {
	t.Parallel()
	f := startRotationFixture(t, "1h")
	f.KillAll()
	f.runCommand("secret", "rotate", "--overlap=1h")
	f.distributeFile(0, 1, 2)
	var addresses []string
	for _, node := range f.Nodes {
		node.RemoveData()
		node.Start()
		addresses = append(addresses, node.PeerAddress)
	}
	f.runCommand("init", "--shards=1", "--nodes="+strings.Join(addresses, ","))
	require.NoError(t, f.checkTokens(http.StatusUnauthorized, f.AdminToken))
}
