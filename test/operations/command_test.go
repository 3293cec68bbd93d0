package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/node/localcluster"
	"gitfleet/test/testcluster"
)

// clusterProcess is a running `gitfleet cluster` and the content of its cluster.json.
type clusterProcess struct {
	localcluster.Cluster
	command *exec.Cmd
	client  *testcluster.Client
	// example is the printed shell script.
	example string
}

func startClusterCommand(t *testing.T, directory string, port, nodeCount int) *clusterProcess {
	t.Helper()
	p := &clusterProcess{command: exec.Command(testcluster.GetExecutable(t), "cluster", "--data-dir", directory,
		fmt.Sprint("--port=", port), fmt.Sprint("--nodes=", nodeCount), "--shards=4", "--cpus=2")}
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	p.command.Env = append(os.Environ(), "GITFLEET_CHECKPOINT_BYTES=16MiB")
	p.command.Stdout, p.command.Stderr = output, output
	require.NoError(t, p.command.Start())
	t.Cleanup(func() { _ = p.stopProcess() })
	testcluster.WaitUntil(t, func() error {
		printed, err := os.ReadFile(output.Name())
		require.NoError(t, err)
		require.NotContains(t, string(printed), "gitfleet: ")
		if index := strings.Index(string(printed), "export "); index >= 0 {
			p.example = string(printed[index:])
			return nil
		}
		return fmt.Errorf("the output has no example: %s", printed)
	})
	manifest, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(manifest, &p.Cluster))
	p.client = testcluster.NewClient(t, p.Nodes[len(p.Nodes)-1].URL, p.AdminToken)
	return p
}

func (p *clusterProcess) stopProcess() error {
	if err := p.command.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return p.command.Wait()
}

// requireRefusal runs gitfleet and expects it to fail with a message that contains expected.
func requireRefusal(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, testcluster.GetExecutable(t), arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), expected)
}

func TestClusterCommand_writesManifestAndWorkingExample(t *testing.T) {
	t.Parallel()
	directory, port := t.TempDir(), testcluster.ReservePorts(t)
	p := startClusterCommand(t, directory, port, 3)
	requireRefusal(t, "in use by another gitfleet process", p.command.Args[1:]...)
	info, err := os.Stat(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	for index, node := range p.Nodes {
		require.Equal(t, fmt.Sprintf("http://127.0.0.1:%d", port+index), node.URL)
		require.Contains(t, node.Command, "--checkpoint-bytes=16MiB")
		group, err := syscall.Getpgid(node.PID)
		require.NoError(t, err)
		require.Equal(t, node.PID, group)
	}

	script := exec.Command("sh", "-ec", p.example+`grep -q hello "$EXAMPLE/fork/README"`)
	script.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "GIT_CONFIG_GLOBAL=/dev/null", "no_proxy=*")
	output, err := script.CombinedOutput()
	require.NoError(t, err, "%s", output)

	require.NoError(t, p.stopProcess())
	for _, node := range p.Nodes {
		require.ErrorIs(t, syscall.Kill(-node.PID, 0), syscall.ESRCH, "process group of node %s", node.ID)
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), p.AdminToken)
		require.Contains(t, string(log), node.URL+"/status/")
	}
}

// The peer ports depend on the node count, so each run also changes every node's address.
func TestClusterCommand_servesSameDataWithMoreNodes(t *testing.T) {
	t.Parallel()
	directory, port := t.TempDir(), testcluster.ReservePorts(t)
	p := startClusterCommand(t, directory, port, 1)
	data := createDataset(t, p.client)
	for _, run := range []struct{ nodeCount, expectedCount int }{{2, 2}, {5, 5}, {3, 5}} {
		require.NoError(t, p.stopProcess())
		p = startClusterCommand(t, directory, port, run.nodeCount)
		data.verifyClones(p.client)
		data.pushCommits(p.client)
		testcluster.WaitUntil(t, func() error {
			status := p.client.GetStatus()
			if len(status.Nodes) != run.expectedCount || status.UnderReplicatedShards > 0 || !status.Recovery.Balanced {
				return fmt.Errorf("cluster status is %+v", status)
			}
			return nil
		})
	}
}

func TestInitCommand_createsOneCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.KillAll()
	var addresses []string
	for _, node := range c.Nodes {
		node.RemoveData()
		node.Start()
		addresses = append(addresses, node.PeerAddress)
	}
	node := c.Nodes[0]
	testcluster.WaitUntil(t, func() error { return node.TryCall(http.MethodGet, "/healthz", nil, nil) })
	for _, path := range []string{"/readyz", "/v1/cluster"} {
		require.Equal(t, http.StatusServiceUnavailable, node.Send(http.MethodGet, path, nil).StatusCode, path)
	}

	arguments := []string{"init", "--shards=48", "--secret-file", c.SecretPath, "--nodes", strings.Join(addresses, ",")}
	requireRefusal(t, "are both named n0", append(arguments, "--nodes", addresses[0])...)
	output, err := exec.Command(testcluster.GetExecutable(t), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	token, err := exec.Command(testcluster.GetExecutable(t), "admin-token", "--secret-file", c.SecretPath).Output()
	require.NoError(t, err)
	node.WithToken(strings.TrimSpace(string(token))).CreateRepository("init/first")

	requireRefusal(t, "already initialized", arguments...)
	node.Call(http.MethodGet, "/v1/repos/init/first", nil, nil)
}

func TestNodeCommand_refusesUnsafeConfigurations(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	running, stopped := c.Nodes[1], c.Nodes[2]
	stopped.Stop()
	port, futureDirectory := testcluster.ReservePorts(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(futureDirectory, "format.json"), []byte(`{"version": 99}`), 0o600))
	otherPorts := []string{fmt.Sprint("--listen=127.0.0.1:", port), fmt.Sprint("--peer-listen=127.0.0.1:", port+1)}
	for expected, flag := range map[string]string{
		"in use by another gitfleet process": "--data-dir=" + running.DataDirectory,
		`belongs to node "n2"`:               "--data-dir=" + stopped.DataDirectory,
		"has format version 99":              "--data-dir=" + futureDirectory,
		"node name n1 is in use":             "--data-dir=" + t.TempDir(),
		"expected at least 32":               "--secret-file=/dev/null",
		"set --advertise":                    fmt.Sprint("--advertise=:", port+1),
		"at least 1MiB":                      "--cache-bytes=many",
	} {
		requireRefusal(t, expected, slices.Concat(running.Command[1:], otherPorts, []string{flag})...)
	}
	running.CreateRepository("node/still-serving")
}
