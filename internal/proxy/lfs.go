package proxy

import (
	"encoding/json"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/internal/support/status"
)

// serveLFS serves a request of Git LFS for the repository name. Each is safe to repeat, also an upload.
func (p *proxy) serveLFS(writer http.ResponseWriter, request *http.Request, name string) {
	defer observeDuration(p.metrics.restDuration, time.Now())
	c := p.newCall(writer, request, name, false)
	defer c.release()
	c.relay.isLFS, c.head.HasPackCache = true, request.Method == http.MethodGet && p.packs != nil
	if request.Method == http.MethodPut {
		defer c.startTicketRequest()()
	}
	if err := c.receiveBody(); err != nil {
		c.sendError(err)
	} else if c.obtainResponse() {
		c.sendResponse()
	}
}

// isLFSNodeFailure reports whether the held 429 stands for a 503 or 504, as sendLFSError's does.
func (r *relay) isLFSNodeFailure() bool {
	var failure api.LFSError
	_ = json.NewDecoder(r.held.newReader()).Decode(&failure) // Another body has no reason.
	return r.isLFS && (failure.Reason == string(status.Unavailable) || failure.Reason == string(status.OutcomeUnknown))
}

// sendLFSError answers 429 unless the request is invalid, because git-lfs does not repeat a batch after 503 or 504.
func (r *relay) sendLFSError(err error) {
	header, statusCode := r.writer.Header(), http.StatusBadRequest
	header.Set("Content-Type", api.LFSMediaType)
	if header.Set("Connection", "close"); status.GetCode(err) != status.Invalid {
		header.Set("Retry-After", "1")
		statusCode = http.StatusTooManyRequests
	}
	r.writer.WriteHeader(statusCode)
	_ = json.NewEncoder(r.writer).Encode(api.LFSError{Message: "gitfleet proxy: " + err.Error()}) // The client is gone if this fails.
}
