package limiter

import "time"

// controller is the state of the one feedback loop, which endWindow runs.
type controller struct {
	windowStart time.Duration
	// reads sees the processors of all nodes from this gateway, and pushes the workers and disks of this owner's shards.
	reads, pushes latencyMeter
	// usage is the average rate at which elastic work takes the tokens of the busier bucket.
	usage float64
	slots int64
}

func newController(slots int64) controller {
	return controller{reads: newLatencyMeter(), pushes: newLatencyMeter(), slots: slots}
}

func (l *Limiter) endWindow(now time.Duration) {
	c := &l.controller
	elapsed := now - c.windowStart
	c.windowStart = now
	l.windowEnd.Store(int64(now + window))
	l.accounts.rotate(now)
	l.clients.endWindow(elapsed, l.cpuCount)

	used := max(l.cpu.endWindow(), l.disk.endWindow(), l.allowances.endWindow()-scaleDuration(elapsed, l.getAllowanceRate()))
	c.usage += (used.Seconds()/elapsed.Seconds() - c.usage) * min(gain*elapsed.Seconds()/window.Seconds(), 1)
	schedulingDelay := l.readSchedulingDelay()
	l.reportBacklog(schedulingDelay)
	isSaturated := schedulingDelay > quantum
	_, waitingCount := l.Slots.GetUsage()
	rate := l.computeRate(now, isSaturated && waitingCount > 0)
	l.cpu.setRate(rate, now)
	l.disk.setRate(rate, now)
	l.allowances.setRate(rate+l.getAllowanceRate(), now)
	rateGauge.Set(rate)
	l.repair.endWindow(elapsed, isSaturated)

	l.pushes.endWindow(now, l.getMaxPushes())
	c.slots = l.computeSlots(isSaturated, elapsed)
	l.Slots.SetCapacity(c.slots)
	l.operations.endWindow(now, elapsed, waitingCount)
}

func (l *Limiter) getMinRate() float64 { return minElasticShare * float64(l.cpuCount) }

// computeRate lowers the rate of elastic work while interactive work is slower than its target or has a
// backlog, and otherwise raises it.
func (l *Limiter) computeRate(now time.Duration, hasBacklog bool) float64 {
	c, rate, minRate := &l.controller, l.cpu.rate, l.getMinRate()
	hasElasticLoad := hasBacklog || c.usage > minRate/2
	isFrequent := c.reads.isFrequent || c.pushes.isFrequent
	for _, meter := range []*latencyMeter{&c.reads, &c.pushes} {
		if meter.endWindow(now, hasElasticLoad) && meter.targetRatio > 1 {
			rate = min(rate, c.usage*(1+gain)) / min(meter.targetRatio, 1+2*gain)
		}
	}
	switch targetRatio := max(c.reads.targetRatio, c.pushes.targetRatio); {
	case targetRatio == 0:
		return unlimitedRate
	case hasBacklog && isFrequent:
		rate = min(rate, c.usage) * (1 - gain)
	case targetRatio <= 1:
		rate *= 1 + gain
	}
	// A rate that has not been used says nothing, and a flood would start at it.
	if isFrequent {
		rate = min(rate, 2*c.usage+minRate)
	} else if rate > float64(l.cpuCount)+2*c.usage {
		return unlimitedRate
	}
	return max(rate, minRate)
}

// computeSlots shrinks the gateway while the node is saturated. More requests at once would only
// lengthen the runtime's run queue, which is not fair and which a request passes at each of its
// steps. A stall looks like saturation too, so the result binds only while the processors are busy (idle_processors.go).
func (l *Limiter) computeSlots(isSaturated bool, elapsed time.Duration) int64 {
	slots := l.controller.slots
	heldSlots, _ := l.Slots.GetUsage()
	switch {
	case elapsed > sustainedLoadWindow:
		return l.GetMaxSlots()
	case isSaturated:
		return max(int64(float64(min(slots, heldSlots))*(1-gain)), l.getMinSlots())
	}
	return min(int64(float64(slots)*(1+gain))+1, l.GetMaxSlots())
}

// IsStarved reports whether elastic work that got cpuTime in elapsed got less than its guaranteed share of one CPU.
func IsStarved(cpuTime, elapsed time.Duration) bool {
	return cpuTime < scaleDuration(elapsed, minElasticShare)
}

// HasInteractiveWork reports whether this node has lately served or stored small requests, which
// elastic work must then leave a short queue at the processors and the disk.
func (l *Limiter) HasInteractiveWork() bool {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	return now-max(l.controller.reads.lastSampleAt, l.controller.pushes.lastSampleAt) < sustainedLoadWindow && max(l.controller.reads.targetRatio, l.controller.pushes.targetRatio) > 0
}
