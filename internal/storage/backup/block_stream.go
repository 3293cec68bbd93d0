package backup

import (
	"context"
	"io"
)

const readaheadBlocks = 4

// blockStream reads blocks in order, and the next few in the background.
type blockStream struct {
	ctx    context.Context
	source rangeReader
	// blocks lists those whose read has not started.
	blocks []block
	reads  []chan blockRead
	unread []byte
}

type blockRead struct {
	content []byte
	err     error
}

// readNext returns the content of the next block, or io.EOF.
func (s *blockStream) readNext() ([]byte, error) {
	for len(s.reads) < readaheadBlocks && len(s.blocks) > 0 {
		next, result := s.blocks[0], make(chan blockRead, 1)
		s.blocks, s.reads = s.blocks[1:], append(s.reads, result)
		go func() {
			content, err := readBlock(s.ctx, s.source, next)
			result <- blockRead{content, err}
		}()
	}
	if len(s.reads) == 0 {
		return nil, io.EOF
	}
	result := <-s.reads[0]
	s.reads = s.reads[1:]
	return result.content, result.err
}

func (s *blockStream) Read(output []byte) (count int, err error) {
	if len(s.unread) == 0 {
		s.unread, err = s.readNext()
	}
	count = copy(output, s.unread)
	s.unread = s.unread[count:]
	return count, err
}
