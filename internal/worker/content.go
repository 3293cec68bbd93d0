package worker

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// exitDetectionTimeout is how long after a failed HTTP request the worker's call
// connection may take to close if the worker has died.
const exitDetectionTimeout = time.Second

var workerURL = &url.URL{Scheme: "http", Host: "worker"}

// RequestContent sends a request to the content handler of a repository's actor, as a POST if body
// is not nil. A status of 400 or more is returned as an error. The caller closes the body.
func (p *Pool) RequestContent(ctx context.Context, state model.RepoState, requestURI string, body []byte) (*http.Response, error) {
	encodedState, err := state.MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	var response *http.Response
	// A response that has begun cannot be preempted, and only these have no bounded length.
	isLong := strings.HasPrefix(requestURI, "/archive") || strings.HasPrefix(requestURI, "/raw") || strings.HasPrefix(requestURI, "/diff")
	chosen := route{repo: state.ID, key: state.GetFamilyKey(), usesActor: true, queue: p.queues.content, isLong: isLong, requestBytes: estimateContentBytes(requestURI, body)}
	used, err := p.runAttempts(ctx, chosen, func(worker *process) error {
		request, err := http.NewRequestWithContext(ctx, method, workerURL.String()+requestURI, bytes.NewReader(body))
		if err != nil {
			return status.Errorf(status.Invalid, "request URI %.200q is invalid", requestURI)
		}
		request.Header.Set(stateHeader, base64.StdEncoding.EncodeToString(encodedState))
		response, err = worker.sendRequest(request)
		return err
	})
	if err != nil {
		return nil, err
	}
	response.Body = &leasedBody{ReadCloser: response.Body, lease: used}
	return response, nil
}

func (p *process) sendRequest(request *http.Request) (*http.Response, error) {
	response, err := p.httpClient.RoundTrip(request)
	if err == nil {
		return response, transport.ReadError(response)
	}
	select {
	case <-p.conn.Done():
	case <-request.Context().Done():
	case <-time.After(exitDetectionTimeout):
	}
	return nil, status.Errorf(status.Unavailable, "request to worker %d failed: %v", p.getPID(), err)
}

// leasedBody holds a worker until the response has been consumed.
type leasedBody struct {
	io.ReadCloser
	lease      lease
	isFinished atomic.Bool
	endOnce    sync.Once
}

func (b *leasedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.isFinished.Store(true)
	}
	return count, err
}

func (b *leasedBody) Close() error {
	defer b.endOnce.Do(func() { b.lease.end(b.isFinished.Load()) })
	return b.ReadCloser.Close()
}
