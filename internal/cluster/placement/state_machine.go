package placement

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// stateMachine is the local replica of the system shard.
type stateMachine struct {
	receiver *Receiver
	current  atomic.Pointer[plan.Map]
	// checkpoint equals the checkpoint file. Peers are served from it, so later damage to the
	// file does not block their snapshots.
	checkpoint atomic.Pointer[storedMap]
}

// OpenStateMachine loads the state of the system shard.
func (r *Receiver) OpenStateMachine() (multiraft.StateMachine, error) {
	stored, err := readMapFile(r.directory.getCheckpointPath())
	if err != nil {
		return nil, err
	}
	machine := &stateMachine{receiver: r}
	machine.checkpoint.Store(stored)
	machine.setMap(&stored.Map)
	r.machine.Store(machine)
	return machine, nil
}

func (m *stateMachine) GetCheckpoint() multiraft.Position { return m.checkpoint.Load().Position }

// Apply returns whether the entry changed the map. An update is a compare-and-swap on the
// version that it was planned from. An entry is the cluster version as one byte, and a plan.Update.
func (m *stateMachine) Apply(index uint64, data []byte) any {
	if len(data) == 0 {
		return false
	}
	if data[0] == 0 || data[0] > byte(model.SupportedClusterVersion) {
		panic(fmt.Sprintf("system shard entry %d has format version %d, expected 1 to %d", index, data[0], model.SupportedClusterVersion))
	}
	var update plan.Update
	if _, err := update.UnmarshalMsg(data[1:]); err != nil {
		panic(fmt.Sprintf("decode system shard entry %d: %v", index, err))
	}
	current := m.current.Load()
	if update.BaseVersion != current.Version {
		return false
	}
	m.setMap(current.Apply(&update))
	return true
}

func (m *stateMachine) setMap(next *plan.Map) {
	m.current.Store(next)
	m.receiver.applyUpdate(next.GetChanges(m.receiver.directory.getBaseVersion()))
}

func (m *stateMachine) BeginCheckpoint(position multiraft.Position) func(context.Context) error {
	stored := &storedMap{Position: position, Map: *m.current.Load()}
	return func(context.Context) error { return m.writeCheckpoint(stored) }
}

func (m *stateMachine) writeCheckpoint(stored *storedMap) error {
	if err := writeMapFile(m.receiver.directory.getCheckpointPath(), stored); err != nil {
		return err
	}
	m.checkpoint.Store(stored)
	return nil
}

func (m *stateMachine) FetchSnapshot(ctx context.Context, from model.NodeID) (multiraft.Position, func() error, error) {
	stored, err := getCheckpointMethod.Call(ctx, m.receiver.network.Peer(from), &empty{})
	if err != nil {
		return multiraft.Position{}, nil, err
	}
	install := func() error {
		if err := m.writeCheckpoint(stored); err != nil {
			return err
		}
		m.setMap(&stored.Map)
		return nil
	}
	return stored.Position, install, nil
}

func (m *stateMachine) Destroy() error { return os.RemoveAll(m.receiver.directory.getCheckpointPath()) }

func (s *Service) handleGetCheckpoint(context.Context, *empty) (*storedMap, error) {
	machine := s.Receiver.machine.Load()
	if machine == nil || machine.GetCheckpoint().Index == 0 {
		return nil, status.Errorf(status.Unavailable, "node %s has no checkpoint of the system shard", s.Identity.Name)
	}
	return machine.checkpoint.Load(), nil
}
