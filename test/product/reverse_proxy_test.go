package product

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// proxyClient uses one repository through a proxy that terminates TLS. It repeats no request.
type proxyClient struct {
	*testcluster.WorkTree
	baseURL, certificatePath, token, name string
	roundCount                            atomic.Int64
}

func (c *proxyClient) runCurl(method, path string, arguments ...string) ([]byte, error) {
	arguments = append(arguments, "--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--cacert", c.certificatePath,
		"--oauth2-bearer", c.token, "--request", method, c.baseURL+path)
	output, err := exec.Command("curl", arguments...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w: %s", method, path, err, output)
	}
	return output, nil
}

// runRound pushes a commit, and fetches it from a new fork.
func (c *proxyClient) runRound(t *testing.T) error {
	remotes := testcluster.NewClient(t, c.baseURL, c.token)
	commit, commitErr := c.TryCommitFile("counter", fmt.Append(nil, c.roundCount.Load()))
	_, pushErr := c.TryGit("push", remotes.GetRemote(c.name), "main")
	_, forkErr := c.runCurl("POST", "/v1/repos/"+c.name+"/forks", "--data", `{"name": "`+c.name+`-fork"}`)
	_, fetchErr := c.TryGit("fetch", remotes.GetRemote(c.name+"-fork"), "main")
	fetched, _ := c.TryGit("rev-parse", "FETCH_HEAD")
	_, deleteErr := c.runCurl("DELETE", "/v1/repos/"+c.name+"-fork")
	c.roundCount.Add(1)
	if fetchErr == nil && fetched != commit {
		fetchErr = fmt.Errorf("the fork of %s is at %s: expected %s", c.name, fetched, commit)
	}
	return errors.Join(commitErr, pushErr, forkErr, fetchErr, deleteErr)
}

func (c *proxyClient) waitForRound(t *testing.T) {
	initialCount := c.roundCount.Load()
	testcluster.WaitUntil(t, func() error {
		if c.roundCount.Load() == initialCount {
			return fmt.Errorf("the client of %s has finished no round", c.name)
		}
		return nil
	})
}

// createRepository checks what a proxy's defaults get wrong: forwarding headers, the size of a body,
// and the redirect of a push.
func (c *proxyClient) createRepository(t *testing.T) {
	c.RunGit("config", "http.sslCAInfo", c.certificatePath)
	created, err := c.runCurl("POST", "/v1/repos", "--data", `{"name": "`+c.name+`"}`,
		"--header", "X-Forwarded-Host: other.test", "--header", "X-Forwarded-Prefix: /other", "--header", "X-Forwarded-Proto: http")
	require.NoError(t, err)
	repository := decodeJSON[api.Repository](t, created)
	require.Equal(t, c.baseURL+"/"+c.name+".git", repository.Remote)
	c.CommitFile("large", testcluster.GenerateBytes(1, 3<<20))
	c.RunGit("push", repository.GetAuthenticatedRemote(), "main", "main:topic")
	c.RunGit("push", repository.GetAuthenticatedRemote(), ":topic")
	require.Contains(t, c.TraceGit("push", repository.GetAuthenticatedRemote(), "main:topic"), "Send header: POST /"+c.name+".git/~")
}

func TestShippedProxies_hideRollingRestart(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: []string{"--shutdown-delay=2s"}}) // The default of a node.
	_, pemPath := writeTestCertificate(t)
	proxies := map[string]*testcluster.ShippedProxy{}
	var clients []*proxyClient
	var running sync.WaitGroup
	ctx, stopClients := context.WithCancel(t.Context())
	defer running.Wait()
	defer stopClients()
	for _, program := range []string{"haproxy", "nginx"} {
		proxies[program] = testcluster.StartShippedProxy(t, program, pemPath, getAddress(f.Nodes[0]), getAddress(f.Nodes[1]), getAddress(f.Nodes[2]))
		client := &proxyClient{
			WorkTree: testcluster.NewWorkTree(t), baseURL: "https://" + proxies[program].Address, certificatePath: pemPath, token: f.AdminToken, name: "team/" + program,
		}
		client.createRepository(t)
		clients = append(clients, client)
		running.Go(func() {
			for ctx.Err() == nil {
				if err := client.runRound(t); err != nil {
					t.Errorf("through %s: %v", program, err)
				}
			}
			t.Logf("%d rounds through %s", client.roundCount.Load(), program)
		})
	}
	for _, node := range f.Nodes {
		f.WaitUntilHealthy()
		proxies["nginx"].ReloadNginx(t, getAddress(node))
		node.Restart()
		for _, client := range clients {
			client.waitForRound(t)
		}
	}
}

// The end of a connection delimits these responses between the gateway and the proxy.
func TestHTTP10Proxy_passesOnDeathOfGateway(t *testing.T) {
	holdPath := filepath.Join(t.TempDir(), string(failpoint.Published))
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	node, workTree := f.Nodes[0], testcluster.NewWorkTree(t)
	proxyURL := "http://" + testcluster.StartNginx(t, getAddress(node), "proxy_max_temp_file_size 0;")
	remote := testcluster.NewClient(t, proxyURL, f.AdminToken).GetRemote(node.CreateRepository("team/app").Name)
	// The archive exceeds every buffer between the gateway and the client.
	workTree.CommitFile("data", testcluster.GenerateBytes(1, 1<<20))
	arguments, blob := []string{"update-index", "--add"}, workTree.RunGit("rev-parse", "HEAD:data")
	for index := range 128 {
		arguments = append(arguments, "--cacheinfo", fmt.Sprintf("100644,%s,copy%d", blob, index))
	}
	workTree.RunGit(arguments...)
	workTree.RunGit("commit", "--message=Add copies")
	workTree.RunGit("push", remote, "main")

	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	workTree.CommitFile("large", testcluster.GenerateBytes(2, 2*model.MaxRowPackBytes))
	tracePath, pushErrors := filepath.Join(t.TempDir(), "trace"), make(chan error, 1)
	workTree.Environment = []string{"GIT_TRACE_CURL=" + tracePath}
	go func() {
		_, err := workTree.TryGit("push", remote, "main")
		pushErrors <- err
	}()
	testcluster.WaitUntil(t, func() error {
		trace, _ := os.ReadFile(tracePath) // Git may not have created it yet.
		if !strings.Contains(string(trace), "Recv data: 5..0005") {
			return errors.New("git has received no keepalive")
		}
		return nil
	})
	archive, err := http.Get(strings.Replace(remote, "/team/app.git", "/v1/repos/team/app/archive?ref="+workTree.RunGit("rev-parse", "HEAD~"), 1))
	require.NoError(t, err)
	defer archive.Body.Close()
	require.Equal(t, http.StatusOK, archive.StatusCode)

	node.Kill()
	_, err = io.Copy(io.Discard, archive.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.ErrorContains(t, <-pushErrors, "RPC failed")
}
