package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/connlimit"
)

// outcome classifies a transmission.
type outcome uint8

const (
	// answered is a complete response other than the following.
	answered outcome = iota
	// unavailable and overloaded guarantee that the transmission was not applied.
	unavailable
	overloaded
	// interrupted may have been applied, or may be later.
	interrupted
	// abandoned is interrupted by the client, or by a response that does not continue what the client has.
	abandoned
)

// selectLink sets c.link and the fields of the head that depend on it.
func (c *call) selectLink() (err error) {
	if c.link, err = c.pool.selectLink(c.ctx, c.name, c.avoided); err == nil && c.name != "" {
		c.head.Shard = model.FindShard(c.name, c.link.shardCount)
	}
	return err
}

// transmit sends head and body on c.link, and passes the response to output. The error describes any outcome but answered.
func (c *call) transmit(head *tunnel.RequestHead, body *spool, output *relay) (result outcome, _ error) {
	output.discardResponse()
	defer func() {
		// The node ends a response that waits too long for a slot. Its repetition must not wait again.
		if result != interrupted {
			c.releaseTransferSlot()
		}
	}()
	releaseUploadSlot := func() {}
	if body.getSize() > tunnel.MaxDataBytes {
		if err := c.uploadSlots.Acquire(c.ctx, 1); err != nil {
			return unavailable, err
		}
		releaseUploadSlot = sync.OnceFunc(func() { c.uploadSlots.Release(1) })
		defer releaseUploadSlot()
	}
	stream, err := c.link.OpenStream(c.ctx)
	if err != nil {
		return unavailable, c.describeFailure(err)
	}
	defer stream.Release()
	stream.SetMovable(c.isRepeatable)
	pinned := c.pool.pin.setRecoveryIDs(head)
	if ticket := c.pushTicket.Load(); ticket != nil {
		head.PushTicket = *ticket
	}
	if err := sendRequest(stream, head, body); err != nil && !errors.Is(err, io.EOF) {
		return interrupted, c.describeFailure(err)
	}
	releaseUploadSlot()
	isFeed, hasAwaitedRoom := false, false
	defer c.releaseMediumSlot()
	for frame := new(tunnel.Frame); !frame.IsLast; {
		if err := stream.Receive(frame); err != nil {
			return interrupted, c.describeFailure(err)
		}
		if frame.Attempt != nil {
			c.attempt = frame.Attempt
			_ = stream.Send(frame) // Receive fails too if this does.
			continue
		}
		if response := frame.Response; response != nil {
			if response.IsForeign {
				c.link.Close()
				return unavailable, c.describeFailure(errForeignNode)
			}
			if !c.pool.pin.acceptResponse(pinned, response.RecoveryID) {
				return interrupted, c.describeFailure(errors.New("a forced recovery has happened during the request"))
			}
			stream.SetMovable(false)
			c.recordRoute(response)
			output.beginResponse(response)
		}
		if frame.IsFlushed && !output.isGit && c.request.Method == http.MethodGet && c.isRepeatable {
			slots, err := c.acquireFeedSlot()
			if err != nil {
				return abandoned, err
			}
			defer slots.Release(1)
			// A repeated feed would skip or repeat events. Its client continues from a cursor.
			c.isRepeatable, isFeed, output.isUnpaced = false, true, true
			c.releaseMediumSlot()
			c.releaseTransferSlot()
			stream.MarkAsFeed()
			defer context.AfterFunc(c.stopping, stream.Cancel)()
		}
		if err := output.addFrame(frame); err != nil {
			return abandoned, err
		}
		if frame.Offer != nil && head.HasPackCache {
			c.releaseMediumSlot()
			if result, err := c.answerOffer(stream, frame); err != nil {
				return result, err
			}
			if err := output.addFrame(frame); err != nil {
				return abandoned, err
			}
		}
		if frame.AwaitsRoom {
			if frame.Data = nil; !isFeed && c.acquireRoom(!hasAwaitedRoom) != nil {
				return abandoned, c.ctx.Err()
			}
			hasAwaitedRoom = true
			_ = stream.Send(new(tunnel.Frame)) // Receive fails too if this does.
		}
	}
	switch getTransmissionStatus(output.head) {
	case http.StatusTooManyRequests:
		if output.isLFSNodeFailure() {
			return unavailable, c.describeFailure(output.describeResponse())
		}
		return overloaded, c.describeFailure(output.describeResponse())
	case http.StatusServiceUnavailable:
		return unavailable, c.describeFailure(output.describeResponse())
	case http.StatusGatewayTimeout:
		return interrupted, c.describeFailure(output.describeResponse())
	}
	return answered, nil
}

