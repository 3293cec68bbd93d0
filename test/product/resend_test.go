package product

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/lossyproxy"
	"gitfleet/test/testcluster"
)

func getAddress(node *testcluster.Node) string { return strings.TrimPrefix(node.URL, "http://") }

func startLossyProxy(t *testing.T, target string) *lossyproxy.Proxy {
	proxy, err := lossyproxy.Start(target)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	return proxy
}

// lossyPath starts proxies for the address target, and returns the address of the first.
type lossyPath func(t *testing.T, target string) (address string, lossy *lossyproxy.Proxy)

func newHAProxyPath(directives string) lossyPath {
	return func(t *testing.T, target string) (string, *lossyproxy.Proxy) {
		lossy := startLossyProxy(t, target)
		return testcluster.StartHAProxy(t, lossy.Address, directives), lossy
	}
}

var lossyPaths = map[string]lossyPath{
	"tcp": func(t *testing.T, target string) (string, *lossyproxy.Proxy) {
		lossy := startLossyProxy(t, target)
		return lossy.Address, lossy
	},
	"haproxy":          newHAProxyPath(""),
	"retrying-haproxy": newHAProxyPath("option forwardfor\nretry-on empty-response"),
	"nginx": func(t *testing.T, target string) (string, *lossyproxy.Proxy) {
		lossy := startLossyProxy(t, testcluster.StartNginx(t, target, "proxy_set_header X-Forwarded-For $remote_addr;"))
		return lossy.Address, lossy
	},
}

// requireUnknownOutcome pushes refspec, and calls onLoss before git notices that the response is lost.
func requireUnknownOutcome(t *testing.T, workTree *testcluster.WorkTree, lossy *lossyproxy.Proxy, remote, refspec string, onLoss func()) {
	t.Helper()
	var wasLost atomic.Bool
	lossy.LoseNextReport(func() {
		onLoss()
		wasLost.Store(true)
	})
	_, err := workTree.TryGit("push", remote, refspec)
	require.True(t, wasLost.Load(), "%v", err)
	require.Error(t, err)
	require.NotRegexp(t, `rejected\]|HTTP (429|503)|not applied`, err.Error())
}

func TestPush_withLostResponseIsAppliedOnceAndNeverReportedAsRejected(t *testing.T) {
	node := startFixture(t).Nodes[0]
	for pathName, startPath := range lossyPaths {
		address, lossy := startPath(t, getAddress(node))
		direct := node.GetRemote(node.CreateRepository("team/" + pathName).Name)
		remote := strings.Replace(direct, getAddress(node), address, 1)
		workTree := testcluster.NewWorkTree(t)
		a, b, c := workTree.CommitFile("a", nil), workTree.CommitFile("b", nil), workTree.CommitFile("c", nil)
		rows, file := workTree.CommitFile("rows", testcluster.GenerateBytes(1, 600<<10)), workTree.CommitFile("file", testcluster.GenerateBytes(2, 2<<20))
		workTree.RunGit("config", "http.postBuffer", "8m") // Git does not resend a push that exceeds it.
		// The branch goes from old to pushed, and another client then moves it to final.
		for name, values := range map[string]struct{ old, pushed, final string }{
			"kept": {a, b, b}, "advanced": {a, b, c}, "rewound": {a, b, a}, "deleted": {"", b, ""}, "recreated": {a, "", a},
			"rewound-rows": {a, rows, a}, "rewound-file": {a, file, a},
		} {
			t.Run(pathName+"/"+name, func(t *testing.T) {
				destination := ":refs/heads/" + name
				workTree.RunGit("push", direct, values.old+destination)
				requireUnknownOutcome(t, workTree, lossy, remote, values.pushed+destination, func() {
					_, err := workTree.TryGit("push", "--force", direct, values.final+destination)
					assert.NoError(t, err)
					_, err = workTree.TryGit("push", direct, a+":refs/tags/after-"+name)
					assert.NoError(t, err)
				})
				tip, _, _ := strings.Cut(workTree.RunGit("ls-remote", direct, name), "\t")
				require.Equal(t, values.final, tip)

				// A new command repeats the update.
				workTree.RunGit("push", "--force", remote, values.pushed+destination)
				tip, _, _ = strings.Cut(workTree.RunGit("ls-remote", direct, name), "\t")
				require.Equal(t, values.pushed, tip)
			})
		}
		t.Run(pathName+"/races", func(t *testing.T) {
			require.ErrorContains(t, pushAfterRival(t, workTree, remote, b+":refs/heads/raced", direct, a+":refs/heads/raced"), "raced (fetch first)")
			require.Error(t, pushAfterRival(t, workTree, remote, a+":refs/locks/x", direct, a+":refs/locks/x"), "two clients hold the lock")
			formatRelease := func(commit string) string {
				return "--atomic " + a + ":refs/tags/same " + commit + ":refs/heads/release"
			}
			require.ErrorContains(t, pushAfterRival(t, workTree, remote, formatRelease(b), direct, formatRelease(c)), "release (fetch first)")
		})
	}
}

