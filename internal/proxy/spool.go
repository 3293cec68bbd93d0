package proxy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"gitfleet/internal/support/tempfile"
)

const (
	// A spool keeps up to unbudgetedBytes in memory, which the limit on clients bounds. It keeps up to
	// maxMemoryBytes while all spools together have less than maxTotalMemoryBytes.
	unbudgetedBytes     = 4 << 10
	maxMemoryBytes      = 512 << 10
	maxTotalMemoryBytes = 8 << 20
)

var errSpoolFull = errors.New("the proxy has no room for the body")

// spoolBudget bounds all spools.
type spoolBudget struct {
	directory              string
	maxFileBytes           int64
	memoryBytes, fileBytes atomic.Int64
}

func newSpoolBudget(directory string, maxFileBytes int64) *spoolBudget {
	return &spoolBudget{directory: directory, maxFileBytes: maxFileBytes}
}

func reserveBytes(used *atomic.Int64, count int, limit int64) bool {
	if used.Add(int64(count)) > limit {
		used.Add(-int64(count))
		return false
	}
	return true
}

// spool holds a body: its start in memory, and the rest in a file. The caller calls reset.
type spool struct {
	budget *spoolBudget
	memory []byte
	// budgetedBytes of memory count in budget.
	budgetedBytes int
	file          *tempfile.File
}

func (s *spool) getSize() int64 {
	if s.file == nil {
		return int64(len(s.memory))
	}
	return int64(len(s.memory)) + s.file.Size()
}

// Write appends all of data, or nothing and fails with errSpoolFull.
func (s *spool) Write(data []byte) (int, error) { return s.writeWithin(data, s.budget.maxFileBytes) }

// writeOptional is Write for a response, which can be streamed instead. It leaves half of the budget to requests, which cannot.
func (s *spool) writeOptional(data []byte) (int, error) {
	return s.writeWithin(data, s.budget.maxFileBytes/2)
}

func (s *spool) writeWithin(data []byte, maxFileBytes int64) (_ int, err error) {
	if size := len(s.memory) + len(data); s.file == nil && size <= maxMemoryBytes && s.reserveMemory(size) {
		s.memory = append(s.memory, data...)
		return len(data), nil
	}
	if !reserveBytes(&s.budget.fileBytes, len(data), maxFileBytes) {
		return 0, fmt.Errorf("%w: --max-spool-bytes is %d", errSpoolFull, s.budget.maxFileBytes)
	}
	if s.file == nil {
		s.file, err = tempfile.Create(s.budget.directory, "gitfleet-proxy-")
	}
	if err == nil {
		err = s.file.Append(data)
	}
	if err != nil {
		s.budget.fileBytes.Add(-int64(len(data)))
		return 0, fmt.Errorf("%w: %w", errSpoolFull, err)
	}
	return len(data), nil
}

func (s *spool) reserveMemory(size int) bool {
	if size > unbudgetedBytes {
		if !reserveBytes(&s.budget.memoryBytes, size-s.budgetedBytes, maxTotalMemoryBytes) {
			return false
		}
		s.budgetedBytes = size
	}
	return true
}

func (s *spool) newReader() io.Reader {
	if s.file == nil {
		return bytes.NewReader(s.memory)
	}
	return io.MultiReader(bytes.NewReader(s.memory), io.NewSectionReader(s.file, 0, s.file.Size()))
}

// reset frees the content.
func (s *spool) reset() {
	if s.budgetedBytes > 0 {
		s.budget.memoryBytes.Add(-int64(s.budgetedBytes))
	}
	if s.file != nil {
		s.budget.fileBytes.Add(-s.file.Size())
		s.file.Close()
	}
	*s = spool{budget: s.budget}
}
