package placement

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// discoveryPeerCount peers are tried in a round, because one may be the failed placement leader.
const discoveryPeerCount = 2

// maxSampleSize bounds the members that a node calls at once.
const maxSampleSize = 16

var discoveryWarning = rate.Sometimes{Interval: 30 * time.Second}

// discoverMap exchanges maps and addresses with a replica peer, and reports whether one answered.
// All nodes share the seeds, so one is asked only if a peer fails for another reason than slowness, and otherwise by about
// sectionNodeCount nodes in a round. The others learn from their peers what those have learned.
func (s *Service) discoverMap(ctx context.Context) (hasPeerAnswered bool) {
	var peers, seeds []transport.Endpoint
	for _, peer := range s.Directory.ListPeers() {
		peers = append(peers, s.Network.Peer(peer))
	}
	isSampled := s.sampleThisNode()
	hasPeerAnswered, hasPeerFailed, peerErr := s.fetchMapFromAny(ctx, peers, discoveryPeerCount)
	if !hasPeerFailed && !isSampled {
		return hasPeerAnswered
	}
	for _, address := range s.Seeds {
		if address != s.Identity.Address {
			seeds = append(seeds, s.Network.Seed(address))
		}
	}
	hasSeedAnswered, hasSeedFailed, seedErr := s.fetchMapFromAny(ctx, seeds, len(seeds))
	if hasSeedAnswered {
		s.hasReachedSeed.Store(true)
	} else if hasSeedFailed || isSampled {
		s.callAbsentMembers(ctx)
	}
	if err := errors.Join(peerErr, seedErr); err != nil && time.Since(time.Unix(0, s.Identity.StartedAt)).Abs() > callTimeout && !s.isStopping.Load() {
		discoveryWarning.Do(func() { slog.Warn("no placement leader is reachable", "error", err) })
	}
	return hasPeerAnswered
}

// callAbsentMembers makes a sample of the members that are down in the map fetch it, if they have returned. Such a
// member may know only nodes that have been lost since, so it cannot call any itself.
func (s *Service) callAbsentMembers(ctx context.Context) {
	absent := slices.DeleteFunc(slices.Clone(s.getMap().Nodes), func(node plan.Node) bool {
		return node.Liveness == plan.Live || node.Removed || node.ID == s.self
	})
	rand.Shuffle(len(absent), func(i, j int) { absent[i], absent[j] = absent[j], absent[i] })
	s.fetchMapFromEach(ctx, absent[:min(len(absent), maxSampleSize)], func(*plan.Node) {})
}

// runLeaderDiscovery replaces discoverMap, which no node runs while it reaches a placement leader.
func (s *Service) runLeaderDiscovery(ctx context.Context) {
	for wait.Sleep(ctx, wait.GetAlignedDelay(getIdleInterval(len(s.getMap().liveNodes)))) {
		if _, _, err := s.getLedGroup(model.SystemShard); err == nil {
			s.callAbsentMembers(ctx)
		}
	}
}

// fetchMapFromAny tries up to maxCount endpoints in random order, until one answers. hasFailed is set if
// there is no endpoint, or slowness cannot explain one of failures.
func (s *Service) fetchMapFromAny(ctx context.Context, endpoints []transport.Endpoint, maxCount int) (hasAnswered, hasFailed bool, failures error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, index := range rand.Perm(len(endpoints))[:min(len(endpoints), maxCount)] {
		err := s.fetchMap(ctx, endpoints[index])
		if err == nil {
			return true, hasFailed, failures
		}
		hasFailed, failures = hasFailed || !mayBeSlow(endpoints[index], err), errors.Join(failures, err)
	}
	return false, hasFailed || len(endpoints) == 0, failures
}

// fetchMap announces this node to endpoint and adopts what it knows.
func (s *Service) fetchMap(ctx context.Context, endpoint transport.Endpoint) error {
	sentAt := time.Now()
	response, err := discoverMethod.Call(ctx, endpoint, new(s.getCallerInfo()))
	if err != nil {
		s.stopIfRejected(err)
		return err
	}
	if err := s.adoptRecoveries(response.Recoveries); err != nil {
		return err
	}
	for _, identity := range response.Announced {
		s.Directory.recordAnnouncement(identity)
	}
	if response.Update != nil {
		if err := s.activatePreparedMap(response.Update.ClusterID); err != nil {
			return err
		}
		s.Receiver.applyUpdate(response.Update)
		s.Receiver.nodeSignal.Notify()
	}
	s.Directory.updatePendingRequests(response.PendingRequests...)
	if s.getMap().Version > 0 && !response.IsUnconfirmed {
		s.renewKeyLease(sentAt)
	}
	return nil
}

func (s *Service) handleDiscover(ctx context.Context, caller *callerInfo) (*discoverResponse, error) {
	// Only the caller knows whether its disk is empty. It then copies the records, and otherwise stops.
	admissionErr := s.acceptNode(ctx, caller)
	if admissionErr != nil && !errors.Is(admissionErr, errBannedCaller) {
		return nil, admissionErr
	}
	view := s.getMap()
	if admissionErr == nil && view.Version > 0 && caller.MapVersion > view.Version {
		s.requestExchange(caller.Identity) // This node's own map may list no running node.
	}
	response := &discoverResponse{
		IsUnconfirmed: !s.keyLease.isValid(time.Now()), PendingRequests: s.Directory.updatePendingRequests(), Recoveries: s.describeRecoveries(caller),
	}
	switch {
	case view.Version == 0 && caller.MapVersion > 0 && s.hasSynced.Load():
		// This node's seeds had no map. If every seed has lost its disk, only their callers have one.
		// A rejection of this node must not stop the caller.
		if err := s.fetchMap(ctx, s.Network.Seed(caller.Identity.Address)); err != nil {
			return nil, status.Errorf(status.Unavailable, "node %s has no map and cannot fetch that of its caller: %v", s.Identity.Name, err)
		}
	case view.Version == 0:
	case caller.PreparedClusterID == view.ClusterID: // The caller has the first map, and only needs to activate it.
		response.Update = &plan.Update{ClusterID: view.ClusterID}
	default:
		response.Update, response.Announced = view.GetChanges(caller.MapVersion), s.Directory.listAnnouncements()
	}
	return response, nil
}

// listSampleMembers returns the members that follow this node in the map. Node ids are hashes, so those are a random sample.
func (s *Service) listSampleMembers() []plan.Node {
	nodes := s.getMap().Nodes
	start := slices.IndexFunc(nodes, func(node plan.Node) bool { return node.ID == s.self }) + 1
	members := slices.DeleteFunc(slices.Concat(nodes[start:], nodes[:start]), func(node plan.Node) bool { return node.ID == s.self || node.Removed })
	return members[:min(len(members), maxSampleSize)]
}

// fetchMapFromEach calls onAnswer concurrently for each of members that answers within callTimeout.
func (s *Service) fetchMapFromEach(ctx context.Context, members []plan.Node, onAnswer func(*plan.Node)) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range members {
		calls.Go(func() {
			if s.fetchMap(ctx, s.Network.Peer(member.ID)) == nil {
				onAnswer(&member)
			}
		})
	}
	calls.Wait()
}
