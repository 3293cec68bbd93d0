package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	// bodyPauseTimeout lets Git compute a large pack after it has sent the commands of its push.
	bodyPauseTimeout = 15 * time.Minute
	// maxInterruptionCount ends a request that interrupts itself on every node.
	maxInterruptionCount = 8

	initialRetryDelay    = 10 * time.Millisecond
	initialOverloadDelay = 200 * time.Millisecond
	maxRetryDelay        = 2 * time.Second
)

var (
	copyBuffers       = sync.Pool{New: func() any { return new([tunnel.MaxDataBytes]byte) }}
	failureLogLimiter = rate.NewLimiter(10, 100)
)

// call is one request of a client.
type call struct {
	*proxy
	ctx     context.Context
	request *http.Request
	// name is the request's repository, or empty.
	name  string
	head  tunnel.RequestHead
	body  spool
	relay relay
	// isRepeatable is set if an interrupted transmission can be followed by another.
	isRepeatable bool
	// attempt is the only attempt of a Git push that may be applied, or nil.
	attempt *model.Attempt

	// link is that of the last transmission, and avoided that of the last failure of a node.
	link, avoided     *link
	retryDeadline     time.Time
	backoff           wait.Backoff
	interruptionCount int
}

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

func (p *proxy) newCall(writer http.ResponseWriter, request *http.Request, name string, isGit bool) *call {
	c := &call{
		proxy: p, ctx: request.Context(), request: request, name: name, body: spool{budget: p.spools}, isRepeatable: true,
		head:  tunnel.RequestHead{Method: request.Method, Target: request.URL.RequestURI(), Host: request.Host},
		relay: relay{writer: writer, isGit: isGit, held: spool{budget: p.spools}, slots: p.streamingSlots},
	}
	c.head.Fields = make([]tunnel.Field, 0, len(request.Header))
	for name, values := range request.Header {
		if isEndToEndField(name) {
			for _, value := range values {
				c.head.Fields = append(c.head.Fields, tunnel.Field{Name: name, Value: value})
			}
		}
	}
	return c
}

// isEndToEndField is false for a field that concerns one connection, or that only a trusted sender may set.
func isEndToEndField(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Proxy-Connection", "Proxy-Authorization", "Te", "Upgrade", "Expect", "Content-Length",
		"Accept-Encoding", "Accept-Language", "Pragma", "Forwarded", "Via", "X-Real-Ip":
		return false
	}
	return !strings.HasPrefix(name, "X-Forwarded-")
}

func (c *call) release() {
	c.body.reset()
	c.relay.release()
}

// receiveBody spools the request's body, so that it can be sent again. Until its end, the connection can be evicted.
func (c *call) receiveBody() error {
	if c.request.ContentLength != 0 {
		buffer := copyBuffers.Get().(*[tunnel.MaxDataBytes]byte)
		defer copyBuffers.Put(buffer)
		_, err := io.CopyBuffer(&c.body, (*clientBody)(c), buffer[:])
		if errors.Is(err, errSpoolFull) || status.GetCode(err) == status.Overloaded {
			return status.Errorf(status.Unavailable, "nothing was applied: %v", err)
		} else if err != nil {
			return status.Errorf(status.Invalid, "read request body after %d bytes: %v", c.body.getSize(), err)
		}
	}
	connlimit.FromContext(c.ctx).SetBusy(true)
	c.head.ContentLength = c.body.getSize()
	return nil
}

// clientBody may take any time as long as it does not stall.
type clientBody call

func (b *clientBody) Read(buffer []byte) (int, error) {
	if b.body.getSize() > 0 {
		connlimit.FromContext(b.ctx).SetBusy(false)                                                      // This counts as a use.
		_ = http.NewResponseController(b.relay.writer).SetReadDeadline(time.Now().Add(bodyPauseTimeout)) // The read fails too if this does.
	}
	return b.request.Body.Read(buffer)
}

// selectLink sets c.link and the fields of the head that depend on it.
func (c *call) selectLink() (err error) {
	if c.link, err = c.pool.selectLink(c.ctx, c.name, c.avoided); err == nil && c.name != "" {
		c.head.Shard = model.FindShard(c.name, c.link.shardCount)
	}
	return err
}

