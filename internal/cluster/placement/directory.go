package placement

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/versiongate"
	"gitfleet/internal/model"
)

const (
	directoryName = "placement"
	cacheFileName = "cached-map"
)

// Directory is a node's cached copy of the placement map. It is persisted, so that a restarted
// node finds its peers and routes requests while the system shard has no leader.
// No safety property depends on the age of the map. It also holds the node's recovery records.
type Directory struct {
	*versiongate.Gate
	// rootDirectory holds the cached map and the system shard's checkpoint.
	rootDirectory string
	self          model.NodeID
	view          atomic.Pointer[mapView]
	recoveries    atomic.Pointer[recoveryView]
	// needsFullMap is set after an update that was based on another history than view.
	needsFullMap atomic.Bool
	// keys is nil without SetKeyWatcher.
	keys *keyring.Watcher
	// clock is nil without OpenClock.
	clock *clock.Clock
	// baseTimes maps a model.ShardID to the time since which KeepsBase has kept its files.
	baseTimes sync.Map

	// mutex serializes changes of view and guards announced.
	mutex sync.Mutex
	// announced overrides the addresses in the map. Recording an address needs a quorum of
	// the system shard, whose own replicas may be the nodes that moved.
	announced map[model.NodeID]plan.Identity

	// pendingRequests is guarded by mutex. It is replaced, never modified.
	pendingRequests []plan.Request

	saveMutex       sync.Mutex
	savedVersion    uint64
	savedRequests   []plan.Request
	savedRecoveries *recoveryView
}

var _ model.Directory = (*Directory)(nil)

// mapView is a map with the lists derived from it.
type mapView struct {
	*plan.Map
	liveNodes   []model.NodeID
	localShards []model.ShardID
	// peers is the result of ListPeers.
	peers []model.NodeID
}

// OpenDirectory loads the map that node self cached in dataDirectory, if any.
func OpenDirectory(dataDirectory string, self model.NodeID, gate *versiongate.Gate) (*Directory, error) {
	d := &Directory{
		Gate:          gate,
		rootDirectory: filepath.Join(dataDirectory, directoryName),
		self:          self,
		announced:     map[model.NodeID]plan.Identity{},
	}
	if err := os.MkdirAll(d.rootDirectory, 0o700); err != nil {
		return nil, err
	}
	stored, err := readMapFile(d.getCachePath())
	if err != nil {
		return nil, err
	}
	d.savedVersion, d.savedRequests, d.pendingRequests = stored.Map.Version, stored.PendingRequests, stored.PendingRequests
	if err := d.loadRecoveries(stored.Recoveries); err != nil {
		return nil, err
	}
	d.setMap(&stored.Map)
	return d, nil
}

// GetClusterID returns the empty string until the node has a map.
func (d *Directory) GetClusterID() string { return d.view.Load().ClusterID }

// GetShardCount implements model.Directory.
func (d *Directory) GetShardCount() int { return max(len(d.view.Load().Shards)-1, 0) }

// GetReplicas implements model.Directory.
func (d *Directory) GetReplicas(shard model.ShardID) []model.NodeID {
	if shards := d.view.Load().Shards; int(shard) < len(shards) {
		return shards[shard].ListHolders()
	}
	return nil
}

// GetNodeName implements model.Directory. It returns the decimal id of an unknown node.
func (d *Directory) GetNodeName(id model.NodeID) string {
	if identity, found := d.getIdentity(id); found {
		return identity.Name
	}
	return strconv.FormatUint(uint64(id), 10)
}

// ListLiveNodes implements model.Directory. It omits draining nodes, which will stop soon.
func (d *Directory) ListLiveNodes() []model.NodeID { return d.view.Load().liveNodes }

// ListPeers returns the live nodes that share a shard with this one. If there are none, it returns
// the live nodes that follow this one in the map, up to substitutePeerCount.
func (d *Directory) ListPeers() []model.NodeID { return slices.Clone(d.view.Load().peers) }

const substitutePeerCount = 3

func (d *Directory) findPeers(view *mapView) []model.NodeID {
	isExcluded := func(node model.NodeID) bool { return node == d.self || view.GetNode(node).Liveness != plan.Live }
	var peers []model.NodeID
	for _, shard := range view.localShards {
		for _, holder := range view.Shards[shard].ListHolders() {
			if index, isFound := slices.BinarySearch(peers, holder); !isFound {
				peers = slices.Insert(peers, index, holder)
			}
		}
	}
	peers = slices.DeleteFunc(peers, isExcluded)
	if len(peers) > 0 {
		return peers
	}
	index, _ := slices.BinarySearch(view.liveNodes, d.self)
	peers = slices.DeleteFunc(slices.Concat(view.liveNodes[index:], view.liveNodes[:index]), isExcluded)
	return peers[:min(len(peers), substitutePeerCount)]
}