// These pushes have no stamp, because no repetition was possible when they began.
func TestPush_beforeFirstRewindIsAppliedOnceWhateverItsTokenDoesMeanwhile(t *testing.T) {
	node := startFixture(t).Nodes[0]
	workTree := testcluster.NewWorkTree(t)
	a, b := workTree.CommitFile("a", nil), workTree.CommitFile("b", nil)
	for pathName, startPath := range lossyPaths {
		address, lossy := startPath(t, getAddress(node))
		for name, refspec := range map[string]string{"update": b + ":main", "deletion": ":topic", "landing": b + ":refs/land/main"} {
			t.Run(pathName+"/"+name, func(t *testing.T) {
				direct := node.GetRemote(node.CreateRepository(pathName + "/" + name).Name)
				remote := strings.Replace(direct, getAddress(node), address, 1)
				reset := []string{"push", "--force", direct, a + ":refs/heads/main", a + ":refs/heads/topic"}
				workTree.RunGit(reset...)
				require.ErrorContains(t, pushAfterRival(t, workTree, remote, b+":refs/tags/raced", direct, a+":refs/tags/raced"), "fetch first")
				expected := workTree.RunGit("ls-remote", direct)
				requireUnknownOutcome(t, workTree, lossy, remote, refspec, func() {
					for range 2 { // The second command gets an advertisement and sends nothing.
						_, err := workTree.TryGit(reset...)
						assert.NoError(t, err)
					}
				})
				require.Equal(t, expected, workTree.RunGit("ls-remote", direct))
			})
		}
	}
}

// Git resends a large push too if http.postBuffer holds it. The gateway checks the quota before it asks the owner.
func TestPush_copyBeyondTheQuotaIsNotReportedAsRejected(t *testing.T) {
	node := startFixture(t).Nodes[0]
	workTree := testcluster.NewWorkTree(t)
	workTree.RunGit("config", "http.postBuffer", "10M")
	commit := workTree.CommitFile("data", testcluster.GenerateBytes(1, 1200<<10))
	for pathName, startPath := range lossyPaths {
		t.Run(pathName, func(t *testing.T) {
			address, lossy := startPath(t, getAddress(node))
			name := node.CreateRepository("quota/" + pathName).Name
			node.Call(http.MethodPatch, "/v1/repos/"+name, map[string]int{"max_bytes": 2 << 20}, nil)
			direct := node.GetRemote(name)
			requireUnknownOutcome(t, workTree, lossy, strings.Replace(direct, getAddress(node), address, 1), "HEAD:refs/heads/main", func() {})
			require.Contains(t, workTree.RunGit("ls-remote", direct), commit)
		})
	}
}

// pushAfterRival pushes refspec while a hook pushes rivalRefspec between the advertisement and the POST.
func pushAfterRival(t *testing.T, workTree *testcluster.WorkTree, remote, refspec, rivalRemote, rivalRefspec string) error {
	hooks := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(hooks, "pre-push"), fmt.Appendf(nil, "#!/bin/sh\ngit push -q --no-verify %s %s\n", rivalRemote, rivalRefspec), 0o700))
	_, err := workTree.TryGit(append([]string{"-c", "core.hooksPath=" + hooks, "push", remote}, strings.Fields(refspec)...)...)
	return err
}

func TestPush_copyIsRecognizedByNextOwner(t *testing.T) {
	f := startFixture(t)
	f.Nodes[0].CreateRepository("team/app")
	owner := f.GetOwner("team/app")
	gateway := f.Nodes[(owner.Index+1)%len(f.Nodes)]
	address, lossy := lossyPaths["nginx"](t, getAddress(gateway))
	direct, workTree := gateway.GetRemote("team/app"), testcluster.NewWorkTree(t)
	workTree.CommitFile("a", nil)
	requireUnknownOutcome(t, workTree, lossy, strings.Replace(direct, getAddress(gateway), address, 1), "main:topic", func() {
		workTree.RunGit("push", direct, ":topic")
		owner.Kill()
	})
	require.Empty(t, workTree.RunGit("ls-remote", direct))
}

