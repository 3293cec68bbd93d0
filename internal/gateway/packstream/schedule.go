package packstream

import (
	"context"
	"errors"

	"gitfleet/internal/limiter"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/chunkfile"
)

type chunkLocation struct {
	file  *chunkfile.File
	index int
}

// loadSchedule reads ahead exactly the chunks that a plan needs, across segments and extents.
type loadSchedule struct {
	// pending lists the chunks in the order of use, without consecutive repeats.
	pending []chunkLocation
	current chunkLocation
	// firstChunks holds the first needed chunk of each file.
	firstChunks []chunkLocation
	priority    chunkfile.Priority
}

func (s *loadSchedule) startLoad(chunk chunkLocation) {
	chunk.file.StartReadahead(chunk.index, chunk.index+1, s.priority)
}

func (s *loadSchedule) waitForLoad(ctx context.Context, chunk chunkLocation) error {
	return chunk.file.LoadWithPriority(ctx, chunk.index, chunk.index+1, s.priority)
}

func (s *loadSchedule) addRange(file *chunkfile.File, offset, length int64, isFirst bool) {
	first, end := chunkfile.FindChunks(offset, length)
	if isFirst {
		s.firstChunks = append(s.firstChunks, chunkLocation{file, first})
	}
	for index := first; index < end; index++ {
		if chunk := (chunkLocation{file, index}); len(s.pending) == 0 || s.pending[len(s.pending)-1] != chunk {
			s.pending = append(s.pending, chunk)
		}
	}
}

// start fills the readahead window and waits for the first chunk of every file.
func (s *loadSchedule) start(ctx context.Context) error {
	s.priority = chunkfile.ChoosePriority(len(s.pending))
	for _, chunk := range s.firstChunks {
		s.startLoad(chunk)
	}
	for _, chunk := range s.pending[:min(len(s.pending), chunkfile.ReadaheadChunks)] {
		s.startLoad(chunk)
	}
	for _, chunk := range s.firstChunks {
		if err := s.waitForLoad(ctx, chunk); err != nil && !errors.Is(err, chunkcache.ErrNoSpace) { // The latter follows the transfer.
			return err
		}
	}
	return nil
}

// waitForChunk must be called in the order of the added ranges. It releases slot if it blocks.
func (s *loadSchedule) waitForChunk(ctx context.Context, chunk chunkLocation, slot *limiter.Slot) error {
	if chunk == s.current {
		return nil
	}
	if len(s.pending) > chunkfile.ReadaheadChunks {
		s.startLoad(s.pending[chunkfile.ReadaheadChunks])
	}
	s.current, s.pending = chunk, s.pending[1:]
	if chunk.file.GetLoaded().FindMissing(chunk.index, chunk.index+1) > chunk.index {
		return nil
	}
	slot.Release()
	return s.waitForLoad(ctx, chunk)
}
