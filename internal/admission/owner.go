package admission

import (
	"sync"
	"time"

	"gitfleet/internal/scheduler"
)

const (
	// minOwnerSlots is below minSlots, so one slow owner cannot occupy all slots of a gateway.
	minOwnerSlots = minSlots / 2
	// ownerTargetLatency is above targetLatency, so gateways refuse first when all nodes are overloaded.
	ownerTargetLatency = 500 * time.Millisecond
)

var ownerRefusals = scheduler.GetRefusalCounter("owner")

// OwnerLoad detects that one node receives more requests for its repositories than it can
// serve. A gateway cannot, because those are a minority of its requests. It counts repositories
// and not requests, so a few busy repositories cause no refusal of the others.
type OwnerLoad struct {
	limit *adaptiveLimit

	mutex        sync.Mutex
	slots        int
	runningByKey keyCounts
}

// NewOwnerLoad returns the load of an idle node.
func NewOwnerLoad() *OwnerLoad {
	return &OwnerLoad{limit: newAdaptiveLimit(minOwnerSlots, maxSlots, ownerTargetLatency), slots: maxSlots, runningByKey: keyCounts{}}
}

// AdmitOperation reports whether a new operation may start.
func (o *OwnerLoad) AdmitOperation() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.runningByKey) >= o.slots {
		ownerRefusals.Inc()
		return false
	}
	return true
}

// BeginRequest counts a request for the repository key. The caller passes the result to EndRequest.
func (o *OwnerLoad) BeginRequest(key string) (start time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.runningByKey.addCount(key, 1)
	return time.Now()
}

// EndRequest ends a request that BeginRequest counted.
func (o *OwnerLoad) EndRequest(key string, step Step, start time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.runningByKey.addCount(key, -1)
	o.slots, _ = o.limit.recordRequest(step, start)
}

// keyCounts holds positive counts.
type keyCounts map[string]int

func (k keyCounts) addCount(key string, delta int) {
	if count := k[key] + delta; count > 0 {
		k[key] = count
	} else {
		delete(k, key)
	}
}
