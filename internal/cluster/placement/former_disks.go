package placement

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// A command can give up the former disk of a node that is running. Only the process tells that disk from the present
// one, so a record that reached the others first would ban the present disk after a restart. Each such node therefore gets
// a record of its own, which it stores before any other node has it. Later records admit the node by its name.

// banFormerDiskMethod is storeRecoveriesMethod, but only the process in Emptied of the last record accepts it.
var banFormerDiskMethod = transport.NewMethod[nodeRecoveries, empty](227).WithTimeout(callTimeout)

// banFormerDisks bans the former disk of each node that the command has named and that is running.
func (s *Service) banFormerDisks(ctx context.Context, surveyed *survey) error {
	for _, node := range surveyed.lost {
		identity, isRunning := surveyed.identities[node]
		if !isRunning {
			continue
		}
		record := s.newRecoveryRecord(&survey{observation: surveyed.observation, view: surveyed.view, lossCommand: new(lossCommand)})
		record.Members = slices.DeleteFunc(record.Members, func(member model.NodeID) bool { return member == node })
		record.Emptied = []plan.Identity{identity}
		if node != s.self {
			request := &nodeRecoveries{Node: s.Identity, Records: append(slices.Clip(s.Directory.getRecoveries().records), record)}
			if _, err := banFormerDiskMethod.Call(ctx, s.Network.Peer(node), request); err != nil {
				return status.Errorf(status.OutcomeUnknown, "node %s did not store the ban of its former disk; repeat the command once it is running: %v", identity.Name, err)
			}
		}
		if err := s.storeRecoveries(recoveryRecords{record}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) handleBanFormerDisk(_ context.Context, sender *nodeRecoveries) (*empty, error) {
	if last := len(sender.Records) - 1; last < 0 || !slices.Contains(sender.Records[last].Emptied, s.Identity) {
		return nil, status.Errorf(status.Conflict, "node %s has restarted since the command asked it", s.Identity.Name)
	}
	return &empty{}, s.adoptRecoveries(sender)
}
