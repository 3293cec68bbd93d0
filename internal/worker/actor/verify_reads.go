package actor

import (
	"log/slog"
	"os"

	"gitfleet/internal/git/spill"
)

// VerifyReads precedes every result that leaves the worker, including an error. It ends the process if a page that
// was read from a pack index or a temporary file is damaged, because any cache may hold values from that page.
// The node repeats the running calls in a new worker, which repairs the index and has new temporary files.
func (h *Host) VerifyReads() {
	if err := h.extents.VerifyMappedReads(); err != nil {
		slog.Error("worker exits because a pack index in use is damaged", "error", err)
		os.Exit(1)
	}
	if err := spill.VerifyReads(); err != nil {
		slog.Error("worker exits because a temporary file is damaged", "error", err)
		os.Exit(1)
	}
}
