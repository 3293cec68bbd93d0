package worker

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/cgroup"
)

// restartDelay separates unrequested restarts of a worker that keeps dying.
const restartDelay = 100 * time.Millisecond

var errClosed = status.Errorf(status.Unavailable, "the worker pool is closed")

// supervisor starts worker processes and cleans up after them.
type supervisor struct {
	mux      *transport.Mux
	cgroups  *cgroup.Hierarchy
	failures failureSeries

	mutex sync.Mutex
	// processes is in order of start. It is read without mutex, which is held during an exec that may hang.
	processes atomic.Pointer[[]*process]
	closed    bool
	unreaped  sync.WaitGroup
}

// startProcess returns a worker that is in its cgroup and ready for calls.
func (s *supervisor) startProcess(config settings) (*process, error) {
	start := time.Now()
	started, err := s.addProcess(config)
	if err == nil {
		go s.watchProgress(started)
		if err = started.attachCgroup(s.cgroups); err == nil {
			err = started.waitUntilReady()
		}
		started.reportStart()
		go s.reapProcess(started)
		if err != nil {
			started.stop()
		}
	}
	if err != nil {
		s.failures.recordFailure(start)
		return nil, fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "start worker"), err)
	}
	return started, nil
}

func (s *supervisor) addProcess(config settings) (*process, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return nil, errClosed
	}
	started, err := spawnProcess(config, s.mux)
	if err == nil {
		s.processes.Store(new(append(slices.Clone(s.listProcesses()), started)))
		s.unreaped.Add(1)
	}
	return started, err
}

func (s *supervisor) reapProcess(p *process) {
	defer s.unreaped.Done()
	defer close(p.exited)
	<-p.conn.Done()
	p.stop()
	p.exitState, _ = p.child.Wait() // It fails only for a process that has been reaped.
	_ = p.acceptSocket.Close()
	p.httpClient.CloseIdleConnections()
	p.reportExit()
	if p.group != nil {
		if err := p.group.Remove(); err != nil {
			slog.Warn("cannot remove the cgroup of a worker", "pid", p.getPID(), "error", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.processes.Store(new(slices.DeleteFunc(slices.Clone(s.listProcesses()), func(other *process) bool { return other == p })))
}

func (s *supervisor) listProcesses() []*process {
	if processes := s.processes.Load(); processes != nil {
		return *processes
	}
	return nil
}

func (s *supervisor) close() {
	s.mutex.Lock()
	s.closed = true
	s.mutex.Unlock()
	for _, p := range s.listProcesses() {
		p.stop()
	}
	s.unreaped.Wait()
}
