package limiter

import "time"

// Every tuning constant of load control is in this file. See journal/design/limiter.md.
const (
	// window is the period of the controller, and the time for which a bucket saves unused capacity.
	window = 50 * time.Millisecond
	// sustainedLoadWindow separates a lasting condition from a burst or a failover.
	sustainedLoadWindow = 2 * time.Second
	// maxWait is the longest expected wait for a bucket. Accounts and baselines are remembered for as long.
	maxWait = 2 * time.Minute
	// MaxGatewayWait bounds the sum of a small request's waits for the bucket and for slots of its gateway, and
	// maxExcessWait its wait at an owner whose repository exceeds its share. Together they are below a client's timeout of 30 s.
	MaxGatewayWait = 20 * time.Second
	maxExcessWait  = 8 * time.Second
	// gain is the fraction by which a limit or an average moves in one step.
	gain = 1.0 / 8

	// Elastic work may raise the latency of interactive work to maxSlowdown times its baseline,
	// and by at most maxAddedDelay.
	maxSlowdown   = 1.5
	maxAddedDelay = 10 * time.Millisecond
	// minElasticShare is the fraction of the node's CPUs that elastic work always gets.
	minElasticShare = 0.025
	// maxRepairShare is the fraction that the repair of replicas gets in addition, unless the node is saturated.
	maxRepairShare = 0.16
	// maxAllowanceShare is the fraction that pushes of many objects get in addition. One busy repository can take as much.
	maxAllowanceShare = maxRepositoryShare
	// maxAllowance is about the longest call of a shared worker.
	maxAllowance = 50 * time.Millisecond

	// quantum is the most CPU time that cheap work takes. It is also the time slice of a stream, and
	// so the longest that a goroutine waits for a processor while those are not saturated.
	quantum = time.Millisecond
	// maxBalance bounds the credit and the deficit of an account.
	maxBalance = 500 * time.Millisecond
	// maxRepositoryShare is the fraction of the node's CPUs up to which the cheap requests of a repository do not wait.
	maxRepositoryShare = 0.1

	// minSlotsPerCPU keeps enough requests in flight to fill the batches of a saturated node.
	minSlotsPerCPU = 16
	// maxBacklog operations of a burst may wait for a slot.
	maxBacklog = 1024

	// RequestCost is the CPU time that all nodes together spend on a small request, outside of workers.
	RequestCost = 300 * time.Microsecond
	// maxObjectCost is several times a worker's usual CPU time for one object of a small push.
	maxObjectCost = 100 * time.Microsecond
	// messageKiBCost is that for each KiB that is decoded, relayed or logged, and streamKiBCost for
	// each KiB that one node only copies, checksums and encrypts.
	messageKiBCost = 20 * time.Microsecond
	streamKiBCost  = time.Microsecond
)

// EstimateMessageCost returns the CPU time that the nodes spend on byteCount bytes of a request or a response.
func EstimateMessageCost(byteCount int) time.Duration {
	return time.Duration(byteCount) * messageKiBCost >> 10
}

// EstimateStreamCost returns the CPU time that one node spends on copying byteCount bytes.
func EstimateStreamCost(byteCount int64) time.Duration {
	return time.Duration(byteCount) * streamKiBCost >> 10
}

// EstimateWriteCost returns the CPU time that one node spends on receiving byteCount bytes into a file.
func EstimateWriteCost(byteCount int64) time.Duration { return 2 * EstimateStreamCost(byteCount) }

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
