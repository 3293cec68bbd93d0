package router

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const (
	// maxResumeCount bounds the repetitions of a response that fails in the same way every time.
	maxResumeCount = 2
	// contentReadTimeout bounds the time for which a read holds a worker. A tree that repeats a file can describe an archive of any size.
	contentReadTimeout = time.Hour
	reopenDelay        = time.Second
)

var errResponseChanged = status.Errorf(status.Unavailable, "the repeated content response does not start with the bytes that were read")

// RequestContent implements shardapi.Backend. The response to a request without a body outlives the loss
// of its worker, its owner or its link, unless the bytes that were read have changed meanwhile.
// One with actorapi.PinnedQueryHeader also releases its worker while its reader is slow.
func (r *Router) RequestContent(ctx context.Context, target shardapi.Target, requestURI string, body []byte) (*http.Response, error) {
	send := func(ctx context.Context, requestURI string) (response *http.Response, err error) {
		call, err := (&shardapi.ContentCall{Target: target, RequestURI: requestURI, Body: body}).MarshalMsg(nil)
		if err != nil {
			return nil, err
		}
		err = r.tryLeader(ctx, target.FindShard, func(_ model.ShardID, node model.NodeID) error {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, shardapi.ContentPath, bytes.NewReader(call))
			if err == nil {
				response, err = r.network.DoHTTP(node, request)
			}
			if err == nil {
				timeline.ReadStages(ctx, response.Header)
				recordFamily(target.Name, response.Header)
			}
			return err
		})
		return response, err
	}
	if body != nil {
		return send(ctx, requestURI)
	}
	return openResumingResponse(ctx, send, requestURI)
}

// recordFamily lets the forks of one repository share an account of this gateway's limiter, even if they get no Git request.
func recordFamily(name string, header http.Header) {
	if family, err := strconv.ParseUint(header.Get(shardapi.FamilyHeader), 10, 64); err == nil {
		limiter.Get().RecordFamily(name, family)
	}
}

// contentSender sends a content request to the owner of one repository.
type contentSender func(ctx context.Context, requestURI string) (*http.Response, error)

// openResumingResponse returns a response whose body is a resumingBody.
func openResumingResponse(ctx context.Context, send contentSender, requestURI string) (*http.Response, error) {
	resuming := &resumingBody{send: send, requestURI: requestURI}
	resuming.ctx, resuming.cancel = context.WithTimeout(ctx, contentReadTimeout)
	response, err := resuming.openResponse()
	if err != nil {
		resuming.cancel()
		return nil, err
	}
	resuming.length = response.ContentLength
	if pinnedQuery := response.Header.Get(actorapi.PinnedQueryHeader); pinnedQuery != "" {
		path, query, _ := strings.Cut(requestURI, "?")
		resuming.requestURI = path + "?" + pinnedQuery + "&" + query // A handler reads the first value of a parameter.
		resuming.lag = newLagTimer(0, resuming.closeCurrent)
	}
	response.Body = resuming
	return response, nil
}

// resumingBody continues a broken response from a new one that starts with the same bytes.
// Close may run during a Read.
type resumingBody struct {
	ctx        context.Context
	cancel     context.CancelFunc
	send       contentSender
	requestURI string

	current      io.Reader
	closeCurrent context.CancelFunc
	// lag calls closeCurrent. It is nil if a repetition of the request may yield other bytes.
	lag            *lagTimer
	length, offset int64
	digest         maphash.Hash
	resumeCount    int
	err            error
}

// openResponse makes a new response the current one. Its body closes when b does.
func (b *resumingBody) openResponse() (*http.Response, error) {
	ctx, cancel := context.WithCancel(b.ctx)
	b.closeCurrent = cancel
	response, err := b.send(ctx, b.requestURI)
	if err == nil {
		body := response.Body
		context.AfterFunc(ctx, func() { body.Close() })
		b.current = body
	}
	return response, err
}

func (b *resumingBody) Read(output []byte) (count int, err error) {
	if b.lag != nil && b.lag.beginRead() && b.err == nil {
		if err := b.reopenWhenAdmitted(); err != nil && !b.resumeResponse() {
			b.err = err
		}
	}
	for count == 0 && b.err == nil && len(output) > 0 {
		count, err = b.current.Read(output)
		_, _ = b.digest.Write(output[:count]) // It never fails.
		b.offset += int64(count)
		if errors.Is(err, io.EOF) || err != nil && !b.resumeResponse() {
			b.err = err
		}
	}
	if b.lag != nil && b.err == nil {
		b.lag.endRead(count)
	}
	return count, b.err
}

func (b *resumingBody) resumeResponse() (ok bool) {
	if b.resumeCount++; b.resumeCount > maxResumeCount || b.ctx.Err() != nil {
		return false
	}
	retryCounter.WithLabelValues("interrupted").Inc()
	return b.reopenResponse() == nil
}

// reopenWhenAdmitted repeats reopenResponse after each refusal, which can no longer be reported to the client.
func (b *resumingBody) reopenWhenAdmitted() error {
	for {
		retryCounter.WithLabelValues("slow_reader").Inc()
		if err := b.reopenResponse(); status.GetCode(err) != status.Overloaded || !wait.Sleep(b.ctx, reopenDelay) {
			return err
		}
	}
}

// reopenResponse makes a new response the current one, and skips the bytes that have been read.
func (b *resumingBody) reopenResponse() error {
	b.closeCurrent()
	response, err := b.openResponse()
	if err != nil {
		return err
	}
	if response.ContentLength != b.length {
		return errResponseChanged
	}
	var digest maphash.Hash
	digest.SetSeed(b.digest.Seed())
	start := time.Now()
	if _, err := io.CopyN(&digest, b.current, b.offset); err != nil || digest.Sum64() != b.digest.Sum64() {
		return errResponseChanged
	}
	if b.lag != nil {
		b.lag = newLagTimer(time.Since(start), b.closeCurrent)
	}
	return nil
}

func (b *resumingBody) Close() error {
	b.cancel()
	return nil
}
