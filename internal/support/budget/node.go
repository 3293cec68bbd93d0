package budget

import "runtime/debug"

// HeapBudget is a part of a node's heap, in bytes if the heap limit is fullHeapBytes or more.
type HeapBudget int64

const fullHeapBytes = 3 << 30

// The budgets of a node's heap. The rest is for the Raft log's buffers, the send queues and garbage.
const (
	RefCache        HeapBudget = 64 << 20
	RecentPushCache HeapBudget = 32 << 20
	RefRunCache     HeapBudget = 96 << 20
	ResendCache     HeapBudget = 16 << 20
	// There are two each of LayerCache and DerivedCache.
	LayerCache   HeapBudget = 64 << 20
	DerivedCache HeapBudget = 32 << 20

	// RequestBodies is for complete bodies, and SpooledBlocks for partly transferred ones.
	RequestBodies HeapBudget = 192 << 20
	SpooledBlocks HeapBudget = 32 << 20
	// Transfers is for the buffers and plans of long exchanges with clients.
	Transfers HeapBudget = 1 << 30
	// ClientConnections is for idle and waiting connections.
	ClientConnections HeapBudget = 625 << 20

	heapBudgetSum = RefCache + RecentPushCache + RefRunCache + ResendCache + 2*LayerCache + 2*DerivedCache + RequestBodies + SpooledBlocks + Transfers + ClientConnections
)

// GetBytes returns the budget under the memory limit of this process, which must already be set.
func (b HeapBudget) GetBytes() int64 { return b.scale(debug.SetMemoryLimit(-1)) }

func (b HeapBudget) scale(heapBytes int64) int64 {
	return int64(b) * (min(heapBytes, fullHeapBytes) >> 20) / (fullHeapBytes >> 20)
}
