package budget

// WorkerBytes is the limit of each worker's cgroup.
const WorkerBytes = 128 << 20

// The budgets of a shared worker. Each names the code that enforces it. See journal/design/worker-memory.md.
const (
	// ResidentBytes is for actors and inherited layers, those in use included (actor.residentSet).
	// The object cache borrows the unused part.
	ResidentBytes = 32 << 20
	// ObjectCacheBytes is for inflated objects, and RebuiltEntryCacheBytes for pack entries (odb.Cache).
	ObjectCacheBytes       = 11 << 20
	RebuiltEntryCacheBytes = 4 << 20
	// ReachableSetCacheBytes is for the visible objects of restricted forks (actor.derivedCache).
	ReachableSetCacheBytes = 1 << 20
	// HistorySearchCacheBytes is for the parts of those that a search has found (visibility.searches).
	HistorySearchCacheBytes = 1 << 20

	// ShortCallsBytes and LongCallsBytes are for what running calls charge (Pool).
	ShortCallsBytes = 6 << 20
	LongCallsBytes  = 16 << 20

	// ActorRequestsBytes and DatabaseRequestsBytes are for the memory that follows from a request
	// alone. The node reserves it before it sends the request (worker.sharedWorker).
	ActorRequestsBytes    = 6 << 20
	DatabaseRequestsBytes = 10 << 20
	// MaxActorCalls and MaxDatabaseCalls bound the calls in progress (worker.sharedWorker).
	// CallBytes covers the stack of one, and a request that is too small to be reserved.
	MaxActorCalls    = 768
	MaxDatabaseCalls = 256
	CallBytes        = 12 << 10

	// MaxLoads bounds the requests for effects, and separately those for layers (actor.Host).
	// The node omits a response above UnchargedResponseBytes until the call has charged it.
	MaxLoads               = 8
	UnchargedResponseBytes = 128 << 10
	// UnsentBytes of responses delay new calls (transport.Conn.WaitForQueue).
	UnsentBytes = 512 << 10

	// RuntimeBytes is what an idle worker occupies, plus kernel structures and the uncharged
	// allocations of the running goroutines.
	RuntimeBytes = 12 << 20
	// GarbageBytes is the least room for unreachable objects and for the page cache.
	GarbageBytes = 12 << 20
)

// The limits of one actor or call in a shared worker. Beyond them it runs in an exclusive worker.
const (
	// MaxLayerBytes bounds a repository's own layer, and separately the sum of its inherited layers.
	MaxLayerBytes = 6 << 20
	// A call is long once its memory or its work exceeds shortCallBytes. The unit of work is one
	// inflated and hashed byte, so that is about 3 ms, and maxWorkBytes about 50 ms.
	shortCallBytes = 1 << 20
	maxWorkBytes   = 16 << 20
	maxLongCalls   = 2
	// cheapWorkBytes takes about as long as the limiter lets any call run.
	cheapWorkBytes = shortCallBytes / 2
)

// SumBudgets returns the memory of a shared worker whose budgets are all used up.
func SumBudgets() int64 {
	const responseCopyCount = 2 // The received frame and its decoded form.
	return ResidentBytes + ObjectCacheBytes + RebuiltEntryCacheBytes + ReachableSetCacheBytes + ShortCallsBytes + LongCallsBytes +
		ActorRequestsBytes + DatabaseRequestsBytes + (MaxActorCalls+MaxDatabaseCalls)*CallBytes +
		2*MaxLoads*responseCopyCount*UnchargedResponseBytes + UnsentBytes + RuntimeBytes + GarbageBytes
}