// acquireRoom answers a tunnel.Frame.AwaitsRoom. The first takes a slot of another kind, so that a small fetch does not wait for clones.
func (c *call) acquireRoom(isFirst bool) error {
	if c.releaseMediumSlot(); !isFirst || c.hasTransferSlot {
		return c.acquireTransferSlot()
	}
	err := c.mediumSlots.Acquire(c.ctx, 1)
	c.hasMediumSlot = err == nil
	return err
}

// acquireFeedSlot returns the slots of which it has taken one. Feeds do not end, so
// the last reservedConnectionCount of them do not count toward maxClientConnections.
func (c *call) acquireFeedSlot() (*semaphore.Weighted, error) {
	if c.feedSlots.TryAcquire(1) {
		return c.feedSlots, nil
	}
	if !c.uncountedFeedSlots.TryAcquire(1) {
		return nil, fmt.Errorf("the proxy serves its limit of %d feeds", maxClientConnections)
	}
	connlimit.FromContext(c.ctx).Remove()
	c.relay.closesConnection = true
	return c.uncountedFeedSlots, nil
}

func (c *call) releaseMediumSlot() {
	if c.hasMediumSlot {
		c.mediumSlots.Release(1)
		c.hasMediumSlot = false
	}
}

func (c *call) acquireTransferSlot() error {
	if c.hasTransferSlot {
		return nil
	}
	err := c.transferSlots.Acquire(c.ctx, 1)
	c.hasTransferSlot = err == nil
	return err
}

func (c *call) releaseTransferSlot() {
	if c.hasTransferSlot {
		c.transferSlots.Release(1)
		c.hasTransferSlot = false
	}
}

func sendRequest(stream *tunnel.Stream, head *tunnel.RequestHead, body *spool) error {
	if body.file == nil && len(body.memory) <= tunnel.MaxDataBytes {
		return stream.Send(&tunnel.Frame{Request: head, Data: body.memory, IsLast: true})
	}
	reader, unsentBytes := body.newReader(), body.getSize()
	buffer := make([]byte, min(unsentBytes, tunnel.MaxDataBytes))
	for frame := (tunnel.Frame{Request: head}); !frame.IsLast; frame.Request = nil {
		frame.Data = buffer[:min(unsentBytes, int64(len(buffer)))]
		if _, err := io.ReadFull(reader, frame.Data); err != nil {
			return err
		}
		unsentBytes -= int64(len(frame.Data))
		frame.IsLast = unsentBytes == 0
		if err := stream.Send(&frame); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) recordRoute(response *tunnel.ResponseHead) {
	if c.head.Shard == 0 {
		return
	}
	if response.StatusCode < http.StatusInternalServerError {
		c.pool.updateRoute(c.head.Shard, c.link, response)
	}
	if response.OwnerURL == "" {
		c.metrics.directRequests.Inc()
	} else {
		c.metrics.forwardedRequests.Inc()
	}
}

func (c *call) describeFailure(err error) error {
	return fmt.Errorf("node %s: %w", c.link.nodeURL, err)
}

// transmitRequest sends the client's request once.
func (c *call) transmitRequest() (outcome, error) {
	if err := c.selectLink(); err != nil {
		c.relay.discardResponse()
		return unavailable, err
	}
	return c.transmit(&c.head, &c.body, &c.relay)
}
