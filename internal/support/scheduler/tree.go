package scheduler

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// historyLength is the number of idle accounts whose penalty a contended queue remembers.
const historyLength = 1024

// lane separates the waiting requests, so that a long one that may not start blocks no short one.
type lane uint8

const (
	shortLane lane = iota
	longLane
	laneCount
)

// node is the root, an account (a namespace, a family or a repository) or a request. An account
// exists while a request below it waits or holds units.
type node struct {
	parent *node
	// id is the field of Key at this depth, and pathHash combines it with those above.
	id, pathHash uint64
	// share bounds heldUnits, unless it is 0.
	share        int64
	heldUnits    int64
	waitingCount int
	// dueAt orders siblings that would hold equally many units, and sequence breaks its ties.
	dueAt    time.Duration
	sequence uint64

	// eligible holds the children that have a waiting request and are below their share.
	eligible [laneCount]nodeHeap
	// nextSize is the size of the request that is next below this node.
	nextSize [laneCount]int64
	// heapPosition is 1 + the index in parent.eligible, or 0.
	heapPosition [laneCount]int
	// backlog holds the children that have a waiting request. backlogIndex is the index in parent.backlog.
	backlog      []*node
	backlogIndex int

	// The other fields describe a request.
	request   Request
	state     requestState
	grantedAt time.Duration
	// list is Queue.reclaimable, Queue.demoted or nil.
	list         *requestList
	older, newer *node
	// result tells a waiting goroutine whether its request was granted.
	result chan bool
}

func newEmptyNode() node {
	return node{eligible: [laneCount]nodeHeap{{lane: shortLane}, {lane: longLane}}}
}

type accountKey struct {
	parent *node
	id     uint64
}

type penalty struct {
	pathHash uint64
	dueAt    time.Duration
}

// tree orders the waiting requests. It reuses its nodes, so a steady load allocates nothing.
type tree struct {
	root      node
	accounts  map[accountKey]*node
	freeNodes []*node
	// history is a direct-mapped cache, which is allocated at the first contention.
	history      *[historyLength]penalty
	lastSequence uint64
	// maxPenalty bounds how far an account goes behind its siblings.
	maxPenalty time.Duration
}

// addRequest returns the node of a request that neither waits nor holds units yet.
func (t *tree) addRequest(request Request, config *Config) *node {
	account := t.getAccount(&t.root, request.Key.Namespace, config.NamespaceShare)
	if request.Key.Family != 0 {
		account = t.getAccount(account, request.Key.Family, config.FamilyShare)
	}
	added := t.newNode(t.getAccount(account, request.Key.Repository, config.Share))
	added.request = request
	return added
}

func (t *tree) getAccount(parent *node, id uint64, share int64) *node {
	account := t.accounts[accountKey{parent, id}]
	if account == nil {
		account = t.newNode(parent)
		account.id, account.pathHash, account.share = id, (parent.pathHash^id)*0x9e3779b97f4a7c15, share
		t.accounts[accountKey{parent, id}] = account
	}
	return account
}

func (t *tree) newNode(parent *node) (created *node) {
	if count := len(t.freeNodes); count > 0 {
		created, t.freeNodes = t.freeNodes[count-1], t.freeNodes[:count-1]
	} else {
		created = new(newEmptyNode())
	}
	created.parent, created.dueAt = parent, 0
	return created
}

// removeRequest frees a request that neither waits nor holds units, and the accounts that only it used.
func (t *tree) removeRequest(request *node) {
	request.request, request.state = Request{}, pending
	t.freeNodes = append(t.freeNodes, request)
	for n := request.parent; n.parent != nil && n.heldUnits == 0 && n.waitingCount == 0; n = n.parent {
		delete(t.accounts, accountKey{n.parent, n.id})
		n.share = 0
		t.freeNodes = append(t.freeNodes, n)
	}
}

// isWithinShare reports whether size more units fit in the share. An account that holds nothing
// may exceed it, or a larger request would never run.
func (n *node) isWithinShare(size int64) bool {
	return n.share == 0 || n.heldUnits == 0 || n.heldUnits+size <= n.share
}

func (n *node) isWithinShares(size int64) bool {
	return n == nil || n.isWithinShare(size) && n.parent.isWithinShares(size)
}

func (t *tree) enqueue(request *node, now time.Duration) {
	for n := request; n.parent != nil; n = n.parent {
		if n.waitingCount++; n.waitingCount == 1 {
			n.backlogIndex, n.parent.backlog = len(n.parent.backlog), append(n.parent.backlog, n)
			if n != request {
				n.dueAt = max(n.dueAt, t.findPenalty(n))
			}
			t.moveBack(n, now)
		}
	}
	t.root.waitingCount++
	request.reorder(true)
}

func (t *tree) dequeue(request *node) {
	for n := request; n.parent != nil; n = n.parent {
		if n.waitingCount--; n.waitingCount == 0 {
			siblings := n.parent.backlog
			last := siblings[len(siblings)-1]
			siblings[n.backlogIndex], last.backlogIndex = last, n.backlogIndex
			n.parent.backlog = siblings[:len(siblings)-1]
		}
	}
	t.root.waitingCount--
	request.reorder(false)
}

