package packstream

import (
	"context"
	"hash"
	"io"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// sendPack makes one attempt to write the whole pack.
func (s *Stream) sendPack(out *output, sideBand bool) error {
	out.beginAttempt(s.size, sideBand)
	defer out.slot.Release()
	checksum, err := s.sendPrefix(out)
	if err == nil {
		err = s.sendSegments(out, s.plan.Segments[s.prefixLength:], checksum)
	}
	if err == nil {
		err = out.writeBytes(checksum.Sum(out.scratch[:0]))
	}
	if err != nil {
		return err
	}
	return out.flush()
}

// sendPrefix sends the header and the segments up to the last extent segment, and returns
// the hash state after them.
func (s *Stream) sendPrefix(out *output) (hash.Hash, error) {
	header, segments := pack.AppendHeader(out.scratch[:0], s.plan.ObjectCount), s.plan.Segments[:s.prefixLength]
	if err := out.writeBytes(header); err != nil {
		return nil, err
	}
	if len(segments) == 0 || s.size < minCachedPackBytes {
		return s.hashPrefix(out, header)
	}
	checksums, key := s.streamer.checksums, s.computeKey(segments)
	if cached := checksums.getState(key); cached != nil {
		return cached, s.sendSegments(out, segments, nil)
	}
	if _, isHashing := checksums.hashing.LoadOrStore(key, nil); isHashing {
		return s.sendSharedPrefix(out, header, key)
	}
	defer checksums.hashing.Delete(key)
	return checksums.loadState(key, func() (hash.Hash, error) { return s.hashPrefix(out, header) })
}

// sendSharedPrefix leaves the hashing to another stream. If that has not finished by the end of
// the prefix, one of the waiting streams reads it again, so a slow client delays no other.
func (s *Stream) sendSharedPrefix(out *output, header []byte, key planKey) (hash.Hash, error) {
	checksums, unread := s.streamer.checksums, *s // Sending consumes the load schedule.
	if err := s.sendSegments(out, s.plan.Segments[:s.prefixLength], nil); err != nil {
		return nil, err
	}
	out.slot.Release()
	unread.ctx = context.WithoutCancel(s.ctx)
	state, err, _ := checksums.rereads.Do(string(key[:]), func() (any, error) {
		if cached := checksums.getState(key); cached != nil {
			return cached, nil
		}
		discarded := newLocalOutput(io.Discard)
		defer discarded.release()
		discarded.beginAttempt(s.size, false)
		return checksums.loadState(key, func() (hash.Hash, error) { return unread.hashPrefix(discarded, header) })
	})
	if err != nil {
		return nil, err
	}
	return cloneHash(state.(hash.Hash)), nil
}

// hashPrefix sends the prefix's segments and returns the hash state after header and them.
func (s *Stream) hashPrefix(out *output, header []byte) (hash.Hash, error) {
	checksum := s.plan.Format.NewChecksum()
	checksum.Write(header)
	return checksum, s.sendSegments(out, s.plan.Segments[:s.prefixLength], checksum)
}

// sendSegments also writes the segments to checksum, unless that is nil.
func (s *Stream) sendSegments(out *output, segments []model.Segment, checksum hash.Hash) (err error) {
	for index := 0; index < len(segments) && err == nil; index++ {
		segment := &segments[index]
		if !isInline(segment) {
			err = s.sendExtentSegment(out, segment, checksum)
			continue
		}
		if checksum != nil {
			checksum.Write(segment.Inline)
		}
		err = out.writeBytes(segment.Inline)
	}
	return err
}

func (s *Stream) sendExtentSegment(out *output, segment *model.Segment, checksum hash.Hash) error {
	file := s.files[segment.ExtentIndex]
	for offset, end := segment.Offset, segment.Offset+segment.Length; offset < end; {
		index := offset / chunkfile.ChunkBytes
		chunk := chunkLocation{file, int(index)}
		isLoaded, err := s.loadChunk(chunk, out.slot)
		if err != nil {
			return err
		}
		length := min(end, (index+1)*chunkfile.ChunkBytes) - offset
		if isLoaded {
			err = out.writeRange(file, offset, int(length), checksum)
		} else {
			err = s.sendUncachedRange(out, s.plan.Extents[segment.ExtentIndex], offset, int(length), checksum)
		}
		if err != nil {
			return err
		}
		offset += length
	}
	return nil
}