// transmit sends head and body on c.link, and passes the response to output. The error describes any outcome but answered.
func (c *call) transmit(head *tunnel.RequestHead, body *spool, output *relay) (outcome, error) {
	output.discardResponse()
	stream, err := c.link.OpenStream(c.ctx)
	if err != nil {
		return unavailable, c.describeFailure(err)
	}
	defer stream.Release()
	stream.SetMovable(c.isRepeatable)
	head.RecoveryID = c.pool.pin.getRecoveryID()
	buffer := copyBuffers.Get().(*[tunnel.MaxDataBytes]byte)
	defer copyBuffers.Put(buffer)
	if err := sendRequest(stream, head, body, buffer[:]); err != nil && !errors.Is(err, io.EOF) {
		return interrupted, c.describeFailure(err)
	}
	for frame := (tunnel.Frame{Data: buffer[:0]}); !frame.IsLast; {
		if err := stream.Receive(&frame); err != nil {
			return interrupted, c.describeFailure(err)
		}
		if frame.Attempt != nil {
			c.attempt = frame.Attempt
			_ = stream.Send(&frame) // Receive fails too if this does.
			continue
		}
		if response := frame.Response; response != nil {
			if response.IsForeign {
				c.link.Close()
				return unavailable, c.describeFailure(errForeignNode)
			}
			if !c.pool.pin.acceptResponse(head.RecoveryID, response.RecoveryID) {
				return interrupted, c.describeFailure(errors.New("a forced recovery has happened during the request"))
			}
			stream.SetMovable(false)
			c.recordRoute(response)
			output.beginResponse(response)
		}
		if frame.IsFlushed && !output.isGit && c.request.Method == http.MethodGet && c.isRepeatable {
			// A repeated feed would skip or repeat events. Its client continues from a cursor.
			c.isRepeatable = false
			stream.MarkAsFeed()
			defer context.AfterFunc(c.stopping, stream.Cancel)()
		}
		if err := output.addFrame(&frame); err != nil {
			return abandoned, err
		}
	}
	switch statusCode := output.head.StatusCode; statusCode {
	case http.StatusTooManyRequests:
		return overloaded, c.describeFailure(output.describeResponse())
	case http.StatusServiceUnavailable:
		return unavailable, c.describeFailure(output.describeResponse())
	case http.StatusGatewayTimeout:
		return interrupted, c.describeFailure(output.describeResponse())
	}
	return answered, nil
}

func sendRequest(stream *tunnel.Stream, head *tunnel.RequestHead, body *spool, buffer []byte) error {
	reader, unsentBytes := body.newReader(), body.getSize()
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

// waitToRetry reports whether another transmission may follow one that ended with failure.
func (c *call) waitToRetry(failure outcome) bool {
	if c.retryDeadline.IsZero() {
		c.retryDeadline, c.backoff = time.Now().Add(c.config.RetryTimeout), wait.Backoff{Initial: initialRetryDelay, Max: maxRetryDelay}
	}
	if failure == overloaded {
		c.backoff.Initial = initialOverloadDelay
	} else if failure != abandoned && c.link != nil {
		c.avoided = c.link
		c.pool.suspectLink(c.link)
	}
	if failure == interrupted {
		c.interruptionCount++
	}
	if failure == abandoned || c.interruptionCount > maxInterruptionCount {
		return false
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.retryDeadline)
	defer cancel()
	if !c.backoff.Wait(ctx) || c.retries.Wait(ctx) != nil {
		return false
	}
	c.metrics.retries[failure].Inc()
	return true
}

// obtainResponse repeats a request that changes nothing until it is answered. If it fails, it answers the client.
func (c *call) obtainResponse() (isAnswered bool) {
	for {
		result, err := c.transmitRequest()
		if result == answered {
			return true
		}
		if !c.isRepeatable || !c.waitToRetry(result) {
			c.sendRefusal(result, err)
			return false
		}
	}
}

// sendResponse completes the response that the last transmission has received.
func (c *call) sendResponse() {
	if err := c.relay.finishResponse(); err != nil {
		c.sendError(err)
	}
}

// sendRefusal ends a request that was not applied, and whose last transmission ended with failure and err.
func (c *call) sendRefusal(failure outcome, err error) {
	if (failure == overloaded || failure == unavailable) && c.relay.head != nil && c.relay.sentHead == nil {
		c.metrics.failures.WithLabelValues(string(status.Unavailable)).Inc()
		c.sendResponse()
	} else {
		c.sendError(status.Errorf(status.Unavailable, "the cluster is unavailable; nothing was applied: %v", err))
	}
}

// sendUnknownOutcome ends a write of which a transmission may be applied.
func (c *call) sendUnknownOutcome(err error) {
	c.sendError(status.Errorf(status.OutcomeUnknown, "the outcome is unknown: the request may be applied, also later: %v", err))
}

func (c *call) sendError(err error) {
	c.metrics.failures.WithLabelValues(string(status.GetCode(err))).Inc()
	if c.ctx.Err() == nil && c.stopping.Err() == nil && failureLogLimiter.Allow() {
		slog.Warn("request failed", "method", c.request.Method, "path", auth.RedactTokens(c.request.URL.Path), "error", auth.RedactTokens(err.Error()))
	}
	c.relay.sendError(err)
}
