package health

import (
	"context"
	"os"
	"time"

	"gitfleet/internal/support/wait"
)

const (
	// A FileProbe reads fileProbeBlockBytes in each fileProbeBlockInterval.
	fileProbeBlockBytes    = 256 << 10
	fileProbeBlockInterval = 10 * time.Millisecond
	maxQueuedFileProbes    = 8
)

// FileProbe tells a file that hangs from a call that is slow for another reason. It reads the requested
// files, one at a time, and measures the wait for each block.
type FileProbe struct {
	Probe
	paths chan string
}

// NewFileProbe returns a probe that reads nothing before Run.
func NewFileProbe() *FileProbe { return &FileProbe{paths: make(chan string, maxQueuedFileProbes)} }

// RequestRead does not block. It drops path if the queue is full, so a caller that still waits repeats it.
func (p *FileProbe) RequestRead(path string) {
	select {
	case p.paths <- path:
	default:
	}
}

// Run returns when ctx ends.
func (p *FileProbe) Run(ctx context.Context) {
	for wait.Sleep(ctx, tickInterval) {
		select {
		case path := <-p.paths:
			p.runOperation(ctx, func() { p.readFile(ctx, path) })
		case <-ctx.Done():
		}
	}
}

// readFile ignores errors, which the user of the file gets too.
func (p *FileProbe) readFile(ctx context.Context, path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for block := make([]byte, fileProbeBlockBytes); err == nil && wait.Sleep(ctx, fileProbeBlockInterval); {
		_, err = file.Read(block)
		p.stallTicks.Store(0)
	}
}
