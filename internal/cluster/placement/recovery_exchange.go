package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// ErrBanned is in the error that Config.OnRejected gets when a recovery has banned the node's disk.
var ErrBanned = errors.New("a forced recovery has banned this disk")

// GetRecoveryID returns the id of the last recovery that has banned disks, or the empty string.
func (s *Service) GetRecoveryID() string { return s.Directory.getRecoveries().lastBanID }

// HasRecovery reports whether the node belongs to the cluster that the recovery id has left.
func (s *Service) HasRecovery(id string) bool {
	_, found := slices.BinarySearch(s.Directory.getRecoveries().ids, id)
	return found
}

// describeRecoveries returns nil if caller has the same records as this node.
func (s *Service) describeRecoveries(caller *callerInfo) *nodeRecoveries {
	if current := s.Directory.getRecoveries(); !slices.Equal(current.ids, caller.RecoveryIDs) {
		return &nodeRecoveries{Node: s.Identity, Records: current.records}
	}
	return nil
}

// adoptRecoveries copies the records of peer, which may be nil. After an error, the caller must ignore that node.
// Two nodes that have banned each other both keep running: only the operator knows which cluster is in use.
func (s *Service) adoptRecoveries(peer *nodeRecoveries) error {
	if peer == nil {
		return nil
	}
	records := s.Directory.getRecoveries().records
	if ban := records.findBan(peer.Node, recoveryRecords(peer.Records).listIDs()); ban != nil {
		return status.Errorf(status.Conflict, "recovery %s has banned the disk of node %s", ban.ID, peer.Node.Name)
	}
	if records.isReplacement(peer, s.Identity) {
		return status.Errorf(status.Conflict, "the disk of node %s has joined another recovery of this cluster", peer.Node.Name)
	}
	return s.storeRecoveries(peer.Records)
}

// storeRecoveries returns once records are durable and the nodes that they ban are disconnected.
// If one of them bans this node's own disk, it stops the node instead.
func (s *Service) storeRecoveries(records recoveryRecords) error {
	if ban := records.findBan(s.Identity, s.Directory.getRecoveries().ids); ban != nil && s.hasStoredData() {
		err := fmt.Errorf("%w: recovery %s continued without node %s", ErrBanned, ban.ID, s.Identity.Name)
		s.OnRejected(err)
		return status.Errorf(status.Conflict, "%v", err)
	}
	if len(records) == 0 {
		return nil
	}
	s.recoveryMutex.Lock()
	defer s.recoveryMutex.Unlock()
	for _, record := range s.Directory.addRecoveries(records) {
		slog.Info("storing a forced recovery", "recovery_id", record.ID, "lost_node_count", len(record.Lost), "shard_count", len(record.Shards))
		// A node without a map has no connection to a member, and must keep the one on which it fetches the map.
		if s.getMap().Version > 0 {
			s.Network.CloseConnectionsExcept(record.listAdmittedNodes())
		}
	}
	return s.Directory.saveMap()
}

// hasStoredData is false for a node that has started on an empty disk and has copied no shard since.
func (s *Service) hasStoredData() bool {
	for _, group := range s.iterateGroups {
		if group.GetStatus().Applied > 0 {
			return true
		}
	}
	return s.hadDataAtStart
}

func (s *Service) handleStoreRecoveries(_ context.Context, sender *nodeRecoveries) (*empty, error) {
	return &empty{}, s.adoptRecoveries(sender)
}

// requestExchange asks peer for its records and map in the background. It dials it like a seed, which needs no
// equal records.
func (s *Service) requestExchange(peer plan.Identity) {
	select {
	case s.recoverySources <- peer:
	default: // The refusal or call that has caused the request will be repeated.
	}
}

func (s *Service) recordRefusal(node model.NodeID) {
	if identity, found := s.Directory.getIdentity(node); found {
		s.requestExchange(identity)
	}
}

func (s *Service) runRecoveryExchange(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case peer := <-s.recoverySources:
			callContext, cancel := context.WithTimeout(ctx, callTimeout)
			if err := s.fetchMap(callContext, s.Network.Seed(peer.Address)); err != nil {
				slog.Debug("cannot exchange forced recoveries", "peer", peer.Name, "error", err)
			}
			cancel()
		}
	}
}
