package test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// startKeepaliveCounter returns a proxy for remote that counts the chunked responses whose first bytes end in a keepalive.
func startKeepaliveCounter(t *testing.T, remote string, count *atomic.Int64) (proxyRemote string) {
	target, err := url.Parse(remote)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.ContentLength >= 0 {
			return nil
		}
		body := bufio.NewReader(response.Body)
		for size := 1; ; size++ {
			start, err := body.Peek(size)
			if err != nil {
				return err
			}
			if bytes.HasSuffix(start, []byte(pktline.KeepalivePacket)) {
				break
			}
		}
		count.Add(1)
		response.Body = struct {
			io.Reader
			io.Closer
		}{body, response.Body}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	target.Host = server.Listener.Addr().String()
	return target.String()
}

// TestClients_acceptKeepalivesDuringPlanning holds every plan until each clone has received a keepalive.
func TestClients_acceptKeepalivesDuringPlanning(t *testing.T) {
	t.Parallel()
	installation, holdPath := findClientInstallation(t), filepath.Join(t.TempDir(), string(failpoint.Planning))
	node := testcluster.Start(t, testcluster.Options{ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}}).Nodes[0]
	source := gittest.NewRepository(t, object.SHA1)
	source.AddCommits(5, 100, 400)
	node.CreateRepository("slow/v0")
	source.RunGit("push", "--mirror", node.GetRemote("slow/v0"))
	node.CreateRepository("slow/v2")
	source.RunGit("push", "--mirror", node.GetRemote("slow/v2"))

	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	var keepaliveCount, cloneCount atomic.Int64
	var clones sync.WaitGroup
	defer clones.Wait()
	defer os.Remove(holdPath)
	for name, operations := range map[string][]string{"slow/v0": {"clone", "shallow-clone"}, "slow/v2": {"shallow-clone"}} {
		remote := startKeepaliveCounter(t, node.GetRemote(name), &keepaliveCount)
		for _, operation := range operations {
			for _, clientName := range clientNames {
				cloneCount.Add(1)
				clones.Go(func() {
					t.Run(name+"/"+operation+"/"+clientName, func(t *testing.T) {
						client := gitClient{testcluster.NewEmptyDirectory(t), clientName, installation}
						client.runOperation(t, operation, remote, "GIT_CONFIG_PARAMETERS='protocol.version="+strings.TrimPrefix(name, "slow/v")+"'")
						client.RunGit("fsck", "--full", "HEAD")
					})
				})
			}
		}
	}
	testcluster.WaitUntil(t, func() error {
		if count := keepaliveCount.Load(); count < cloneCount.Load() {
			return fmt.Errorf("%d of %d clones have received a keepalive", count, cloneCount.Load())
		}
		return nil
	})
}
