package gitservice

// queueKind names a queue of admission.Controller. A request enters continuationQueue once its body has arrived.
type queueKind uint8

const (
	// noQueue is for an operator's requests, which an overloaded or fenced node must answer.
	noQueue queueKind = iota
	initialQueue
	continuationQueue
	contentQueue
)

// WorkClass is the policy for one kind of request. See journal/design/uncharged-work.md for the costs.
type WorkClass struct {
	// Operation is the label of its metrics.
	Operation string
	// IsFeed is set if a request lasts until its client leaves.
	IsFeed bool

	queue queueKind
	// callCount is the number of calls to owners and workers that its repository pays for.
	callCount int
	// isShared charges the account of its endpoint, even if it names a repository.
	isShared bool
	// hasOwnSlotAccount lets its requests take slots side by side, like those of different repositories.
	hasOwnSlotAccount bool
	// isAuxiliary is shardapi.Target.IsAuxiliary.
	isAuxiliary bool
	// servesLastNode accepts a token without the confirmation of other nodes, which the last survivor cannot get.
	servesLastNode bool
}

const (
	// CreationEntryCount is the number of log entries of a fork or a deletion.
	CreationEntryCount = 3
	// feedStartCallCount counts the connection of a feed, the read of its position and its first poll.
	feedStartCallCount = 3
)

// The work classes.
var (
	AdvertiseWork = &WorkClass{Operation: "advertise", queue: initialQueue, callCount: 1}
	FetchWork     = &WorkClass{Operation: "fetch", queue: continuationQueue, callCount: 1}
	PushWork      = &WorkClass{Operation: "push", queue: continuationQueue, callCount: 1}

	ForkWork     = &WorkClass{Operation: "fork", queue: initialQueue, isShared: true, hasOwnSlotAccount: true}
	CatalogWork  = &WorkClass{Operation: "catalog", queue: initialQueue, callCount: 1}
	DeletionWork = &WorkClass{Operation: "catalog", queue: initialQueue, callCount: CreationEntryCount}
	ListingWork  = &WorkClass{Operation: "catalog", queue: contentQueue, callCount: 1}

	// A content request crosses two HTTP connections between the gateway and a worker, which costs three calls.
	ContentWork = &WorkClass{Operation: "content", queue: contentQueue, callCount: 3}
	CommitWork  = &WorkClass{Operation: "content", queue: contentQueue, callCount: 6}
	MergeWork   = &WorkClass{Operation: "content", queue: contentQueue, callCount: 16}
	FeedWork    = &WorkClass{Operation: "feed", queue: contentQueue, callCount: 1, isAuxiliary: true, IsFeed: true}

	CollectionWork = &WorkClass{Operation: "admin", queue: contentQueue, callCount: 8, isAuxiliary: true}
	ScanWork       = &WorkClass{Operation: "admin", queue: contentQueue, callCount: 1, isAuxiliary: true}
	BackupWork     = &WorkClass{Operation: "backup"}
	OperatorWork   = &WorkClass{Operation: "admin"}
	RecoveryWork   = &WorkClass{Operation: "admin", servesLastNode: true}
)
