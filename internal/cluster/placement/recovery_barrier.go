package placement

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// Each command that gives data up passes two barriers, and no timeout replaces a node's answer at either:
//
//  1. banDisks: every survivor has disconnected from the lost nodes. Whatever a shard confirms from then on
//     is on the survivors' disks, so the command cannot drop it.
//  2. announceEpochs: every survivor knows which shards will reopen, and its owners check the layers that their
//     forks inherit from those again. By the first barrier, such a check stays valid.

// discoveryRoundCount is the number of rounds in which the running members call a node that has returned.
// The first two can fall into the backoff of a failed dial.
const discoveryRoundCount = 3

// survey is what the nodes have answered to a command that gives data up.
type survey struct {
	*observation
	view *mapView
	// identities has the process of each node that has answered.
	identities map[model.NodeID]plan.Identity
	*lossCommand
}

// lossCommand is what the surveys of one command share.
type lossCommand struct {
	// lost has the nodes that the command names.
	lost         []model.NodeID
	hasStoredBan bool
	// mayBeApplied is set before the first record is stored, and once a removal has committed.
	mayBeApplied bool
	// recoveryIDs has the id of the record that permits each shard to reopen.
	recoveryIDs map[model.ShardID]string
}

// convertError returns the error of the command, whose last step has returned err. A ban is permanent, so no refusal may follow one.
func (c *lossCommand) convertError(err error) error {
	if err != nil && c.mayBeApplied {
		return status.MarkOutcomeUnknown(err)
	}
	return err
}

// surveyNodes asks every member. It first copies the newest map that any of them has, so that it overlooks none.
func (s *Service) surveyNodes(ctx context.Context, lost []model.NodeID) *survey {
	// Members that have joined while this node was down are in no map that it can fetch until they have called it.
	wait.Sleep(ctx, discoveryRoundCount*getIdleInterval(len(s.getMap().Nodes))-time.Since(s.startTime))
	for {
		members := s.getMap().ListMembers()
		surveyed := s.askNodes(ctx, members, &lossCommand{lost: lost, recoveryIDs: map[model.ShardID]string{}})
		if slices.Equal(surveyed.view.ListMembers(), members) {
			return surveyed
		}
	}
}

// repeatSurvey asks only the survivors, so that it does not wait for the lost nodes again. They include the nodes
// that have joined since previous.
func (s *Service) repeatSurvey(ctx context.Context, previous *survey) *survey {
	current := *previous
	current.view = s.getMap()
	return s.askNodes(ctx, s.listSurvivors(&current), previous.lossCommand)
}

// askNodes gives each node the full timeout, because without a placement leader the map's liveness is outdated.
func (s *Service) askNodes(ctx context.Context, nodes []model.NodeID, command *lossCommand) *survey {
	allLive := *s.getMap().Map
	allLive.Nodes = slices.Clone(allLive.Nodes)
	for index := range allLive.Nodes {
		allLive.Nodes[index].Liveness = plan.Live
	}
	answers, identities := s.queryNodes(ctx, &allLive, nodes), map[model.NodeID]plan.Identity{}
	for _, answer := range answers {
		if described := answer.Description; described != nil && described.CallerInfo.ClusterID == allLive.ClusterID {
			identities[answer.Node] = described.CallerInfo.Identity
			if described.CallerInfo.MapVersion > s.getMap().Version {
				_ = s.fetchMap(ctx, s.Network.Peer(answer.Node)) // A node that fails now also fails at a barrier.
			}
		}
	}
	view := s.getMap()
	return &survey{newObservation(view.Map, answers), view, identities, command}
}

// listSurvivors returns the nodes that must store each record: those that have answered, and the members that no command has named.
func (s *Service) listSurvivors(surveyed *survey) (survivors []model.NodeID) {
	records := s.Directory.getRecoveries().records
	for _, node := range surveyed.view.Nodes {
		// Once the ban is stored, a later process of a named node has joined on an empty disk.
		isLost := records.hasLost(node.Identity) || !surveyed.hasStoredBan && slices.Contains(surveyed.lost, node.ID)
		if surveyed.responded[node.ID] || !node.Removed && !isLost {
			survivors = append(survivors, node.ID)
		}
	}
	return survivors
}

// checkSurvivors returns status.Conflict unless every survivor has answered and can store a record.
func (s *Service) checkSurvivors(surveyed *survey) error {
	var silent []model.NodeID
	for _, node := range s.listSurvivors(surveyed) {
		if !surveyed.responded[node] {
			silent = append(silent, node)
		}
	}
	if len(silent) > 0 {
		return status.Errorf(status.Conflict, "%s did not answer, and no shard reopens before every node that is not lost knows of it. "+
			"Start such a node. If its disk is lost, name it in force-recover --lost", s.describeNodes(silent))
	}
	return nil
}

