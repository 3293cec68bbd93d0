package proxy

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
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
	attempt                        *model.Attempt
	hasMediumSlot, hasTransferSlot bool
	// pushTicket is set by startTicketRequest.
	pushTicket atomic.Pointer[[]byte]

	// link is that of the last transmission, and avoided that of the last failure of a node.
	link, avoided     *link
	retryDeadline     time.Time
	backoff           wait.Backoff
	interruptionCount int
}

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
	c.releaseTransferSlot()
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

// waitToRetry reports whether another transmission may follow one that ended with failure.
func (c *call) waitToRetry(failure outcome) bool {
	// A large transfer can outlast RetryTimeout, so each of its interruptions restarts that.
	if c.retryDeadline.IsZero() || failure == interrupted && (c.hasTransferSlot || c.body.getSize() > tunnel.MaxDataBytes) {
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
	hasResponse := (failure == overloaded || failure == unavailable) && c.relay.head != nil && c.relay.sentHead == nil
	if hasResponse && (!c.mayBeCopy() || c.relay.head.StatusCode == http.StatusGatewayTimeout) {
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

// mayBeCopy reports whether the client may have sent this push before, so that its refusal proves nothing.
func (c *call) mayBeCopy() bool { return c.head.MayBeResent && c.request.Method == http.MethodPost }

func (c *call) sendError(err error) {
	if status.GetCode(err) == status.Unavailable && c.mayBeCopy() {
		err = status.Errorf(status.OutcomeUnknown, "the cluster is unavailable, and this push may have been resent, so its outcome is unknown")
	}
	if isClientConnected := c.ctx.Err() == nil; isClientConnected {
		c.metrics.failures.WithLabelValues(string(status.GetCode(err))).Inc()
		if c.stopping.Err() == nil && failureLogLimiter.Allow() {
			slog.Warn("request failed", "method", c.request.Method, "path", auth.RedactTokens(c.request.URL.Path), "error", auth.RedactTokens(err.Error()))
		}
	}
	c.relay.sendError(err)
}
