// Package localcluster runs node processes on loopback, for `gitfleet cluster` and for tests.
//
// A cluster's directory holds the secret, cluster.json, and for each node its data directory
// (n0) and its log (n0.log).
package localcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/node"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/worker/cgroup"
)

const (
	maxSeedCount = 5
	// minNodeCPUCount lets a node run one goroutine while another is in a system call.
	minNodeCPUCount = 2
	// stopTimeout is how long Close waits after SIGTERM before it sends SIGKILL.
	stopTimeout = 8 * time.Second
)

// Ports are the loopback ports of one node.
type Ports struct{ HTTP, Peer int }

// Config describes a Cluster.
type Config struct {
	// Executable is the absolute path of the gitfleet binary.
	Executable string
	Directory  string
	// Ports has one element for each initial node.
	Ports []Ports
	// ShardCount applies only if the nodes are empty.
	ShardCount int
	// NodeFlags are appended to every node's command, so they override the generated flags.
	NodeFlags []string
}

// Cluster is a set of node processes. Its JSON form is cluster.json.
type Cluster struct {
	Version    int     `json:"version"`
	AdminToken string  `json:"admin_token"`
	Nodes      []*Node `json:"nodes"`
	// CgroupError is the reason why the nodes default to --cgroup=off, or nil.
	CgroupError error `json:"-"`

	config      Config
	keys        keyring.Keyring
	lock        io.Closer
	cgroups     *cgroup.Hierarchy
	memoryBytes int64
}

// Open locks config.Directory, creates its secret if necessary and defines the initial nodes
// without starting them.
func Open(config Config) (_ *Cluster, err error) {
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	c := &Cluster{Version: manifestVersion, config: config}
	if c.lock, err = node.LockDirectory(config.Directory); err != nil {
		return nil, err
	}
	if err := errors.Join(os.RemoveAll(c.GetManifestPath()), markDirectory(config.Directory), c.loadSecret()); err != nil {
		c.lock.Close()
		return nil, err
	}
	c.AdminToken = auth.DeriveAdminToken(c.keys.GetNewestKey(api.KeyKindAdminToken).Secret)
	c.cgroups, c.CgroupError = cgroup.Open()
	if c.memoryBytes, err = cgroup.ReadMemoryLimit(); err != nil {
		c.lock.Close()
		return nil, err
	}
	for _, ports := range config.Ports {
		c.DefineNode(ports)
	}
	return c, nil
}

// CountNodes returns the number of nodes that an earlier run on directory had.
func CountNodes(directory string) int {
	entries, _ := os.ReadDir(directory) // A missing directory has no nodes.
	count := 0
	for _, entry := range entries {
		var index int
		if _, err := fmt.Sscanf(entry.Name(), "n%d\n", &index); err == nil && entry.IsDir() {
			count = max(count, index+1)
		}
	}
	return count
}

func (c *Cluster) loadSecret() (err error) {
	c.keys, err = keyring.ReadFile(c.GetSecretPath())
	if errors.Is(err, fs.ErrNotExist) {
		secret := []byte(rand.Text() + rand.Text())
		c.keys = keyring.New(secret)
		return durable.WriteFile(c.GetSecretPath(), secret)
	}
	return err
}

// GetSecretPath returns the path of the cluster secret.
func (c *Cluster) GetSecretPath() string { return filepath.Join(c.config.Directory, "secret") }

// DefineNode appends a node that has not been started. The initial nodes divide the machine's
// memory, and its CPUs because idle threads of oversubscribed Go schedulers spin in search of work.
func (c *Cluster) DefineNode(ports Ports) *Node {
	var seeds []string
	for _, seed := range c.config.Ports[:min(len(c.config.Ports), maxSeedCount)] {
		seeds = append(seeds, formatAddress(seed.Peer))
	}
	id := fmt.Sprintf("n%d", len(c.Nodes))
	dataDirectory := filepath.Join(c.config.Directory, id)
	cpuCount := max((runtime.GOMAXPROCS(0)+len(c.config.Ports)-1)/len(c.config.Ports), minNodeCPUCount)
	defined := &Node{
		ID: id, URL: "http://" + formatAddress(ports.HTTP), PeerAddress: formatAddress(ports.Peer),
		DataDirectory: dataDirectory, LogPath: dataDirectory + ".log",
		Command: []string{
			c.config.Executable, "node", "--name=" + id, "--data-dir=" + dataDirectory,
			"--listen=" + formatAddress(ports.HTTP), "--peer-listen=" + formatAddress(ports.Peer),
			"--seeds=" + strings.Join(seeds, ","), "--secret-file=" + c.GetSecretPath(), fmt.Sprintf("--cpus=%d", cpuCount),
		},
	}
	// A variable, unlike a flag, does not stop a node of an earlier release.
	defined.variables = []string{fmt.Sprintf("GITFLEET_MEMORY_BYTES=%d", c.memoryBytes/int64(len(c.config.Ports)))}
	if c.CgroupError != nil {
		defined.Command = append(defined.Command, "--cgroup=off")
	}
	if slices.ContainsFunc(c.config.NodeFlags, func(flag string) bool { return strings.HasPrefix(flag, "--tls-certificate") }) {
		defined.URL = "https://" + formatAddress(ports.HTTP)
	}
	defined.Command = append(defined.Command, c.config.NodeFlags...)
	c.Nodes = append(c.Nodes, defined)
	return defined
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Start starts every node, initializes the cluster if all of them are empty, and returns once
// it accepts writes. It fails early if a node exits.
func (c *Cluster) Start(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var addresses []string
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
		addresses = append(addresses, n.PeerAddress)
		go func(started *process) {
			select {
			case <-started.exited:
				cancel(fmt.Errorf("node %s exited (%w); its log ends with:\n%s", n.ID, started.err, n.ReadLogTail()))
			case <-ctx.Done():
			}
		}(n.process)
	}
	client, err := placement.NewClient(c.keys.GetNewestKey(api.KeyKindSecret).Secret, addresses)
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err = client.Initialize(ctx, c.config.ShardCount); err == nil || errors.Is(err, placement.ErrInitialized) {
		err = client.WaitUntilServing(ctx)
	}
	return errors.Join(err, context.Cause(ctx))
}

// Close stops the running nodes, also paused ones, and unlocks the directory.
func (c *Cluster) Close() error {
	c.SendSignal(syscall.SIGTERM)
	c.SendSignal(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { c.SendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	for _, n := range c.Nodes {
		_ = n.WaitForExit() // A node that failed has logged why.
	}
	if c.CgroupError == nil {
		c.cgroups.RemoveStaleGroups()
	}
	return c.lock.Close()
}

// SendSignal signals every running node.
func (c *Cluster) SendSignal(signal syscall.Signal) {
	for _, n := range c.Nodes {
		n.SendSignal(signal)
	}
}
