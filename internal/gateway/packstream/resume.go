package packstream

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// ReplanBackoff spaces the plans of a response that makes no progress. Its budget exceeds the time
// for which an owner keeps naming a lost extent in its plans.
var ReplanBackoff = wait.Backoff{Initial: 80 * time.Millisecond, Max: 2 * time.Second, Budget: 5 * time.Second}

var resumeCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_pack_resumes_total", Help: "New plans that replaced one whose extent was lost while its pack was sent.",
})

// ErrPlanChanged reports that a response cannot continue, because the new plan yields other bytes.
var ErrPlanChanged = status.Errorf(status.Unavailable, "the new plan yields a different response")

// ReplanFunc opens a new plan for the request of a stream whose extent has become unreadable.
// Planning is deterministic, so it yields the same pack while the version of the first plan is readable.
// With skipsFirstVersion, it plans on the current version of the repository.
type ReplanFunc func(skipsFirstVersion bool) (*Stream, error)

// Send writes the pack to w, in band-1 frames if sideBand is set, without a final flush
// packet. A pack below 256 KB takes one Write. If an extent is lost and replan is not nil, Send
// continues at the same byte of the new plan's pack.
func (s *Stream) Send(w io.Writer, sideBand bool, replan ReplanFunc) error {
	if isCached, err := s.offerPack(w, sideBand); isCached || err != nil {
		return err
	}
	out := newOutput(w, s.size)
	defer out.release()
	if s.sendHotPack(out, sideBand) {
		return out.writer.err
	}
	backoff, skipsFirstVersion := ReplanBackoff, false
	for {
		sentBefore := out.writer.sent
		err := s.sendPack(out, sideBand)
		if out.writer.sent != sentBefore {
			backoff.Reset()
		}
		if err == nil || out.writer.err != nil || replan == nil {
			return err
		}
		if !backoff.Wait(s.ctx) {
			if skipsFirstVersion || s.ctx.Err() != nil {
				return err
			}
			// A plan whose extents a compaction has removed still opens if their first chunks are cached.
			skipsFirstVersion = true
			backoff.Reset()
		}
		if replanErr := s.replacePlan(replan, skipsFirstVersion); replanErr != nil {
			return errors.Join(err, fmt.Errorf("resume after %d bytes: %w", out.writer.sent.size, replanErr))
		}
	}
}

func (s *Stream) replacePlan(replan ReplanFunc, skipsFirstVersion bool) error {
	replacement, err := replan(skipsFirstVersion)
	if err != nil {
		return err
	}
	if replacement.size != s.size {
		replacement.Close()
		return ErrPlanChanged
	}
	s.Close()
	*s = *replacement
	resumeCounter.Inc()
	return nil
}

// digest identifies the first size bytes of a response.
type digest struct {
	size     int64
	checksum uint32
}

func (d *digest) addBytes(data []byte) {
	d.size, d.checksum = d.size+int64(len(data)), crc32.Update(d.checksum, crc32.IEEETable, data)
}

// resumingWriter receives each attempt's response from its start. It drops the bytes that an
// earlier attempt has sent, and forwards the rest only if the dropped bytes equal the sent ones.
type resumingWriter struct {
	client io.Writer
	// written covers the current attempt and never exceeds sent.
	sent, written digest
	// err is a failure that no further attempt can repair.
	err error
}

func (w *resumingWriter) writeBytes(data []byte) error {
	if repeatedSize := min(w.sent.size-w.written.size, int64(len(data))); repeatedSize > 0 {
		w.written.addBytes(data[:repeatedSize])
		if data = data[repeatedSize:]; w.written.size == w.sent.size && w.written != w.sent {
			w.err = ErrPlanChanged
		}
	}
	if len(data) > 0 && w.err == nil {
		w.written.addBytes(data)
		w.sent = w.written
		_, w.err = w.client.Write(data)
	}
	return w.err
}
