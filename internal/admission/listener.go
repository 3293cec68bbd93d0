package admission

import (
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// excessConnectionCost is the number of connections within capacity that earn one beyond it.
	excessConnectionCost = 4
	maxConnectionCredit  = 256 * excessConnectionCost
	// maxAcceptDelay keeps a node answering whose requests make no progress.
	maxAcceptDelay       = 20 * time.Millisecond
	capacityPollInterval = 2 * time.Millisecond
)

var acceptDelaySeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_admission_accept_delay_seconds_total", Help: "Time in which an overloaded node accepted no TLS connection.",
})

// PacedListener bounds the share of the CPU that TLS handshakes of refused operations take. A
// handshake costs a third of an operation, so answering three times the capacity would leave
// nothing for the operations. The excess waits in the kernel's listen queue.
type PacedListener struct {
	net.Listener
	controller *Controller
	// credit belongs to the goroutine that calls Accept.
	credit int

	mutex sync.Mutex
	// pending holds the connections whose first request has not arrived.
	pending map[net.Conn]struct{}
}

// NewPacedListener returns the listener of an http.Server whose ConnState is RecordState.
func (c *Controller) NewPacedListener(listener net.Listener) *PacedListener {
	return &PacedListener{Listener: listener, controller: c, credit: maxConnectionCredit, pending: map[net.Conn]struct{}{}}
}

// Accept implements net.Listener.
func (l *PacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for start := time.Now(); !l.admitConnection() && time.Since(start) < maxAcceptDelay; {
		time.Sleep(capacityPollInterval)
		acceptDelaySeconds.Add(capacityPollInterval.Seconds())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending[conn] = struct{}{}
	return conn, nil
}

func (l *PacedListener) admitConnection() bool {
	l.mutex.Lock()
	pendingCount := len(l.pending)
	l.mutex.Unlock()
	switch {
	case pendingCount < l.controller.Initial.getSpareCapacity():
		l.credit = min(l.credit+1, maxConnectionCredit)
	case l.credit >= excessConnectionCost:
		l.credit -= excessConnectionCost
		l.controller.excessCount.Add(1)
	default:
		return false
	}
	return true
}

// RecordState is the http.Server.ConnState of the listener's server.
func (l *PacedListener) RecordState(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.pending, conn)
	// Excess connections that started no operation must not cause refusals after the overload.
	if excessCount := &l.controller.excessCount; state != http.StateActive && excessCount.Load() > int64(len(l.pending)) {
		excessCount.Store(int64(len(l.pending)))
	}
}