// addUnits changes what the accounts of request hold. Each goes behind its waiting siblings, by
// delay for each of them.
func (t *tree) addUnits(request *node, units int64, now, delay time.Duration) {
	t.root.heldUnits += units
	for n := request.parent; n.parent != nil; n = n.parent {
		n.heldUnits += units
		if siblingCount := len(n.parent.backlog); siblingCount > 0 {
			t.moveBack(n, now+min(delay*time.Duration(siblingCount), t.maxPenalty))
			t.savePenalty(n)
		}
	}
	if t.root.waitingCount > 0 {
		request.reorder(false)
	}
}

func (t *tree) moveBack(n *node, dueAt time.Duration) {
	t.lastSequence++
	n.dueAt, n.sequence = max(n.dueAt, dueAt), t.lastSequence
}

func (t *tree) savePenalty(account *node) {
	if t.history == nil {
		t.history = new([historyLength]penalty)
	}
	t.history[account.pathHash>>32%historyLength] = penalty{account.pathHash, account.dueAt}
}

func (t *tree) findPenalty(account *node) time.Duration {
	if t.history != nil {
		if saved := t.history[account.pathHash>>32%historyLength]; saved.pathHash == account.pathHash {
			return saved.dueAt
		}
	}
	return 0
}

// reorder restores the heaps above a request after any change to it or its accounts.
func (n *node) reorder(isWaiting bool) {
	own := n.request.getLane()
	n.nextSize[own] = n.request.Size
	n.parent.eligible[own].update(n, isWaiting)
	for account := n.parent; account.parent != nil; account = account.parent {
		for l := range laneCount {
			children := account.eligible[l].nodes
			if len(children) > 0 {
				account.nextSize[l] = children[0].nextSize[l]
			}
			account.parent.eligible[l].update(account, len(children) > 0 && account.isWithinShare(account.nextSize[l]))
		}
	}
}

// findNext returns the request that is served next in l, or nil.
func (t *tree) findNext(l lane) (next *node) {
	for n := &t.root; len(n.eligible[l].nodes) > 0; n = next {
		next = n.eligible[l].nodes[0]
	}
	return next
}

// findExcess returns the waiting request that a full queue refuses: the newest one of the account
// with the most waiting requests, at each depth. In a tie that is arrived.
func (t *tree) findExcess(arrived *node) *node {
	n := &t.root
	for len(n.backlog) > 0 {
		own := arrived
		for own != nil && own.parent != n {
			own = own.parent
		}
		if own != nil && n.waitingCount == len(n.backlog) {
			return arrived // Every child has one request, which saves the scan.
		}
		n = slices.MaxFunc(n.backlog, func(a, b *node) int {
			return cmp.Or(cmp.Compare(a.waitingCount, b.waitingCount), cmp.Compare(a.sequence, b.sequence))
		})
		if own != nil && own.waitingCount == n.waitingCount {
			n = own
		}
	}
	return n
}

// countPreceding estimates how many requests below n round robin serves before a new one with the given ids.
func (t *tree) countPreceding(n *node, ids ...uint64) int {
	if n == nil {
		return 0
	}
	if len(ids) == 0 {
		return n.waitingCount
	}
	own := t.accounts[accountKey{n, ids[0]}]
	ownCount, siblingCount := t.countPreceding(own, ids[1:]...), len(n.backlog)
	if own != nil && own.waitingCount > 0 {
		siblingCount--
	}
	return min(n.waitingCount, ownCount+siblingCount*(ownCount+1))
}

// nodeHeap has first the node that would hold the fewest units after its next request.
type nodeHeap struct {
	lane  lane
	nodes []*node
}

func (h *nodeHeap) update(n *node, isMember bool) {
	switch position := n.heapPosition[h.lane]; {
	case isMember && position == 0:
		heap.Push(h, n)
	case isMember:
		heap.Fix(h, position-1)
	case position > 0:
		heap.Remove(h, position-1)
	}
}

func (h *nodeHeap) Len() int { return len(h.nodes) }

func (h *nodeHeap) Less(i, j int) bool {
	a, b := h.nodes[i], h.nodes[j]
	return cmp.Or(cmp.Compare(a.heldUnits+a.nextSize[h.lane], b.heldUnits+b.nextSize[h.lane]),
		cmp.Compare(a.dueAt, b.dueAt), cmp.Compare(a.sequence, b.sequence)) < 0
}

func (h *nodeHeap) Swap(i, j int) {
	h.nodes[i], h.nodes[j] = h.nodes[j], h.nodes[i]
	h.nodes[i].heapPosition[h.lane], h.nodes[j].heapPosition[h.lane] = i+1, j+1
}

func (h *nodeHeap) Push(element any) {
	h.nodes = append(h.nodes, element.(*node))
	element.(*node).heapPosition[h.lane] = len(h.nodes)
}

func (h *nodeHeap) Pop() any {
	last := h.nodes[len(h.nodes)-1]
	h.nodes, last.heapPosition[h.lane] = h.nodes[:len(h.nodes)-1], 0
	return last
}
