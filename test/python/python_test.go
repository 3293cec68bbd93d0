// Package python checks the Python client in clients/python, with the tools that .ci/install-python installs.
package python

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

const projectDirectory = "clients/python"

func TestMain(m *testing.M) { testcluster.RunTests(m) }

// newPythonCommand returns a command that runs in a copy of projectDirectory. The copy receives the tools' caches,
// and making it tells the cache of go test which files the result depends on.
func newPythonCommand(t *testing.T, arguments ...string) *exec.Cmd {
	program, err := filepath.Abs(prerequisite.RequireProgram(t, "../../bin/python/bin/python"))
	require.NoError(t, err)
	rootDirectory := t.TempDir()
	for _, directory := range []string{"api", "examples/batch", projectDirectory} {
		require.NoError(t, os.CopyFS(filepath.Join(rootDirectory, directory), os.DirFS("../../"+directory)))
	}
	// A reader that has missed an event waits forever.
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = filepath.Join(rootDirectory, projectDirectory)
	command.Env = append(os.Environ(), "no_proxy=*")
	return command
}

func runPython(t *testing.T, arguments ...string) {
	output, err := newPythonCommand(t, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestGeneratedCodeIsCurrent(t *testing.T) {
	t.Parallel()
	runPython(t, "generate.py", "--check")
}

func TestLintAndTypes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	runPython(t, "-m", "ruff", "check", ".", "../../examples/batch")
	runPython(t, "-m", "ruff", "format", "--check", ".", "../../examples/batch")
	runPython(t, "-m", "mypy")
}

func TestInstalledWheel(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	wheelDirectory, installDirectory := t.TempDir(), t.TempDir()
	runPython(t, "-m", "build", "--no-isolation", "--outdir", wheelDirectory)
	wheels, err := filepath.Glob(filepath.Join(wheelDirectory, "*.whl"))
	require.NoError(t, err)
	require.Len(t, wheels, 1)
	runPython(t, "-m", "pip", "install", "--no-index", "--no-deps", "--target", installDirectory, wheels[0])
	require.FileExists(t, filepath.Join(installDirectory, "gitfleet", "py.typed"))

	cluster := testcluster.Start(t, testcluster.Options{NodeFlags: []string{"--restore-window=1h"}})
	var nodes []string
	for _, node := range cluster.Nodes {
		nodes = append(nodes, node.ID+"="+node.URL)
	}
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	actions := make(chan func())
	command := newPythonCommand(t, "-m", "pytest", "--quiet", "--exitfirst", "--tb=short")
	command.Env = append(command.Env,
		"PYTHONPATH="+installDirectory,
		"TEST_NODES="+strings.Join(nodes, " "),
		"TEST_ADMIN_TOKEN="+cluster.AdminToken,
		"TEST_LOSSY_URL="+startLossyProxy(t, cluster.Nodes[0].URL),
		"TEST_UNTRUSTED_URL="+untrusted.URL,
		"TEST_CONTROL_URL="+startFaultServer(t, cluster, actions))
	var output []byte
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		output, err = command.CombinedOutput()
	}()
	for {
		select {
		case action := <-actions:
			action()
		case <-exited:
			t.Logf("%s", output)
			require.NoError(t, err)
			return
		}
	}
}

// startLossyProxy returns the URL of a proxy that closes each connection once the node at targetURL has responded.
func startLossyProxy(t *testing.T, targetURL string) string {
	target, err := url.Parse(targetURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		proxy.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// startFaultServer returns the URL at which the Python tests fail and repair nodes. The methods of a cluster
// must run on the test's goroutine, so the server sends each action to it, and responds when that has finished.
func startFaultServer(t *testing.T, cluster *testcluster.Cluster, actions chan<- func()) string {
	routes := http.NewServeMux()
	addRoute := func(pattern string, action func(*testcluster.Node)) {
		routes.HandleFunc(pattern, func(_ http.ResponseWriter, request *http.Request) {
			finished := make(chan struct{})
			select {
			case actions <- func() { defer close(finished); action(cluster.GetNode(request.PathValue("node"))) }:
				<-finished
			case <-t.Context().Done():
			}
		})
	}
	addRoute("POST /kill/{node}", (*testcluster.Node).Kill)
	addRoute("POST /start/{node}", func(node *testcluster.Node) {
		node.Start()
		node.WaitUntilReady()
		cluster.WaitUntilHealthy()
	})
	addRoute("POST /pause/{node}", (*testcluster.Node).Pause)
	addRoute("POST /resume/{node}", func(node *testcluster.Node) {
		node.Resume()
		node.WaitUntilReady()
		cluster.WaitUntilHealthy()
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}
