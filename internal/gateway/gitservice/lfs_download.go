package gitservice

import (
	"cmp"
	"context"
	"io"

	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// LFSWork is the class of a batch request and of a transfer.
var LFSWork = &WorkClass{Operation: "lfs", queue: contentQueue, callCount: 3}

// LFSContent is a stored LFS object.
type LFSContent struct {
	streamer *packstream.Streamer
	loadPlan func() (*model.Plan, error)
	plan     *model.Plan
	Size     int64
}

// FindLFSContent takes a function that returns the present location of one object.
func (s *Service) FindLFSContent(loadPlan func() (*model.Plan, error)) (*LFSContent, error) {
	plan, err := loadPlan()
	if err != nil {
		return nil, err
	}
	content := &LFSContent{streamer: s.Streamer, loadPlan: loadPlan, plan: plan}
	for _, segment := range plan.Segments {
		content.Size += int64(len(segment.Inline)) + segment.Length
	}
	return content, nil
}

// EstimateMemory returns the bytes that c retains.
func (c *LFSContent) EstimateMemory() int64 { return int64(c.plan.Msgsize()) }

// SendRange writes the bytes [start, end) to output. It calls begin once the first of them is readable, and stops if that
// returns false. If a compaction has moved the object meanwhile, it continues at the same byte of the new location.
func (c *LFSContent) SendRange(ctx context.Context, output io.Writer, start, end int64, begin func() (bool, error)) error {
	for backoff := packstream.ReplanBackoff; ; {
		stream, err := c.streamer.Open(ctx, selectRange(c.plan, start, end))
		if err == nil {
			if begin != nil {
				if continues, err := begin(); !continues || err != nil {
					stream.Close()
					return err
				}
				begin = nil
			}
			var sentBytes int64
			var isResumable bool
			sentBytes, isResumable, err = stream.SendSegments(output)
			if stream.Close(); !isResumable {
				return err
			}
			if start += sentBytes; sentBytes > 0 {
				backoff.Reset()
			}
		}
		if !backoff.Wait(ctx) {
			return cmp.Or(ctx.Err(), status.Errorf(status.Unavailable, "read the LFS object at offset %d: %v", start, err))
		}
		if c.plan, err = c.loadPlan(); err != nil {
			return err
		}
	}
}

// selectRange returns the plan of the bytes [start, end) of the segments of whole.
func selectRange(whole *model.Plan, start, end int64) *model.Plan {
	plan := &model.Plan{Extents: whole.Extents}
	for _, segment := range whole.Segments {
		size := int64(len(segment.Inline)) + segment.Length
		if first, last := max(start, 0), min(end, size); first < last && segment.Length == 0 {
			plan.Segments = append(plan.Segments, model.Segment{Inline: segment.Inline[first:last]})
		} else if first < last {
			plan.Segments = append(plan.Segments, model.Segment{ExtentIndex: segment.ExtentIndex, Offset: segment.Offset + first, Length: last - first})
		}
		start, end = start-size, end-size
	}
	return plan
}
