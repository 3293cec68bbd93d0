// Package node assembles one gitfleet node from its components, and starts and stops them in
// dependency order.
//
// It holds wiring only. Package localcluster starts several nodes on one machine.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/health"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/versiongate"
	"gitfleet/internal/gateway"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/layercache"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/cgroup"
)

const (
	// After leadershipTransferTimeout the remaining shards elect a leader as if the node had failed.
	leadershipTransferTimeout = 3 * time.Second
	// voterChangeTimeout covers an election and a demotion, also on a busy machine.
	voterChangeTimeout = 8 * time.Second
)

type node struct {
	config Config
	keys   *keyring.Watcher
	memory memoryPlan
	// failures receives the first error that requires the node to stop.
	failures chan error
	// closers run in reverse order.
	closers             []func() error
	resumeDatabaseScans func()

	identity        plan.Identity
	versionGate     *versiongate.Gate
	directory       *placement.Directory
	network         *transport.Network
	clock           *clock.Clock
	extents         *filestore.Store
	cache           *chunkcache.Cache
	workerMux       *transport.Mux
	workers         *worker.Pool
	connectionProbe *health.ConnectionProbe
	replicas        *replica.Store
	owner           *owner.Service
	host            *multiraft.Host
	placement       *placement.Service
	gateway         *gateway.Server
}

// Run serves until ctx ends or a component fails. It then hands leadership over, finishes the
// running requests and closes every component.
// A node whose disk is banned only refuses requests until ctx ends.
func Run(ctx context.Context, config Config) error {
	err := runComponents(ctx, config)
	if errors.Is(err, placement.ErrBanned) {
		return serveBan(ctx, &config, err)
	}
	return err
}

func runComponents(ctx context.Context, config Config) (err error) {
	n := &node{config: config, failures: make(chan error, 1)}
	defer func() { err = errors.Join(err, n.closeComponents()) }()
	for _, start := range []func() error{
		n.applyConfig, n.checkBan, func() error { return n.openDataDirectory(ctx) }, n.openNetwork, n.watchKeys, n.quarantineDamagedDirectories,
		n.openStorage, n.startWorkers, n.openShards, n.startConnectionProbe, n.startReplication,
		n.startGateway, n.startHealthMonitor, n.startMonitor, n.startDatabaseScans, n.startBackgroundMigrations,
	} {
		if err := start(); err != nil {
			return err
		}
	}
	slog.Info("node started", "url", n.identity.URL, "status_page", n.identity.URL+"/status/", "peer_address", n.identity.Address, "zone", config.Zone,
		"data_directory", config.DataDirectory, "replica_count", len(n.host.ListGroups()), "cgroups", config.UseCgroups)
	n.startThreadGovernor()
	select {
	case <-ctx.Done():
	case err = <-n.failures:
	}
	if errors.Is(err, placement.ErrBanned) {
		n.stopAfterBan(err)
	} else {
		n.finishRequests()
	}
	return err
}

func (n *node) reportFailure(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

func (n *node) addCloser(closeComponent func()) {
	n.closers = append(n.closers, func() error { closeComponent(); return nil })
}

func (n *node) applyConfig() (err error) {
	if err := n.config.validate(); err != nil {
		return err
	}
	if n.memory, err = planMemory(&n.config); err != nil {
		return fmt.Errorf("read the memory limit: %w", err)
	}
	configureRuntime(n.config.CPUCount, n.memory.heapBytes)
	n.identity = plan.Identity{Name: n.config.Name, Zone: n.config.Zone}
	if n.identity.Address, n.identity.URL, err = n.config.getAdvertisedAddresses(); err != nil {
		return err
	}
	n.keys, err = keyring.NewWatcher(n.config.SecretFile)
	return err
}

func (n *node) openDataDirectory(ctx context.Context) error {
	lock, err := LockDirectory(n.config.DataDirectory)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock.Close)
	if n.versionGate, err = versiongate.Open(n.config.DataDirectory, n.config.Name); err != nil {
		return err
	}
	if err := n.runMigrations(ctx); err != nil {
		return err
	}
	go logPendingAuditRecords(filepath.Join(n.config.DataDirectory, "audit"), n.config.LogOutput)
	return nil
}

