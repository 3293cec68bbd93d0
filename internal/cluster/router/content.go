package router

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

const (
	// maxResumeCount bounds the repetitions of a response that fails in the same way every time.
	maxResumeCount = 2
	// contentReadTimeout bounds the time for which a read holds a worker. A tree that repeats a file can describe an archive of any size.
	contentReadTimeout = time.Hour
)

// RequestContent implements shardapi.Backend. The response to a request without a body outlives the loss
// of its worker, its owner or its link, unless the bytes that were read have changed meanwhile.
func (r *Router) RequestContent(ctx context.Context, target shardapi.Target, requestURI string, body []byte) (*http.Response, error) {
	call, err := (&shardapi.ContentCall{Target: target, RequestURI: requestURI, Body: body}).MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	send := func(ctx context.Context) (response *http.Response, err error) {
		err = r.tryLeader(ctx, target.FindShard, func(_ model.ShardID, node model.NodeID) error {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, shardapi.ContentPath, bytes.NewReader(call))
			if err == nil {
				response, err = r.network.DoHTTP(node, request)
			}
			return err
		})
		return response, err
	}
	if body != nil {
		return send(ctx)
	}
	resuming := &resumingBody{send: send}
	resuming.ctx, resuming.cancel = context.WithTimeout(ctx, contentReadTimeout)
	response, err := resuming.openResponse()
	if err != nil {
		resuming.cancel()
		return nil, err
	}
	resuming.length = response.ContentLength
	response.Body = resuming
	return response, nil
}

// resumingBody continues a broken response from a new one that starts with the same bytes.
// Close may run during a Read.
type resumingBody struct {
	ctx    context.Context
	cancel context.CancelFunc
	send   func(context.Context) (*http.Response, error)

	current        io.Reader
	length, offset int64
	digest         maphash.Hash
	resumeCount    int
	err            error
}

// openResponse makes a new response the current one. Its body closes when b does.
func (b *resumingBody) openResponse() (*http.Response, error) {
	response, err := b.send(b.ctx)
	if err == nil {
		body := response.Body
		context.AfterFunc(b.ctx, func() { body.Close() })
		b.current = body
	}
	return response, err
}

func (b *resumingBody) Read(output []byte) (count int, err error) {
	for count == 0 && b.err == nil && len(output) > 0 {
		count, err = b.current.Read(output)
		_, _ = b.digest.Write(output[:count]) // It never fails.
		b.offset += int64(count)
		if errors.Is(err, io.EOF) || err != nil && !b.resumeResponse() {
			b.err = err
		}
	}
	return count, b.err
}

func (b *resumingBody) resumeResponse() (ok bool) {
	if b.resumeCount++; b.resumeCount > maxResumeCount || b.ctx.Err() != nil {
		return false
	}
	retryCounter.WithLabelValues("interrupted").Inc()
	response, err := b.openResponse()
	if err != nil || response.ContentLength != b.length {
		return false
	}
	var digest maphash.Hash
	digest.SetSeed(b.digest.Seed())
	_, err = io.CopyN(&digest, b.current, b.offset)
	return err == nil && digest.Sum64() == b.digest.Sum64()
}

func (b *resumingBody) Close() error {
	b.cancel()
	return nil
}