func (s *Service) describeNodes(nodes []model.NodeID) string {
	var names []string
	for _, node := range nodes {
		names = append(names, s.Directory.GetNodeName(node))
	}
	slices.Sort(names)
	if len(names) == 1 {
		return "node " + names[0]
	}
	return "nodes " + strings.Join(names, ",")
}

// newRecoveryRecord returns a record that bans every node which the command does not await, except the removed
// ones. Those are in no quorum, and copy the record before they connect to a member. A named node that is running
// is admitted too, so banFormerDisks precedes the storing of the record.
func (s *Service) newRecoveryRecord(surveyed *survey) recoveryRecord {
	record := recoveryRecord{ID: strings.ToLower(rand.Text()[:16]), ClusterID: surveyed.view.ClusterID}
	survivors := s.listSurvivors(surveyed)
	if surveyed.view.GetNode(s.self) == nil { // A node joins the map only through a placement leader.
		record.Members = append(record.Members, s.self)
	}
	for _, node := range surveyed.view.Nodes {
		_, isRunning := surveyed.identities[node.ID]
		switch {
		case slices.Contains(surveyed.lost, node.ID) && !isRunning:
			record.Lost = append(record.Lost, node.Identity)
		case node.Removed || slices.Contains(survivors, node.ID):
			record.Members = append(record.Members, node.ID)
		}
	}
	return record
}

// banDisks is the first barrier if nodes has every survivor.
func (s *Service) banDisks(ctx context.Context, surveyed *survey, nodes []model.NodeID) error {
	if !surveyed.hasStoredBan {
		surveyed.mayBeApplied = true
		if err := s.banFormerDisks(ctx, surveyed); err != nil {
			return err
		}
		if err := s.storeRecoveries(recoveryRecords{s.newRecoveryRecord(surveyed)}); err != nil {
			return err
		}
		surveyed.hasStoredBan = true
	}
	return s.distributeRecoveries(ctx, nodes)
}

// announceEpochs passes both barriers for those of shards that surveyed.recoveryIDs lacks, and adds them to it.
func (s *Service) announceEpochs(ctx context.Context, surveyed *survey, shards []model.ShardID) error {
	record, survivors := s.newRecoveryRecord(surveyed), s.listSurvivors(surveyed)
	record.Shards = slices.DeleteFunc(slices.Clone(shards), func(shard model.ShardID) bool { return surveyed.recoveryIDs[shard] != "" })
	if len(record.Shards) == 0 {
		return nil
	}
	if err := s.banDisks(ctx, surveyed, survivors); err != nil {
		return err
	}
	if err := s.storeRecoveries(recoveryRecords{record}); err != nil {
		return err
	}
	if err := s.distributeRecoveries(ctx, survivors); err != nil {
		return err
	}
	for _, shard := range record.Shards {
		surveyed.recoveryIDs[shard] = record.ID
	}
	return nil
}

// distributeRecoveries succeeds once each of nodes has stored every record of this node.
func (s *Service) distributeRecoveries(ctx context.Context, nodes []model.NodeID) error {
	var mutex sync.Mutex
	failures := map[model.NodeID]error{}
	var calls errgroup.Group
	calls.SetLimit(clientConcurrency)
	for _, node := range nodes {
		calls.Go(func() error {
			err := retryDuringElection(ctx, func(ctx context.Context) error {
				sender := &nodeRecoveries{Node: s.Identity, Records: s.Directory.getRecoveries().records}
				_, err := storeRecoveriesMethod.Call(ctx, s.Network.Peer(node), sender)
				return err
			})
			if mutex.Lock(); err != nil {
				failures[node] = err
			}
			mutex.Unlock()
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return status.Errorf(status.OutcomeUnknown, "the lost disks are banned, but %s did not store that, so no shard has reopened; repeat the command: %v",
			s.describeNodes(slices.Collect(maps.Keys(failures))), err)
	}
	return nil
}

// checkAnnounced refuses an order to reopen shard that has not passed the barriers, such as one of an earlier release.
func (s *Service) checkAnnounced(recoveryID string, shard model.ShardID) error {
	for _, record := range s.Directory.getRecoveries().records {
		if record.ID == recoveryID && slices.Contains(record.Shards, shard) {
			return nil
		}
	}
	return status.Errorf(status.Conflict, "node %s has no record of a recovery of shard %d; upgrade every running node, and repeat the command", s.Identity.Name, shard)
}