func (n *node) openNetwork() (err error) {
	model.RegisterNodeName(n.config.Name)
	self := model.NewNodeID(n.config.Name)
	if n.directory, err = placement.OpenDirectory(n.config.DataDirectory, self, n.versionGate); err != nil {
		return err
	}
	keys, _ := n.keys.GetKeyring()
	n.network, err = transport.NewNetwork(transport.Config{
		Self: self, Secret: keys.GetNewestKey(api.KeyKindSecret).Secret, ListenAddress: n.config.PeerListenAddress, Resolve: n.directory.ResolveAddress,
		GetClusterVersion: n.directory.GetClusterVersion, GetClusterID: n.directory.GetHandshakeID,
	})
	if err == nil {
		n.addCloser(n.network.Close)
		n.clock, n.identity.StartedAt = n.directory.OpenClock(n.network), n.directory.ChooseStartTime()
	}
	return err
}

// quarantineDamagedDirectories lets the replicas copy the files of such a directory like any other missing ones.
func (n *node) quarantineDamagedDirectories() (err error) {
	root := n.config.DataDirectory
	for _, name := range []string{"blobs", "repos", "cache"} {
		err = errors.Join(err, durable.QuarantineDamagedEntries(filepath.Join(root, name), filepath.Join(root, "damaged")))
	}
	return err
}

func (n *node) openStorage() (err error) {
	if n.extents, err = filestore.Open(filepath.Join(n.config.DataDirectory, "blobs"), n.network, n.directory); err != nil {
		return err
	}
	n.addCloser(n.extents.Close)
	n.extents.SetSpareSpoolDirectory(filepath.Join(n.config.DataDirectory, "cache", "tmp"))
	n.cache, err = chunkcache.Open(chunkcache.Config{
		Directory: filepath.Join(n.config.DataDirectory, "cache"), MaxBytes: n.config.CacheBytes,
		Store: n.extents, Network: n.network, Nodes: n.directory,
	})
	if err == nil {
		n.addCloser(n.cache.Close)
	}
	return err
}

func (n *node) startWorkers() (err error) {
	n.workerMux = transport.NewMux()
	n.cache.RegisterWorkerMethods(n.workerMux)
	config := worker.Config{
		DataDirectory: n.config.DataDirectory, ExtentDirectories: n.cache.GetWriterDirectories(), Mux: n.workerMux,
		Counts: n.memory.workers, ActorsPerWorker: n.config.ActorsPerWorker,
	}
	if n.config.UseCgroups {
		if config.Cgroups, err = cgroup.Open(); err != nil {
			return fmt.Errorf("no memory cgroup is writable; delegate one, or pass --cgroup=off to run without the kernel's limit: %w", err)
		}
	}
	if n.workers, err = worker.NewPool(config); err == nil {
		n.addCloser(n.workers.Close)
	}
	return err
}

