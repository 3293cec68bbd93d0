package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/support/idlepool"
)

// slowSavingMachine finishes a checkpoint after an hour, even if that is canceled.
type slowSavingMachine struct {
	StateMachine
	isSaving atomic.Bool
}

func (m *slowSavingMachine) BeginCheckpoint(Position) func(context.Context) error {
	m.isSaving.Store(true)
	return func(context.Context) error {
		time.Sleep(time.Hour)
		m.isSaving.Store(false)
		return nil
	}
}

func TestApplication_StartInstall_waitsForTheCheckpointOfTheReplacedState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, machine := &Host{ctx: t.Context(), log: new(wal.Log), applicationPool: idlepool.New((*application).runTasks)}, new(slowSavingMachine)
		host.executor.isRunning = true // The reports stay queued, because there is no replica.
		a := newApplication(host, machine, 0)
		a.install = func() error {
			assert.False(t, machine.isSaving.Load(), "the checkpoint could overwrite the snapshot")
			return nil
		}
		defer host.applicationPool.Close()
		a.StartCheckpoint(Position{})
		a.StartInstall()
		a.stop()
		assert.Nil(t, a.install, "the snapshot was not installed")
	})
}

func TestApplication_findLocation_locatesNoEntryOfAReplacedState(t *testing.T) {
	a := newApplication(&Host{ctx: t.Context()}, nil, 4)
	a.locations = []wal.Location{{Offset: 50}}
	for index, expected := range map[uint64]bool{4: false, 5: true, 6: false} {
		_, isFound := a.findLocation(index)
		assert.Equal(t, expected, isFound, "index %d", index)
	}
	a.resetLocations(9)
	for _, index := range []uint64{5, 10} {
		_, isFound := a.findLocation(index)
		assert.False(t, isFound, "index %d", index)
	}
}
