package storm

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/versiongate"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/node/localcluster"
	"gitfleet/internal/support/wait"
	"gitfleet/test/testcluster"
)

const (
	dataShardCount = 1
	// A seed alternately runs for runDuration and is stopped for stopDuration.
	runDuration  = 10 * time.Millisecond
	stopDuration = 40 * time.Millisecond
)

type cluster struct {
	t      *testing.T
	secret []byte
	// processes hold the replicas. The seeds are the first of them.
	processes, seeds []*process
	seedAddresses    []string
	localNodes       []*localNode
	isRunning        bool
}

// newCluster plans the map that init will create, to learn which nodes need a process.
func newCluster(t *testing.T) *cluster {
	c, directory := &cluster{t: t, secret: []byte(rand.Text() + rand.Text())}, t.TempDir()
	secretPath := filepath.Join(directory, "secret")
	require.NoError(t, os.WriteFile(secretPath, c.secret, 0o600))
	var nodes []plan.Node
	for index := range *nodeCount {
		nodes = append(nodes, plan.NewNode(plan.Identity{Name: fmt.Sprint("n", index)}))
	}
	initial := plan.NewMap("", nodes, dataShardCount)
	seeds := initial.Shards[0].Replicas
	initial.ClusterVersion = model.SupportedClusterVersion
	initial.AddSystemVoters()
	for _, holder := range slices.Concat(initial.Shards[0].Replicas, initial.Shards[1].Replicas) {
		if c.findProcess(initial.GetNode(holder).Name) != nil {
			continue
		}
		name, ports := initial.GetNode(holder).Name, testcluster.ReserveNodePorts(t)
		node := &localcluster.Node{
			ID: name, URL: fmt.Sprint("http://127.0.0.1:", ports.HTTP), PeerAddress: fmt.Sprint("127.0.0.1:", ports.Peer),
			LogPath: filepath.Join(directory, name+".log"),
		}
		added := &process{t: t, Node: node, Client: testcluster.NewClient(t, node.URL, auth.DeriveAdminToken(c.secret)), isSlow: slices.Contains(seeds, holder)}
		c.processes = append(c.processes, added)
		if added.isSlow {
			c.seeds, c.seedAddresses = append(c.seeds, added), append(c.seedAddresses, node.PeerAddress)
		}
	}
	for _, p := range c.processes {
		p.Command = []string{
			testcluster.GetExecutable(t), "node", "--name=" + p.ID, "--data-dir=" + filepath.Join(directory, p.ID), "--secret-file=" + secretPath,
			"--listen=" + strings.TrimPrefix(p.URL, "http://"), "--peer-listen=" + p.PeerAddress, "--seeds=" + strings.Join(c.seedAddresses, ","),
			"--cpus=1", "--cgroup=off", "--grace-period=1h", "--checkpoint-bytes=16MiB",
		}
	}
	for _, node := range nodes {
		if c.findProcess(node.Name) == nil {
			c.localNodes = append(c.localNodes, &localNode{name: node.Name, dataDirectory: filepath.Join(directory, node.Name),
				address: fmt.Sprintf("127.0.%d.%d:0", 1+len(c.localNodes)/250, 1+len(c.localNodes)%250)})
		}
	}
	t.Cleanup(c.stopAll)
	return c
}

func (c *cluster) findProcess(name string) *process {
	if index := slices.IndexFunc(c.processes, func(p *process) bool { return p.ID == name }); index >= 0 {
		return c.processes[index]
	}
	return nil
}

func (c *cluster) listAddresses() (addresses []string) {
	for _, p := range c.processes {
		addresses = append(addresses, p.PeerAddress)
	}
	for _, node := range c.localNodes {
		addresses = append(addresses, node.address)
	}
	return addresses
}

// startAll opens every data directory first, so that all nodes then dial at the same moment.
func (c *cluster) startAll() {
	require.NoError(c.t, c.runOnLocalNodes(func(node *localNode) error { return node.open(c.secret) }))
	for _, p := range c.processes {
		p.start()
	}
	for _, p := range c.processes {
		testcluster.WaitUntil(c.t, func() error { return p.TryCall(http.MethodGet, "/healthz", nil, nil) })
	}
	for _, node := range c.localNodes {
		node.start(c.t, c.seedAddresses)
	}
	c.isRunning = true
}

