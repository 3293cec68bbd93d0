package admission

import (
	"slices"
	"strings"
	"sync"
	"time"

	"gitfleet/internal/support/scheduler"
)

const (
	// minOwnerSlots lets an owner whose disk takes ownerTargetLatency still finish 1,280 pushes a second.
	minOwnerSlots      = 128
	ownerTargetLatency = 100 * time.Millisecond
	// A window ends once it has lasted ownerWindow and contains windowRequestCount requests.
	ownerWindow        = 200 * time.Millisecond
	windowRequestCount = 32
	// maxSlowDuration outlasts the activations after a failover.
	maxSlowDuration = 3 * time.Second
)

var ownerRefusals = scheduler.GetRefusalCounter("owner")

// Step is the position of a request in its operation.
type Step uint8

// The steps. A first request, such as an advertisement, seldom needs a worker or the disk, so
// it stays fast when only those are overloaded.
const (
	FirstStep Step = iota
	LaterStep
)

// OwnerLoad detects that one node receives more requests for its repositories than it can
// serve. A gateway cannot, because those are a minority of its requests. It counts repositories
// and not requests, so a few busy repositories cause no refusal of the others, and it refuses
// only the namespaces that exceed an equal share.
type OwnerLoad struct {
	// usage finds the busy repositories, whose requests are slow because they wait for a throttle.
	usage *scheduler.UsageMeter

	mutex                           sync.Mutex
	requestCounts, repositoryCounts keyCounts
	// slots bounds the repositories with a running request. It falls while the median request
	// of either Step takes more than ownerTargetLatency.
	slots                 int
	windowStart, lastFast time.Time
	latencies             [LaterStep + 1]latencyCounts
}

type latencyCounts struct{ total, slow int }

func (c latencyCounts) isMajoritySlow() bool { return 2*c.slow > max(c.total, windowRequestCount/2) }

// NewOwnerLoad returns the load of an idle node.
func NewOwnerLoad() *OwnerLoad {
	return &OwnerLoad{usage: scheduler.NewUsageMeter(), slots: maxSlots, requestCounts: keyCounts{}, repositoryCounts: keyCounts{}, windowStart: time.Now(), lastFast: time.Now()}
}

// AdmitOperation reports whether a new operation on the repository name may start.
func (o *OwnerLoad) AdmitOperation(name string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.requestCounts) >= o.slots && o.repositoryCounts[getNamespace(name)]*len(o.repositoryCounts) >= o.slots {
		ownerRefusals.Inc()
		return false
	}
	return true
}

// BeginRequest counts a request for the repository name. The caller passes the result to EndRequest.
func (o *OwnerLoad) BeginRequest(name string) (start time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.requestCounts.addCount(name, 1) == 1 {
		o.repositoryCounts.addCount(getNamespace(name), 1)
	}
	return time.Now()
}

// EndRequest ends a request that BeginRequest counted.
func (o *OwnerLoad) EndRequest(name string, step Step, start time.Time) {
	now, key := time.Now(), scheduler.NewKey(name)
	wasBusy := o.usage.RecordRequest(key, now.Sub(start))
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.requestCounts.addCount(name, -1) == 0 {
		o.repositoryCounts.addCount(getNamespace(name), -1)
	}
	if o.latencies[step].total++; now.Sub(start) > ownerTargetLatency && !wasBusy {
		o.latencies[step].slow++
	}
	if o.latencies[FirstStep].total+o.latencies[LaterStep].total >= windowRequestCount && now.Sub(o.windowStart) >= ownerWindow {
		o.endWindow(now)
	}
}

func (o *OwnerLoad) endWindow(now time.Time) {
	isSlow := slices.ContainsFunc(o.latencies[:], latencyCounts.isMajoritySlow)
	if !isSlow || now.Sub(o.windowStart) > maxSlowDuration {
		o.slots, o.lastFast = min(o.slots*9/8, maxSlots), now
	} else if o.slots < maxSlots || now.Sub(o.lastFast) > maxSlowDuration {
		o.slots = max(min(o.slots, len(o.requestCounts))*3/4, minOwnerSlots)
	}
	o.windowStart = now
	clear(o.latencies[:])
}

func getNamespace(name string) string {
	namespace, _, _ := strings.Cut(name, "/")
	return namespace
}

// keyCounts holds positive counts.
type keyCounts map[string]int

// addCount returns the new count.
func (k keyCounts) addCount(key string, delta int) int {
	count := k[key] + delta
	if count > 0 {
		k[key] = count
	} else {
		delete(k, key)
	}
	return count
}
