// Package packstream turns a pack plan into the bytes of a pack: header, segments and
// checksum, optionally in side-band frames.
package packstream

import (
	"context"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/status"
)

// Streamer opens plans. It is safe for concurrent use.
type Streamer struct {
	cache     *chunkcache.Cache
	checksums *checksumCache
	hotPacks  *hotPackCache
}

// New returns a Streamer that reads extents through cache.
func New(cache *chunkcache.Cache) *Streamer {
	return &Streamer{cache: cache, checksums: newChecksumCache(), hotPacks: newHotPackCache(cache)}
}

// Stream is an opened plan, which can be sent once.
type Stream struct {
	streamer *Streamer
	ctx      context.Context
	plan     *model.Plan
	// files parallels plan.Extents. It is nil for an extent that no segment reads.
	files []*chunkfile.File
	size  int64
	// prefixLength is the number of segments up to the last one that reads an extent.
	prefixLength int
	schedule     loadSchedule
	// uncached is nil until the cache has had no space for a chunk. It then replaces schedule.
	uncached *uncachedChunk
}

// Open acquires the plan's extents and loads the first needed chunk of each, so that an
// unreachable extent fails before the response starts. Send also uses ctx. The plan must not
// change until Close.
func (s *Streamer) Open(ctx context.Context, plan *model.Plan) (*Stream, error) {
	stream := &Stream{
		streamer: s, ctx: ctx, plan: plan,
		files: make([]*chunkfile.File, len(plan.Extents)), size: int64(pack.HeaderSize + plan.Format.Size()),
	}
	err := stream.addSegments()
	if err == nil {
		err = stream.schedule.start(ctx)
	}
	if err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

func isInline(segment *model.Segment) bool { return len(segment.Inline) > 0 || segment.Length == 0 }

func (s *Stream) addSegments() error {
	for index := range s.plan.Segments {
		segment := &s.plan.Segments[index]
		if isInline(segment) {
			s.size += int64(len(segment.Inline))
			continue
		}
		if err := s.addExtentSegment(segment); err != nil {
			return err
		}
		s.size += segment.Length
		s.prefixLength = index + 1
	}
	return nil
}

func (s *Stream) addExtentSegment(segment *model.Segment) (err error) {
	index := segment.ExtentIndex
	if index < 0 || index >= len(s.files) {
		return status.Errorf(status.Internal, "segment has extent index %d, but the plan has %d extents", index, len(s.files))
	}
	extent := s.plan.Extents[index]
	if segment.Offset < 0 || segment.Length < 0 || segment.Length > extent.Size-segment.Offset {
		return status.Errorf(status.Internal, "segment of %d bytes at offset %d is outside extent %s of %d bytes",
			segment.Length, segment.Offset, extent.ID, extent.Size)
	}
	isFirst := s.files[index] == nil
	if isFirst {
		if s.files[index], err = s.streamer.cache.Acquire(extent); err != nil {
			return err
		}
	}
	if extent.IsRows() {
		// A slow client may outlast the version that has the extent.
		first, end := chunkfile.FindChunks(segment.Offset, segment.Length)
		s.files[index].StartReadahead(first, end, chunkfile.Interactive)
	}
	s.schedule.addRange(s.files[index], segment.Offset, segment.Length, isFirst)
	return nil
}

// Size returns the number of bytes that Send writes.
func (s *Stream) Size(sideBand bool) int64 {
	if !sideBand {
		return s.size
	}
	frameCount := (s.size + pktline.MaxBandPayload - 1) / pktline.MaxBandPayload
	return s.size + frameCount*bandHeaderBytes
}

// Close releases the plan's extents and removes the one-off extents. It is idempotent.
func (s *Stream) Close() {
	for index, file := range s.files {
		if file != nil {
			file.Release()
		}
		if extent := s.plan.Extents[index]; chunkcache.IsOneOff(extent.ID) {
			s.streamer.cache.Discard(extent)
		}
	}
	s.files = nil
}
