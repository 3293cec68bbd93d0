package upgrade

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// recordedPush is the POST that a proxy can resend.
type recordedPush struct {
	path   string
	header http.Header
	body   []byte
}

// recordPush runs `git push` through a proxy, which adds a forwarding header if isForwarded.
func recordPush(d *dataSet, workTree *testcluster.WorkTree, name, refspec string, isForwarded bool) recordedPush {
	target, err := url.Parse(d.node.URL)
	require.NoError(d.t, err)
	pushes := make(chan recordedPush, 1)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.SetURL(target); isForwarded {
			request.SetXForwarded()
		}
		if request.In.Method == http.MethodPost {
			body, err := io.ReadAll(request.In.Body)
			assert.NoError(d.t, err)
			request.Out.Body = io.NopCloser(bytes.NewReader(body))
			pushes <- recordedPush{request.In.URL.Path, request.Out.Header.Clone(), body}
		}
	}})
	defer proxy.Close()
	remote, err := url.Parse(d.node.GetRemote(name))
	require.NoError(d.t, err)
	remote.Host = proxy.Listener.Addr().String()
	workTree.RunGit("push", remote.String(), refspec)
	return <-pushes
}

// writeUndonePushes undoes pushes whose copies then arrive at each later step, through each node, after a dry run of their token.
func writeUndonePushes(d *dataSet, namespace string) {
	workTree := testcluster.NewWorkTree(d.t)
	base, pushed := workTree.CommitFile("base", nil), workTree.CommitFile("pushed", nil)
	for index, test := range []struct {
		ref                        string
		isForwarded, recreatesName bool
	}{{"refs/heads/main", false, false}, {"refs/heads/main", true, false}, {"refs/land/main", false, false}, {"refs/land/main", true, false}, {"refs/heads/main", true, true}} {
		name := d.node.CreateRepository(fmt.Sprint(namespace, "/undone-", index)).Name
		workTree.RunGit("push", d.node.GetRemote(name), base+":refs/heads/main")
		push := recordPush(d, workTree, name, pushed+":"+test.ref, test.isForwarded)
		undoingNode := d.node.Client
		if test.recreatesName {
			d.node.DeleteRepository(name)
			undoingNode = d.node.WithToken(d.node.CreateRepository(name).Token)
		}
		workTree.RunGit("push", "--force", undoingNode.GetRemote(name), base+":refs/heads/main")
		d.checks = append(d.checks, func(node *testcluster.Node) {
			workTree.RunGit("push", "--dry-run", node.GetRemote(name), "main")
			request, err := http.NewRequestWithContext(d.t.Context(), http.MethodPost, node.URL+push.path, bytes.NewReader(push.body))
			require.NoError(d.t, err)
			request.Header = push.header
			response, err := new(http.Transport).RoundTrip(request)
			require.NoError(d.t, err)
			defer response.Body.Close()
			report, err := io.ReadAll(response.Body)
			require.NoError(d.t, err)
			require.Contains(d.t, string(report), "an earlier copy may have been applied", "%s through %s", name, node.ID)
			require.Contains(d.t, workTree.RunGit("ls-remote", node.GetRemote(name), "main"), base, "%s through %s", name, node.ID)
		})
	}
}

func TestScenarios_copyOfAnUndonePushIsNeverApplied(t *testing.T) {
	t.Parallel()
	runScenarios(t, writeUndonePushes)
}

// writeRepeatedPushes pushes through each node, with a credential helper, to a reused name and to a branch that was deleted.
func writeRepeatedPushes(d *dataSet, namespace string) {
	for _, node := range d.cluster.Nodes {
		for _, isForwarded := range []bool{false, true} {
			name, workTree := fmt.Sprint(namespace, "/repeated-", node.Index, "-", isForwarded), testcluster.NewWorkTree(d.t)
			remote, err := url.Parse(node.GetRemote(name))
			require.NoError(d.t, err)
			token, _ := remote.User.Password()
			remote.User = nil
			workTree.RunGit("config", "credential.helper", "!echo username=git; echo password="+token+"; :")
			if isForwarded {
				workTree.RunGit("config", "http.extraHeader", "X-Forwarded-For: 192.0.2.1")
			}
			workTree.CommitFile("a", nil)
			node.CreateRepository(name)
			workTree.RunGit("push", remote.String(), "main")
			node.DeleteRepository(name)
			node.CreateRepository(name)
			for _, refspec := range []string{"main", "main:lock", ":lock", "main:lock"} {
				workTree.RunGit("push", remote.String(), refspec)
			}
		}
	}
}

func TestScenarios_repeatedPushIsAppliedThroughEachNode(t *testing.T) {
	t.Parallel()
	runScenarios(t, writeRepeatedPushes)
}
