package placement

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// A large cluster is divided into sections by node id. The nodes of a section reach the placement
// leader through its delegates, and the leader asks the delegates for the state of the nodes. So a
// leader of 1,000 nodes needs 64 connections, and sends a change of the map about as often.
// Delegates keep no state, and nodes with maps of different ages may choose different ones.
// See journal/design/reconnection-storm.md.
const (
	// sectionNodeCount is the largest mean size of a section.
	sectionNodeCount = 32
	delegateCount    = 2
)

// countSections returns a power of two, so that most changes of membership keep the delegates.
func (s *Service) countSections(view *mapView) model.NodeID {
	if len(view.Nodes) <= sectionNodeCount {
		return 1
	}
	return 1 << bits.Len(uint(len(view.Nodes)-1)/sectionNodeCount)
}

// listDelegates returns the delegates of the section of node. A cluster of one section has none.
func (s *Service) listDelegates(view *mapView, node model.NodeID) (delegates []model.NodeID) {
	sectionCount := s.countSections(view)
	if sectionCount == 1 {
		return nil
	}
	for _, candidate := range view.liveNodes {
		if len(delegates) < delegateCount && candidate%sectionCount == node%sectionCount {
			delegates = append(delegates, candidate)
		}
	}
	return delegates
}

// deliverReport calls the leader directly if this node is a delegate or can reach none. Slow delegates
// are a sign of overload, which a connection from each node to the leader would prolong.
func (s *Service) deliverReport(ctx context.Context, built *report) (*reportResponse, error) {
	delegates := s.listDelegates(s.getMap(), s.self)
	if slices.Contains(delegates, s.self) {
		delegates = nil
	}
	var slowDelegateErr error
	for range delegates {
		delegate := s.Network.Peer(delegates[s.delegateFailureCount%len(delegates)])
		response, err := forwardReportMethod.Call(ctx, delegate, built)
		if err != nil {
			s.delegateFailureCount++
		}
		if !isUnanswered(err) || errors.Is(err, transport.ErrConnecting) {
			return response, err
		}
		if mayBeSlow(delegate, err) {
			slowDelegateErr = err
		}
	}
	if slowDelegateErr != nil && !s.sampleThisNode() {
		return nil, slowDelegateErr
	}
	return callLeader(ctx, s, model.SystemShard, reportMethod, built)
}

func isUnanswered(err error) bool {
	code := status.GetCode(err)
	return code == status.Unavailable || code == status.OutcomeUnknown
}

// mayBeSlow reports whether a lack of CPU time on either node can explain err, the result of a call to endpoint.
func mayBeSlow(endpoint transport.Endpoint, err error) bool {
	return isUnanswered(err) && !status.Convert(err).IsNodeFault && !transport.IsUnreachable(endpoint)
}

// sampleThisNode returns true on about sectionNodeCount nodes if each node calls it once, and always in a smaller cluster.
func (s *Service) sampleThisNode() bool {
	return rand.IntN(max(len(s.getMap().Nodes), 1)) < sectionNodeCount
}

// handleForwardReport returns status.NotLeader if no leader answers. Otherwise the caller gets a map
// that is at least as new as the leader's was when the report arrived, as in a direct call.
func (s *Service) handleForwardReport(ctx context.Context, received *report) (*reportResponse, error) {
	view := s.getMap()
	if view.ClusterID != received.CallerInfo.ClusterID {
		return nil, status.Errorf(status.Unavailable, "node %s has no map of cluster %s", s.Identity.Name, received.CallerInfo.ClusterID)
	}
	forwarded := *received
	forwarded.CallerInfo.MapVersion = s.Directory.getBaseVersion()
	response, err := callLeader(ctx, s, model.SystemShard, reportMethod, &forwarded)
	if isUnanswered(err) {
		return nil, status.Errorf(status.NotLeader, "forward a report through node %s: %v", s.Identity.Name, err)
	}
	if err != nil {
		return nil, err
	}
	if err := s.adoptRecoveries(response.Recoveries); err != nil {
		return nil, err
	}
	s.Receiver.applyUpdate(response.Update)
	return &reportResponse{Update: s.getMap().GetChanges(received.CallerInfo.MapVersion), Recoveries: s.describeRecoveries(&received.CallerInfo)}, nil
}

// observeSections is observeNodes with one call for each section.
func (s *Service) observeSections(ctx context.Context, view *mapView, nodes []model.NodeID) *observation {
	sections := make([][]model.NodeID, s.countSections(view))
	for _, node := range nodes {
		index := node % model.NodeID(len(sections))
		sections[index] = append(sections[index], node)
	}
	answers := make([][]nodeAnswer, len(sections))
	var calls sync.WaitGroup
	for index, section := range sections {
		if len(section) > 0 {
			calls.Go(func() { answers[index] = s.querySection(context.WithoutCancel(ctx), view, section) })
		}
	}
	calls.Wait()
	return newObservation(view.Map, slices.Concat(answers...))
}

// querySection returns no answers if a delegate may be slow, because dialing every node instead would overload this one.
func (s *Service) querySection(ctx context.Context, view *mapView, nodes []model.NodeID) []nodeAnswer {
	hasSlowDelegate := false
	for _, id := range s.listDelegates(view, nodes[0]) {
		delegate := s.Network.Peer(id)
		response, err := queryNodesMethod.Call(ctx, delegate, &queryRequest{Nodes: nodes})
		if err == nil {
			return response.Answers
		}
		hasSlowDelegate = hasSlowDelegate || mayBeSlow(delegate, err)
	}
	if hasSlowDelegate {
		return nil
	}
	return s.queryNodes(ctx, view.Map, nodes)
}

// handleQueryNodes omits the nodes that have joined after the version of the cached map.
func (s *Service) handleQueryNodes(ctx context.Context, request *queryRequest) (*queryResponse, error) {
	view := s.getMap()
	if view.Version == 0 {
		return nil, status.Errorf(status.Conflict, "node %s has no map", s.Identity.Name)
	}
	nodes := slices.DeleteFunc(slices.Clone(request.Nodes), func(node model.NodeID) bool { return view.GetNode(node) == nil })
	return &queryResponse{Answers: s.queryNodes(ctx, view.Map, nodes)}, nil
}
