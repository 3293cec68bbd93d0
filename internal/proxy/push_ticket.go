package proxy

import (
	"context"
	"net/http"
	"slices"
	"time"

	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/wait"
)

// ticketDelay spares most pushes the request for a ticket, because they have ended by then.
const ticketDelay = 50 * time.Millisecond

// startTicketRequest lets a push or an LFS upload outlast its token, as it could on a node: see auth.IssuePushTicket.
// It precedes receiveBody. The caller calls stop when the call has ended.
func (c *call) startTicketRequest() (stop func()) {
	request := tunnel.RequestHead{Method: c.head.Method, Target: c.head.Target, Fields: slices.Clip(c.head.Fields)}
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(ticketDelay, func() {
		var avoided *link
		for backoff := (wait.Backoff{Initial: initialRetryDelay, Max: maxRetryDelay}); ; {
			var isAnswered bool
			if avoided, isAnswered = c.requestTicket(ctx, request, avoided); isAnswered || !backoff.Wait(ctx) {
				return
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// requestTicket sets c.pushTicket unless the token is invalid. It returns the link that it has used.
func (c *call) requestTicket(ctx context.Context, request tunnel.RequestHead, avoided *link) (_ *link, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	selected, err := c.pool.selectLink(ctx, "", avoided)
	if err != nil {
		return nil, false
	}
	c.pool.pin.setRecoveryIDs(&request)
	response, err := selected.Probe(ctx, &request)
	if err != nil || response.StatusCode != http.StatusOK {
		return selected, false
	}
	c.pushTicket.Store(&response.PushTicket)
	return selected, true
}
