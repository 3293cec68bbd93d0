package transport

import (
	"fmt"
	"os"
	"time"
)

// A dead or faulty peer fails its calls within seconds. These deadlines end the calls that a
// healthy one never answers. One timer for each connection enforces them, so a call pays for none.

const (
	// ShortTimeout suits a call that needs only memory and the log.
	ShortTimeout = 30 * time.Second
	// WorkTimeout suits a call that may queue for a worker and load a repository.
	WorkTimeout = 10 * time.Minute
	// defaultCallTimeout suits a call whose duration grows with a repository.
	defaultCallTimeout    = 6 * time.Hour
	deadlineCheckInterval = 2 * time.Second
	// streamStallTimeout limits the wait for the header of an HTTP response, and for each read of its body.
	streamStallTimeout = 5 * time.Minute
)

var (
	errCallTimeout   = fmt.Errorf("the method's timeout has passed: %w", os.ErrDeadlineExceeded)
	errStreamStalled = fmt.Errorf("the stream had no data for %v", streamStallTimeout)
)

// methodSpec is what a connection knows of a method.
type methodSpec struct {
	id      uint8
	timeout time.Duration
}

// WithTimeout returns m with a limit on the duration of its calls to other processes. It is enforced
// up to deadlineCheckInterval late. An overdue call fails with OutcomeUnknown. On a local connection
// it closes the connection, so that the caller can be sure that the handler ends.
func (m Method[Request, Response]) WithTimeout(timeout time.Duration) Method[Request, Response] {
	m.timeout = timeout
	return m
}

func (c *Conn) armDeadlineCheckLocked() {
	if !c.checksDeadlines {
		c.checksDeadlines = true
		time.AfterFunc(deadlineCheckInterval, c.checkDeadlines)
	}
}

func (c *Conn) checkDeadlines() {
	var overdue []uint64
	c.mutex.Lock()
	for id, call := range c.outgoing {
		if call.remainingTime <= 0 {
			overdue = append(overdue, id)
		}
		call.remainingTime -= deadlineCheckInterval
	}
	if c.checksDeadlines = false; len(c.outgoing) > 0 {
		c.armDeadlineCheckLocked()
	}
	isLocal := c.watchdog == nil
	c.mutex.Unlock()
	for _, id := range overdue {
		if overdueCalls.Inc(); isLocal {
			c.closeWithCause(errCallTimeout)
		}
		c.cancelCall(id, errCallTimeout)
	}
}
