package proxy

import (
	"encoding/json"
	"fmt"
	"net/http"

	"gitfleet/api"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/status"
)

// sendError answers with an error of the proxy. It aborts a response that has begun, unless Git can display err in it.
func (r *relay) sendError(err error) {
	message := "gitfleet proxy: " + err.Error() + "\n"
	if r.sentHead != nil {
		if !r.isPush || r.sentBytes > 0 {
			panic(http.ErrAbortHandler)
		}
		_, _ = r.writer.Write(pktline.AppendFlush(pktline.AppendBand(nil, pktline.ErrorBand, []byte(message)))) // The client is gone if this fails.
		return
	}
	if r.isLFS {
		r.sendLFSError(err)
		return
	}
	header, body := r.writer.Header(), []byte(message)
	if header.Set("Content-Type", "text/plain; charset=utf-8"); !r.isGit {
		header.Set("Content-Type", "application/json")
		body = encodeRESTError(err)
	}
	if header.Set("Connection", "close"); status.GetCode(err) == status.Unavailable {
		header.Set("Retry-After", "1")
	}
	r.writer.WriteHeader(getStatusCode(err))
	_, _ = r.writer.Write(body) // The client is gone if this fails.
}

func encodeRESTError(err error) []byte {
	code := status.GetCode(err)
	body, _ := json.Marshal(api.ErrorResponse{Error: api.Error{ // Every api.ErrorResponse has an encoding.
		Code: string(code), Message: "gitfleet proxy: " + err.Error(), Retryable: code == status.Unavailable,
	}})
	return body
}

func getStatusCode(err error) int {
	switch status.GetCode(err) {
	case status.Invalid:
		return http.StatusBadRequest
	case status.Unavailable:
		return http.StatusServiceUnavailable
	}
	return http.StatusGatewayTimeout
}

// encodeEvictionResponse implements httpserver.Config.EvictionResponse. request is nil if it is unread.
func encodeEvictionResponse(request *http.Request, _ bool) []byte {
	err := status.Errorf(status.Unavailable, "too many connections; nothing was applied, retry the request")
	if request == nil || mayResendPush(request) {
		err = status.Errorf(status.OutcomeUnknown, "too many connections; if the request has been resent, an earlier copy may be applied")
	}
	statusCode, body := getStatusCode(err), encodeRESTError(err)
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		statusCode, http.StatusText(statusCode), len(body), body)
}