func (c *cluster) stopAll() {
	if c.isRunning {
		for _, node := range c.localNodes {
			node.network.Close()
		}
		assert.NoError(c.t, c.runOnLocalNodes(func(node *localNode) error { return errors.Join(node.service.Close(), node.host.Close()) }))
	}
	for _, p := range c.processes {
		p.kill()
	}
	c.isRunning = false
}

func (c *cluster) runOnLocalNodes(operation func(*localNode) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, node := range c.localNodes {
		group.Go(func() error { return operation(node) })
	}
	return group.Wait()
}

// process is a real node.
type process struct {
	*localcluster.Node
	*testcluster.Client
	t              *testing.T
	isSlow         bool
	endSlowdown    func()
	handshakeCount float64
}

func (p *process) start() {
	require.NoError(p.t, p.Start())
	ctx, cancel := context.WithCancel(context.Background())
	var slowdown sync.WaitGroup
	p.handshakeCount = 0
	p.endSlowdown = func() {
		cancel()
		slowdown.Wait()
	}
	slowdown.Go(func() {
		for p.isSlow && wait.Sleep(ctx, runDuration) {
			p.SendSignal(syscall.SIGSTOP)
			time.Sleep(stopDuration)
			p.SendSignal(syscall.SIGCONT)
		}
	})
}

func (p *process) kill() {
	if p.IsRunning() {
		p.endSlowdown()
		p.SendSignal(syscall.SIGKILL)
		_ = p.WaitForExit() // The status is the signal.
	}
}

// countNewHandshakes returns those since the last call or the start of the process.
func (p *process) countNewHandshakes() float64 {
	if !p.IsRunning() {
		return 0
	}
	previous := p.handshakeCount
	p.handshakeCount = p.ReadMetric("gitfleet_transport_served_handshakes_total")
	return p.handshakeCount - previous
}

// localNode is a member without replicas. It has a loopback address of its own, so that no other
// socket takes its port during a restart.
type localNode struct {
	name, dataDirectory, address string

	directory *placement.Directory
	network   *transport.Network
	host      *multiraft.Host
	service   *placement.Service
}

func (n *localNode) open(secret []byte) error {
	self := model.NewNodeID(n.name)
	if err := os.MkdirAll(n.dataDirectory, 0o700); err != nil {
		return err
	}
	gate, err := versiongate.Open(n.dataDirectory, n.name)
	if err == nil {
		err = gate.RaiseClusterVersion(model.MinClusterVersion)
	}
	if err != nil {
		return err
	}
	n.directory, err = placement.OpenDirectory(n.dataDirectory, self, gate)
	if err != nil {
		return err
	}
	n.network, err = transport.NewNetwork(transport.Config{Self: self, Secret: secret, ListenAddress: n.address, Resolve: n.directory.ResolveAddress})
	if err != nil {
		return err
	}
	n.address = n.network.Address()
	n.host, err = multiraft.Open(multiraft.Config{Directory: filepath.Join(n.dataDirectory, "log"), Network: n.network, CheckpointBytes: 1 << 20})
	return err
}

func (n *localNode) start(t *testing.T, seeds []string) {
	n.service = placement.Start(placement.Config{
		Identity: plan.Identity{Name: n.name, Address: n.address, StartedAt: time.Now().UnixNano()}, Seeds: seeds,
		Directory: n.directory, Network: n.network, Host: n.host, Receiver: placement.NewReceiver(n.directory, n.network), Shards: emptyDisk{},
		OnRejected: func(err error) { t.Error(err) },
	})
	n.network.Serve()
}

type emptyDisk struct{ placement.DataShards }

func (emptyDisk) ListStoredShards() []model.ShardID { return nil }

func (emptyDisk) GetFreeBytes() int64 { return 1 << 40 }

func (emptyDisk) HasRefusedExtent() bool { return false }
