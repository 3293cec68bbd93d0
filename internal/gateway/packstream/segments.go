package packstream

import (
	"io"

	"gitfleet/internal/git/pack"
)

// SendSegments writes only the plan's segments to w, without the header and the checksum of a pack.
// If an extent is unreadable, isResumable is set, and w has received exactly sentBytes.
func (s *Stream) SendSegments(w io.Writer) (sentBytes int64, isResumable bool, err error) {
	size := s.size - int64(pack.HeaderSize+s.plan.Format.Size())
	out := newOutput(w, size)
	defer out.release()
	out.beginAttempt(size, false)
	if err = s.sendSegments(out, s.plan.Segments, nil); err == nil {
		err = out.flush()
	}
	return out.writer.sent.size, err != nil && out.writer.err == nil, err
}
