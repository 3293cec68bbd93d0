package worker

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/wait"
)

// slot is a worker that is replaced when it dies.
type slot struct {
	supervisor *supervisor
	settings   settings
	// isPermanent starts the replacement at once rather than for the next call.
	isPermanent bool

	current    atomic.Pointer[process]
	startMutex sync.Mutex
}

// getProcess returns the slot's worker, which it starts if necessary. A replacement starts
// only after its predecessor has exited, so the two never write the same file.
func (s *slot) getProcess() (*process, error) {
	if current := s.current.Load(); current.isConnected() {
		return current, nil
	}
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	if current := s.current.Load(); current.isConnected() {
		return current, nil
	} else if current != nil {
		<-current.exited
	}
	started, err := s.supervisor.startProcess(s.settings)
	if err != nil {
		return nil, err
	}
	s.current.Store(started)
	if s.isPermanent {
		go s.replaceAfterExit(started)
	}
	return started, nil
}

// replaceAfterExit retries until it succeeds, because a node without workers receives no calls.
func (s *slot) replaceAfterExit(previous *process) {
	<-previous.exited
	backoff := wait.Backoff{Initial: restartDelay, Max: failureGap / 4}
	for {
		time.Sleep(backoff.NextDelay())
		if _, err := s.getProcess(); err == nil || errors.Is(err, errClosed) {
			return
		}
	}
}
