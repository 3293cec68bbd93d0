package gitservice

import (
	"context"
	"errors"
	"io"
	"time"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
)

const (
	// The owner starts on a pack before its end if the client has sent minOverlapBytes without
	// falling maxLag behind minOverlapRate, in bytes a second. See journal/design/slow-peers.md.
	minOverlapBytes = 2 << 20
	minOverlapRate  = 4 << 20
	maxLag          = time.Second
	// indexRate, in bytes a second, extends maxLag by the time that starting again would cost.
	indexRate = 100 << 20

	slowReadBytes = 32 << 10
	fastReadBytes = 256 << 10
)

// errPushEnded stops the upload of a push that the owner has already refused.
var errPushEnded = errors.New("the push ended before its pack was received")

// spooledPush is a push whose pack goes through a file. While the client is fast, the replicas copy
// the file and a worker indexes it as it grows. Otherwise they start when it is complete, so a
// slow client holds nothing outside this node.
type spooledPush struct {
	*pushExchange
	// repository is the record from before the push. The owner checks the quota again.
	repository *model.Repository
	// head holds the commands.
	head  *admission.Buffer
	spool *filestore.Spool
	size  int64
	// lag is how long the client is behind minOverlapRate. isSlow is final.
	lag    time.Duration
	isSlow bool
	// push is nil while the owner does not work on the pack.
	push *pendingPush
	// start begins a push of spool. isLong is set if that is still growing.
	start func(ctx context.Context, isLong bool) *pendingPush
}

// needsFile reports whether a pack of at least size bytes bypasses the log.
func (e *pushExchange) needsFile(ctx context.Context, size int) bool {
	if size <= model.MaxSmallPushBytes || size > model.MaxRowPackBytes {
		return size > model.MaxRowPackBytes
	}
	repository, err := e.Backend.Get(ctx, e.Target.AsAuxiliary())
	return err == nil && repository.WouldPinRows() // The push reports an error that persists.
}

// serveSpooledPush serves a push whose commands are head, and whose pack is packStart followed by body.
func (e *pushExchange) serveSpooledPush(ctx context.Context, head, packStart []byte, body io.Reader, hasSideBand bool) (err error) {
	p := &spooledPush{pushExchange: e}
	p.start = func(ctx context.Context, isLong bool) *pendingPush {
		return e.startPush(ctx, p.head, new(p.spool.Extent()), isLong)
	}
	p.repository, err = e.Backend.Get(ctx, e.Target.AsAuxiliary())
	if err != nil {
		return err
	}
	if p.spool, err = e.Extents.CreateSpool(); err != nil {
		return newSpoolError(err)
	}
	defer p.spool.Remove()
	if err := p.appendBytes(packStart); err != nil {
		return err
	}
	if p.head, err = e.Reservation.HoldBytes(ctx, head); err != nil {
		return err
	}
	defer p.head.Close()
	defer p.cancelPush()
	uploadErr := p.receivePack(ctx, body)
	if uploadErr == nil {
		uploadErr = e.ConfirmTokenKey(ctx)
	}
	if p.spool.Finish(uploadErr); uploadErr == nil {
		if p.push == nil {
			p.startPush(ctx, false)
		}
		return e.awaitPush(ctx, p.push, hasSideBand)
	}
	// No replica can complete its copy of a failed spool, so the push was not applied.
	if !errors.Is(uploadErr, errPushEnded) {
		p.cancelPush()
		return e.rejectPush(ctx, p.head, body, nil, uploadErr)
	}
	result, err := p.push.result, p.push.err
	p.cancelPush()
	return e.rejectPush(ctx, p.head, body, result, err)
}

func (p *spooledPush) startPush(ctx context.Context, isLong bool) {
	p.push = p.start(ctx, isLong)
}

// cancelPush cannot interrupt a write before the spool is complete.
func (p *spooledPush) cancelPush() {
	if p.push != nil {
		p.push.cancel()
		<-p.push.done
		p.push = nil
	}
}

func (p *spooledPush) appendBytes(data []byte) error {
	if p.size += int64(len(data)); p.size > pack.MaxPackBytes {
		return status.Errorf(status.LimitExceeded, "the pack exceeds the limit of %d bytes", int64(pack.MaxPackBytes))
	}
	if _, err := p.spool.Write(data); err != nil {
		return newSpoolError(err)
	}
	return nil
}

func (p *spooledPush) receivePack(ctx context.Context, body io.Reader) error {
	usedBytes := p.repository.SumUsage(0) - p.repository.GetMaxUncreditedBytes() // The owner checks the exact sum.
	for buffer := make([]byte, slowReadBytes); ; {
		if err := shardapi.CheckQuota(p.repository, p.MaxRepositoryBytes, usedBytes, p.size); err != nil {
			return err
		}
		if p.push == nil && !p.isSlow && p.size >= minOverlapBytes {
			p.startPush(ctx, true)
			buffer = make([]byte, fastReadBytes)
		}
		count, readErr := p.readTimed(body, buffer)
		if err := p.appendBytes(buffer[:count]); err != nil {
			return err
		}
		if p.isSlow && p.push != nil {
			p.cancelPush()
			buffer = make([]byte, slowReadBytes)
		}
		switch {
		case errors.Is(readErr, io.EOF):
			return nil
		case readErr != nil:
			return status.Errorf(status.Invalid, "read pack after %d bytes: %v", p.size, readErr)
		case p.push != nil && p.push.isDone():
			return errPushEnded
		}
	}
}

// readTimed counts only the wait for the client, and not that for the disk. If the client falls
// too far behind, it cancels the push without waiting for the read to return.
func (p *spooledPush) readTimed(body io.Reader, buffer []byte) (int, error) {
	start, allowedLag := time.Now(), maxLag+time.Duration(p.size/(indexRate/1000))*time.Millisecond
	if p.push != nil {
		timer := time.AfterFunc(allowedLag-p.lag, p.push.cancel)
		defer func() { p.isSlow = !timer.Stop() || p.isSlow }()
	}
	count, err := body.Read(buffer)
	p.lag = max(p.lag+time.Since(start)-time.Duration(count)*time.Second/minOverlapRate, 0)
	p.isSlow = p.isSlow || p.lag > allowedLag
	return count, err
}

func newSpoolError(err error) error {
	return status.Errorf(status.Unavailable, "this node cannot spool the pack; nothing was applied: %v", err)
}