func TestLanding_resentAfterARewindIsNotAppliedAgain(t *testing.T) {
	node := startFixture(t).Nodes[0]
	created := node.CreateRepository("team/app")
	address, lossy := lossyPaths["nginx"](t, getAddress(node))
	direct, remote := node.GetRemote(created.Name), fmt.Sprintf("http://git:%s@%s/team/app.git", created.Token, address)
	workTree := testcluster.NewWorkTree(t)
	base, sibling := workTree.CommitFile("base", nil), workTree.CommitFile("sibling", nil)
	workTree.RunGit("reset", "--hard", base)
	workTree.CommitFile("landed", nil)
	for branch, values := range map[string]struct{ old, final string }{
		"fast-forward": {base, base}, "replayed": {sibling, sibling}, "further": {sibling, base}, "created": {"", ""},
	} {
		t.Run(branch, func(t *testing.T) {
			destination, refspec := ":refs/heads/"+branch, "HEAD:refs/land/"+branch
			workTree.RunGit("push", direct, values.old+destination)
			requireUnknownOutcome(t, workTree, lossy, remote, refspec, func() {
				_, err := workTree.TryGit("push", "--force", direct, values.final+destination)
				assert.NoError(t, err)
			})
			tip, _, _ := strings.Cut(workTree.RunGit("ls-remote", direct, branch), "\t")
			require.Equal(t, values.final, tip)

			// A new command lands again, and without a rewind its copy reports success.
			lossy.LoseNextReport(func() {})
			workTree.RunGit("push", remote, refspec)
			tip, _, _ = strings.Cut(workTree.RunGit("ls-remote", direct, branch), "\t")
			require.NotEqual(t, values.final, tip)
		})
	}
}

func TestPush_faultyGatewayDoesNotRefuseAppliedPush(t *testing.T) {
	t.Parallel()
	probePath := filepath.Join(t.TempDir(), string(failpoint.DiskProbe))
	cluster := testcluster.Start(t, testcluster.Options{ConfigureNode: func(node *testcluster.Node) {
		if node.Index == 0 {
			node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(probePath))
		}
	}})
	gateway := cluster.Nodes[0]
	direct, workTree := gateway.GetRemote(gateway.CreateRepository("team/app").Name), testcluster.NewWorkTree(t)
	workTree.CommitFile("a", nil)

	var appliedCount atomic.Int32
	var pushes sync.WaitGroup
	defer pushes.Wait()
	becameFaulty := make(chan struct{})
	defer close(becameFaulty)
	for name, startPath := range lossyPaths {
		pushes.Go(func() {
			t.Run(name, func(t *testing.T) {
				address, lossy := startPath(t, getAddress(gateway))
				requireUnknownOutcome(t, workTree, lossy, strings.Replace(direct, getAddress(gateway), address, 1), "main:"+name, func() {
					appliedCount.Add(1)
					<-becameFaulty
				})
			})
		})
	}
	testcluster.WaitUntil(t, func() error {
		if count := int(appliedCount.Load()); count < len(lossyPaths) {
			return fmt.Errorf("%d of %d pushes are applied", count, len(lossyPaths))
		}
		return nil
	})
	require.NoError(t, os.WriteFile(probePath, nil, 0o600))
	testcluster.WaitUntil(t, func() error {
		response, err := gateway.TrySend(http.MethodGet, "/v1/repos/team/app", nil, nil)
		if err == nil && response.StatusCode != http.StatusServiceUnavailable {
			return errors.New("the gateway still serves requests")
		}
		return err
	})
}

func TestCreateCommit_replayAfterDeletionReturnsFirstResult(t *testing.T) {
	f := startFixture(t)
	f.Nodes[0].CreateRepository("team/app")
	ctx := client.WithIdempotencyKey(t.Context(), "key")
	input := api.CommitRequest{Message: "m", Author: api.Signature{Name: "a", Email: "a@example.com"}, Changes: []api.FileChange{{Path: "a", ContentBase64: []byte("a")}}}
	first, err := f.admin.CreateCommit(ctx, "team/app", input)
	require.NoError(t, err)
	f.Nodes[0].DeleteRepository("team/app")
	replayed, err := f.admin.CreateCommit(ctx, "team/app", input)
	require.NoError(t, err)
	require.Equal(t, first, replayed)
}

func TestPush_copyIsNotAppliedAfterAnIdleCommandOrARecreation(t *testing.T) {
	node := startFixture(t).Nodes[0]
	workTree := testcluster.NewWorkTree(t)
	workTree.CommitFile("a", nil)
	for pathName, startPath := range lossyPaths {
		t.Run(pathName, func(t *testing.T) {
			address, lossy := startPath(t, getAddress(node))
			name := node.CreateRepository("idle/" + pathName).Name
			direct := node.GetRemote(name)
			remote := strings.Replace(direct, getAddress(node), address, 1)
			requireUnknownOutcome(t, workTree, lossy, remote, "HEAD:refs/heads/main", func() {
				node.DeleteRepository(name)
				node.CreateRepository(name)
			})
			require.Empty(t, workTree.RunGit("ls-remote", direct))

			workTree.RunGit("push", remote, "HEAD:refs/heads/topic")
			workTree.RunGit("push", remote, ":topic")
			requireUnknownOutcome(t, workTree, lossy, remote, "HEAD:refs/heads/topic", func() {
				workTree.RunGit("push", remote, ":topic")
				workTree.RunGit("push", "--dry-run", remote, "HEAD:refs/heads/topic")
			})
			require.Empty(t, workTree.RunGit("ls-remote", direct))
		})
	}
}
