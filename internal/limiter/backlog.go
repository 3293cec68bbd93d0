package limiter

import (
	"time"

	"gitfleet/internal/support/threads"
)

// maxBacklogElasticShare of the CPUs is twice what elastic work keeps on a node that small requests saturate.
const maxBacklogElasticShare = 2 * minElasticShare

// reportBacklog omits a delay that elastic work may cause, because less of that work is then the remedy.
func (l *Limiter) reportBacklog(schedulingDelay time.Duration) {
	if l.controller.usage > maxBacklogElasticShare*float64(l.cpuCount) {
		schedulingDelay = 0
	}
	threads.RecordSchedulingDelay(schedulingDelay)
}
