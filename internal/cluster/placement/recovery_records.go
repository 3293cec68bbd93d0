package placement

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// Before a command gives data up, every node that it does not name as lost stores a recoveryRecord. Two nodes
// open a connection only if they have the same records, so a disk that lacks one takes no part in the cluster
// until it has copied it. It may do that only if the record admits it. The records are not in the placement map,
// because they are needed while the system shard has no leader. See journal/design/banned-disks.md.

// recoveryRecords is in the order in which this node has stored them. It is replaced, never modified.
type recoveryRecords []recoveryRecord

// admits reports whether the process node may copy r although it has data.
func (r *recoveryRecord) allowsNode(node plan.Identity) bool {
	return slices.Contains(r.Members, model.NewNodeID(node.Name)) || slices.Contains(r.Emptied, node)
}

// listAdmittedNodes returns the nodes whose connections stay open when r is stored.
func (r *recoveryRecord) listAdmittedNodes() []model.NodeID {
	nodes := slices.Clone(r.Members)
	for _, identity := range r.Emptied {
		nodes = append(nodes, model.NewNodeID(identity.Name))
	}
	return nodes
}

func (records recoveryRecords) listIDs() (ids []string) {
	for i := range records {
		ids = append(ids, records[i].ID)
	}
	slices.Sort(ids)
	return ids
}

// omit returns the records whose id is not in the sorted ids.
func (records recoveryRecords) omit(ids []string) recoveryRecords {
	return slices.DeleteFunc(slices.Clone(records), func(record recoveryRecord) bool {
		_, found := slices.BinarySearch(ids, record.ID)
		return found
	})
}

// findBan returns a record that bans the disk of node, which stores the records with the sorted storedIDs, or nil.
func (records recoveryRecords) findBan(node plan.Identity, storedIDs []string) *recoveryRecord {
	for _, record := range records.omit(storedIDs) {
		if !record.allowsNode(node) {
			return &record
		}
	}
	return nil
}

// isReplacement reports whether peer runs on another disk than the one that records admit under its name. That is so if it
// lacks one of them, and has a further record that it can only have copied onto an empty disk. The ban of its former disk
// counts only if its records also ban self, because concurrent commands can leave two members with the only copy of one each.
func (records recoveryRecords) isReplacement(peer *nodeRecoveries, self plan.Identity) bool {
	node, peerRecords := model.NewNodeID(peer.Node.Name), recoveryRecords(peer.Records)
	bansSelf := peerRecords.findBan(self, records.listIDs()) != nil
	isCopiedWhenEmpty := func(record recoveryRecord) bool {
		return !slices.Contains(record.Members, node) && (bansSelf || !slices.Contains(record.listAdmittedNodes(), node))
	}
	return len(records.omit(peerRecords.listIDs())) > 0 && slices.ContainsFunc(peerRecords.omit(records.listIDs()), isCopiedWhenEmpty)
}

// hasLost reports whether a record names the process node as lost. A later process of that name has had an empty disk.
func (records recoveryRecords) hasLost(node plan.Identity) bool {
	return slices.ContainsFunc(records, func(record recoveryRecord) bool { return slices.Contains(record.Lost, node) })
}

// recoveryView is the records of a node with the values derived from them.
type recoveryView struct {
	records recoveryRecords
	ids     []string
	// digest is empty without a record.
	digest string
	// lastBanID is the id of the last record that reopens no shard.
	lastBanID       string
	reopeningCounts map[model.ShardID]uint64
}

func newRecoveryView(records recoveryRecords) *recoveryView {
	view := &recoveryView{records: records, ids: records.listIDs(), reopeningCounts: map[model.ShardID]uint64{}}
	if len(records) > 0 {
		view.digest = fmt.Sprintf("/%.16x", sha256.Sum256([]byte(strings.Join(view.ids, " "))))
	}
	for _, record := range records {
		if len(record.Shards) == 0 {
			view.lastBanID = record.ID
		}
		for _, shard := range record.Shards {
			view.reopeningCounts[shard]++
		}
	}
	return view
}

func (d *Directory) getRecoveries() *recoveryView { return d.recoveries.Load() }

// getRecoveriesPath names a second copy of the records. No peer can replace them: without them the disk may be banned.
// The copy is beside format.json, because everything else in rootDirectory is replaceable and may be lost at once.
func (d *Directory) getRecoveriesPath() string {
	return filepath.Join(filepath.Dir(d.rootDirectory), "recoveries")
}

// loadRecoveries merges the records of the cached map with the second copy. If those differ, saveMap writes both again.
func (d *Directory) loadRecoveries(cached recoveryRecords) error {
	second, err := readMapFile(d.getRecoveriesPath())
	if err != nil {
		return err
	}
	d.recoveries.Store(newRecoveryView(second.Recoveries))
	if added := d.addRecoveries(cached); len(added) == 0 && len(cached) == len(second.Recoveries) {
		d.savedRecoveries = d.getRecoveries()
	}
	return nil
}

// GetHandshakeID returns the value that must be equal in two connected nodes, or the empty string until the node has a map.
func (d *Directory) GetHandshakeID() string {
	if clusterID := d.GetClusterID(); clusterID != "" {
		return clusterID + d.getRecoveries().digest
	}
	return ""
}

// GetShardEpoch returns a number that rises before a command lets shard continue without some of its writes. It is 0
// if none has. The map adds the recoveries that cluster version 4 has run without a record.
func (d *Directory) GetShardEpoch(shard model.ShardID) uint64 {
	return d.getRecoveries().reopeningCounts[shard] + uint64(d.GetCommittedEpoch(shard))
}

// GetCommittedEpoch returns the last epoch in which a leader of shard has reported a committed entry.
func (d *Directory) GetCommittedEpoch(shard model.ShardID) model.RecoveryEpoch {
	return d.view.Load().GetShardEpoch(shard)
}

// addRecoveries adds the records that the node lacks to its memory, and returns them.
func (d *Directory) addRecoveries(records recoveryRecords) (added recoveryRecords) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current := d.getRecoveries()
	if added = records.omit(current.ids); len(added) > 0 {
		d.recoveries.Store(newRecoveryView(slices.Concat(current.records, added)))
	}
	return added
}

// dropForeignRecoveries removes the records that an empty node has copied from another cluster than clusterID.
func (d *Directory) dropForeignRecoveries(clusterID string) {
	isForeign := func(record recoveryRecord) bool { return record.ClusterID != clusterID }
	if records := d.getRecoveries().records; slices.ContainsFunc(records, isForeign) {
		d.recoveries.Store(newRecoveryView(slices.DeleteFunc(slices.Clone(records), isForeign)))
	}
}
