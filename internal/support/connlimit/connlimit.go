// Package connlimit keeps connections that do no work from using up a process's descriptors.
//
// A Limiter admits a bounded number of connections. At the bound it closes an old one that is not
// busy, so idle, unauthenticated and trickling clients cannot keep a new client out. The caller
// marks a connection busy only while something else bounds such connections.
package connlimit

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/budget"
)

const (
	// clientConnectionBytes approximates the heap of an idle or waiting client.
	clientConnectionBytes = 32 << 10
	maxPeerHandshakes     = 1024
)

var processStart = time.Now()

var evictionCounters = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "gitfleet_connection_evictions_total", Help: "Connections that did no work and were closed to admit a new one.",
}, []string{"listener"})

// GetClientLimit returns the number of client connections. They take a third of the descriptors, and
// their temporary files another third. The rest is for peers, workers and stored files.
func GetClientLimit() int {
	return int(min(getDescriptorLimit()/3, uint64(budget.ClientConnections.GetBytes()/clientConnectionBytes)))
}

// GetHandshakeLimit returns the number of peer connections that have not authenticated yet.
func GetHandshakeLimit() int { return int(min(getDescriptorLimit()/16, maxPeerHandshakes)) }

// GetFileCacheLimit returns the number of files, up to maxCount, that each of the node's two caches of open files keeps.
func GetFileCacheLimit(maxCount int) int { return int(min(getDescriptorLimit()/8, uint64(maxCount))) }

func getDescriptorLimit() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return limit.Cur
}

// Limiter bounds the connections of one listener. It is safe for concurrent use.
type Limiter struct {
	limit     int
	evictions prometheus.Counter

	mutex sync.Mutex
	// entries is the clock of a second-chance eviction, whose hand is at the front.
	entries list.List
}

// NewLimiter returns a limiter whose name appears in metrics.
func NewLimiter(name string, limit int) *Limiter {
	return &Limiter{limit: limit, evictions: evictionCounters.WithLabelValues(name)}
}

// Entry is an admitted connection. The methods of a nil Entry do nothing.
type Entry struct {
	limiter *Limiter
	abort   func()
	evict   func()
	evicted chan struct{}
	element *list.Element
	state   atomic.Int32
	// usedAt is when the connection was added or last stopped being busy, as a duration since processStart.
	usedAt atomic.Int64
}

const (
	idle int32 = iota
	// recentlyBusy survives one pass of the clock, so a command is not cut between two requests.
	recentlyBusy
	busy
)

// Add admits a connection, and aborts another if the limit requires it. If all others are busy, it
// aborts the new one and returns nil. The caller calls Remove when the connection has ended.
// abort closes the connection. It must not block, and may be called at any time and repeatedly.
func (l *Limiter) Add(abort func()) *Entry { return l.AddWithEviction(abort, abort) }

// AddWithEviction is Add for a connection that answers its client before it yields to another. The limiter
// calls evict instead of abort, at most once, and stops counting the connection. evict must not block.
func (l *Limiter) AddWithEviction(abort, evict func()) *Entry {
	added := &Entry{limiter: l, abort: abort, evict: evict, evicted: make(chan struct{})}
	added.usedAt.Store(int64(time.Since(processStart)))
	l.mutex.Lock()
	var evicted *Entry
	if l.entries.Len() >= l.limit {
		if evicted = l.removeIdle(); evicted == nil {
			evicted = added
		}
	}
	if evicted != added {
		added.element = l.entries.PushBack(added)
	}
	l.mutex.Unlock()
	if evicted != nil {
		evicted.finishEviction()
	}
	if evicted == added {
		return nil
	}
	return added
}

func (e *Entry) finishEviction() {
	e.limiter.evictions.Inc()
	close(e.evicted)
	e.evict()
}

// MakeRoom reports whether an Add would evict nothing. For that it evicts a connection that has not been busy for minIdleTime, if necessary.
func (l *Limiter) MakeRoom(minIdleTime time.Duration) bool {
	l.mutex.Lock()
	hasRoom, latestUse := l.entries.Len() < l.limit, int64(time.Since(processStart)-minIdleTime)
	for element := l.entries.Front(); element != nil && !hasRoom; element = element.Next() {
		if entry := element.Value.(*Entry); entry.state.Load() != busy && entry.usedAt.Load() <= latestUse {
			l.entries.Remove(element)
			l.mutex.Unlock()
			entry.finishEviction()
			return true
		}
	}
	l.mutex.Unlock()
	return hasRoom
}

func (l *Limiter) removeIdle() *Entry {
	for range 2 * l.entries.Len() {
		front := l.entries.Front()
		entry := front.Value.(*Entry)
		if entry.state.Load() == idle {
			l.entries.Remove(front)
			return entry
		}
		entry.state.CompareAndSwap(recentlyBusy, idle)
		l.entries.MoveToBack(front)
	}
	return nil
}

// Count returns the number of admitted connections.
func (l *Limiter) Count() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries.Len()
}

// SetBusy protects the connection from eviction, or ends that.
func (e *Entry) SetBusy(isBusy bool) {
	if e != nil && isBusy {
		e.state.Store(busy)
	} else if e != nil {
		e.usedAt.Store(int64(time.Since(processStart)))
		e.state.Store(recentlyBusy)
	}
}

// Abort closes the connection. It does not block.
func (e *Entry) Abort() {
	if e != nil {
		e.abort()
	}
}

// GetEvictionSignal returns a channel that is closed when the connection is evicted.
func (e *Entry) GetEvictionSignal() <-chan struct{} {
	if e == nil {
		return nil
	}
	return e.evicted
}

// Remove stops counting the connection. It is idempotent.
func (e *Entry) Remove() {
	if e != nil {
		e.limiter.mutex.Lock()
		defer e.limiter.mutex.Unlock()
		e.limiter.entries.Remove(e.element) // This ignores an element that has been removed.
	}
}

type contextKey struct{}

// NewContext returns the context for the requests of the connection.
func NewContext(ctx context.Context, entry *Entry) context.Context {
	return context.WithValue(ctx, contextKey{}, entry)
}

// FromContext returns the entry that was passed to NewContext, or nil.
func FromContext(ctx context.Context) *Entry {
	entry, _ := ctx.Value(contextKey{}).(*Entry)
	return entry
}