func (n *node) openShards() (err error) {
	disk := diskspace.NewMonitor(n.config.DataDirectory)
	n.replicas, err = replica.Open(replica.Config{
		DataDirectory: n.config.DataDirectory, Network: n.network, Directory: n.directory, Workers: n.workers, Extents: n.extents, Disk: disk,
		KeepsBase: n.directory.KeepsBase,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.replicas.Close)
	n.resumeDatabaseScans = n.replicas.PauseDatabaseScans()
	n.replicas.RegisterMethods(n.workerMux)
	n.owner = owner.NewService(owner.Config{
		Network: n.network, Directory: n.directory, Clock: n.clock, Replicas: n.replicas, Workers: n.workers, Chunks: n.cache, Disk: disk,
		GetShardEpoch: n.directory.GetShardEpoch, GetCommittedEpoch: n.directory.GetCommittedEpoch,
		RestoreWindow: n.config.RestoreWindow, UnreachableRetention: n.config.UnreachableRetention, LFSProtection: n.config.LFSProtection, MaxRepositoryBytes: n.config.MaxRepositoryBytes,
		FeedLimits: catalog.FeedLimits{Retention: n.config.FeedRetention, MaxBytes: n.config.chooseFeedMaxBytes(disk.GetTotalBytes())},
	})
	n.addCloser(layercache.Serve(layercache.Config{
		Network: n.network, Directory: n.directory, Workers: n.workers, WorkerMux: n.workerMux, Chunks: n.cache,
		ExportLayer: n.owner.ExportRetainedLayer,
	}))
	return nil
}

func (n *node) startReplication() (err error) {
	receiver := placement.NewReceiver(n.directory, n.network)
	openStateMachine := func(host *multiraft.Host, id model.ShardID) (multiraft.StateMachine, error) {
		if id == model.SystemShard {
			return receiver.OpenStateMachine()
		}
		return n.owner.OpenShard(host, id)
	}
	n.host, err = multiraft.Open(multiraft.Config{
		Directory: filepath.Join(n.config.DataDirectory, "log"), Network: n.network, CheckpointBytes: n.config.CheckpointBytes,
		OpenStateMachine: openStateMachine, GetReplicas: n.directory.GetReplicas, OnLiveness: receiver.RecordLiveness,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.host.Close)
	// Every component has created its subdirectory by now, and none has acknowledged a write.
	if err := durable.SyncDirectory(n.config.DataDirectory); err != nil {
		return err
	}
	n.owner.RegisterMethods(n.host)
	if err := n.host.Start(); err != nil {
		return err
	}
	n.placement = placement.Start(placement.Config{
		Identity: n.identity, Seeds: n.config.Seeds, Directory: n.directory, Network: n.network, Host: n.host, Receiver: receiver,
		SampleResources: n.startResourceSampling(), GetShardUsage: n.replicas.GetUsage,
		Shards: n.replicas, Copies: n.owner, IsReachable: n.connectionProbe.HasPassed,
		GracePeriod: n.config.GracePeriod, ZoneGracePeriod: n.config.ZoneGracePeriod, MaxMovesPerNode: n.config.MaxMoves, OnRejected: n.reportFailure,
	})
	n.closers = append(n.closers, n.placement.Close)
	return nil
}

func (n *node) startGateway() (err error) {
	authority := &auth.Authority{ConfirmKeys: n.placement.ConfirmKeys, GetClusterID: n.directory.GetClusterID, Clock: n.clock}
	n.keys.Subscribe(authority.SetKeys)
	backend := router.New(n.network, n.directory)
	n.startBackgroundTask(backend.OpenAuditDirectory(filepath.Join(n.config.DataDirectory, "unstored-audit")))
	n.gateway, err = gateway.New(gateway.Config{
		CheckVersionStored: n.versionGate.CheckVersionStored,
		Backend:            backend, Router: backend, Chunks: n.cache, Authority: authority, Extents: n.extents, Streamer: packstream.New(n.cache), TemporaryDirectory: n.extents.GetTemporaryDirectory(),
		Network: n.network, Directory: n.directory, Cluster: n.placement, SlowRequestThreshold: n.config.SlowRequestThreshold, PublicURL: n.config.PublicURL,
		TLSCertificateFile: n.config.TLSCertificateFile, TLSKeyFile: n.config.TLSKeyFile, WorkerProfiles: n.workers.ServeProfile,
		TrustedProxies: n.config.TrustedProxies, IdleTimeout: n.config.IdleTimeout, MaxRepositoryBytes: n.config.MaxRepositoryBytes,
	})
	if err != nil {
		return err
	}
	listener, err := httpserver.Listen(n.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("bind client address: %w", err)
	}
	n.network.Serve()
	go n.gateway.Serve(listener)
	return nil
}

// startBackgroundTask runs task with a context that ends when the node closes, which then waits for it.
func (n *node) startBackgroundTask(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	n.addCloser(func() { cancel(); running.Wait() })
	running.Go(func() { task(ctx) })
}

func (n *node) startMonitor() error {
	if n.config.MonitorListenAddress == "" {
		return nil
	}
	listener, err := net.Listen("tcp", n.config.MonitorListenAddress)
	if err != nil {
		return fmt.Errorf("bind monitor address: %w", err)
	}
	server := n.gateway.NewMonitorServer()
	n.closers = append(n.closers, server.Close)
	go func() { n.reportFailure(server.Serve(listener)) }()
	return nil
}

// finishRequests moves leadership to other replicas and waits for the gateway's running
// requests. The node's replicas keep voting meanwhile. New requests are accepted during
// ShutdownDelay, because a git command makes several and a load balancer polls readiness.
func (n *node) finishRequests() {
	slog.Info("node stopping")
	n.placement.BeginShutdown()
	delay := time.After(n.config.ShutdownDelay)
	leadershipTransferContext, cancelLeadershipTransfer := context.WithTimeout(context.Background(), leadershipTransferTimeout)
	defer cancelLeadershipTransfer()
	n.host.TransferLeaderships(leadershipTransferContext)
	<-delay
	ctx, cancel := context.WithTimeout(context.Background(), n.config.ShutdownTimeout)
	defer cancel()
	if err := n.gateway.Shutdown(ctx); err != nil {
		slog.Warn("aborted running requests", "shutdown_timeout", n.config.ShutdownTimeout, "error", err)
	}
	n.cache.WaitForCopies(ctx)
	voterChangeContext, cancelVoterChange := context.WithTimeout(context.Background(), voterChangeTimeout)
	defer cancelVoterChange()
	n.host.WaitForVoterChanges(voterChangeContext)
}