// ResolveAddress returns the peer address of a node.
func (d *Directory) ResolveAddress(id model.NodeID) (address string, found bool) {
	identity, found := d.getIdentity(id)
	return identity.Address, found
}

func (d *Directory) getIdentity(id model.NodeID) (identity plan.Identity, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if identity, found := d.announced[id]; found {
		return identity, true
	}
	if node := d.view.Load().GetNode(id); node != nil {
		return node.Identity, true
	}
	return plan.Identity{}, false
}

// recordAnnouncement stores identity unless a later process of that name is known.
func (d *Directory) recordAnnouncement(identity plan.Identity) {
	model.RegisterNodeName(identity.Name)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if id := model.NewNodeID(identity.Name); identity.StartedAt > d.announced[id].StartedAt {
		d.announced[id] = identity
		d.pruneAnnouncement(id)
	}
}

func (d *Directory) pruneAnnouncement(id model.NodeID) {
	identity := d.announced[id]
	if node := d.view.Load().GetNode(id); node != nil && (node.Address == identity.Address || node.StartedAt >= identity.StartedAt) {
		delete(d.announced, id)
	}
}

func (d *Directory) listAnnouncements() []plan.Identity {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Values(d.announced))
}

// getBaseVersion returns the version after which this node needs the changes of the map.
func (d *Directory) getBaseVersion() uint64 {
	if d.needsFullMap.Load() {
		return 0
	}
	return d.view.Load().Version
}

// applyUpdate applies a committed update, which may be nil or outdated, and reports whether
// it changed a shard that this node held before or holds now.
func (d *Directory) applyUpdate(update *plan.Update) (affectsSelf bool) {
	if update == nil {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.view.Load()
	next := previous.Apply(update)
	if next == previous.Map {
		return false
	}
	// A node that returns after a forced recovery can send changes that are based on the dropped history.
	for _, shard := range update.Shards {
		if slices.ContainsFunc(shard.ListHolders(), func(node model.NodeID) bool { return next.GetNode(node) == nil }) {
			slog.Error("ignoring a placement update that names an unknown node", "shard", shard.ID, "map_version", update.Version)
			d.needsFullMap.Store(true)
			return false
		}
	}
	if update.BaseVersion == 0 {
		d.needsFullMap.Store(false)
	}
	if previous.Version == 0 {
		d.dropForeignRecoveries(next.ClusterID)
	}
	d.setMap(next)
	return slices.ContainsFunc(slices.Concat(previous.localShards, d.view.Load().localShards), func(shard model.ShardID) bool {
		return next.Shards[shard].Version > previous.Version
	})
}

func (d *Directory) setMap(m *plan.Map) {
	// The version rises before m routes a request. After a failure, saveMap repeats the attempt.
	if err := d.RaiseClusterVersion(m.ClusterVersion); err != nil {
		slog.Error("cannot raise the cluster version", "error", err)
	}
	if d.keys != nil {
		d.keys.SetRetirements(m.Retirements)
	}
	view, previous := &mapView{Map: m}, d.view.Load()
	for i := range m.Nodes {
		if previous == nil || previous.GetNode(m.Nodes[i].ID) == nil {
			model.RegisterNodeName(m.Nodes[i].Name)
		}
		if m.Nodes[i].IsEligible() {
			view.liveNodes = append(view.liveNodes, m.Nodes[i].ID)
		}
	}
	for i := range m.Shards {
		if m.Shards[i].HasHolder(d.self) {
			view.localShards = append(view.localShards, m.Shards[i].ID)
		}
	}
	view.peers = d.findPeers(view)
	d.view.Store(view)
	recordMapMetrics(m)
	for id := range d.announced {
		d.pruneAnnouncement(id)
	}
}

// saveMap persists the map if it has changed.
func (d *Directory) saveMap() error {
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	pendingRequests := d.updatePendingRequests()
	view, recoveries := d.view.Load(), d.getRecoveries()
	if err := d.RaiseClusterVersion(view.ClusterVersion); err != nil {
		return err
	}
	if view.Version == d.savedVersion && slices.Equal(pendingRequests, d.savedRequests) && recoveries == d.savedRecoveries {
		return nil
	}
	if recoveries != d.savedRecoveries {
		if err := writeMapFile(d.getRecoveriesPath(), &storedMap{Recoveries: recoveries.records}); err != nil {
			return err
		}
	}
	if err := writeMapFile(d.getCachePath(), &storedMap{Map: *view.Map, PendingRequests: pendingRequests, Recoveries: recoveries.records}); err != nil {
		return err
	}
	d.savedVersion, d.savedRequests, d.savedRecoveries = view.Version, pendingRequests, recoveries
	return nil
}

func (d *Directory) getCachePath() string { return filepath.Join(d.rootDirectory, cacheFileName) }

func (d *Directory) getCheckpointPath() string { return filepath.Join(d.rootDirectory, "checkpoint") }
