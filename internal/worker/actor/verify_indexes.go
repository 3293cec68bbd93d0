package actor

import (
	"log/slog"
	"os"
)

// VerifyIndexReads precedes every result that leaves the worker. It ends the process if a page that
// was read from a pack index is damaged, because any cache may hold values from that page. The node
// repeats the running calls in a new worker, which repairs the index.
func (h *Host) VerifyIndexReads() {
	if err := h.extents.VerifyMappedReads(); err != nil {
		slog.Error("worker exits because a pack index in use is damaged", "error", err)
		os.Exit(1)
	}
}
