package proxy

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
)

// A push is applied at most once, and its client learns its outcome or that this is unknown.
//
// A node starts only attempts that the proxy knows, and a new one only if no earlier one can be
// applied. After an interruption, the proxy has any node resolve the last attempt. That returns the result which
// committed with the push, or commits that the attempt is never applied. Only then is the push sent again.

func (c *call) forwardPush(key clientKey) {
	c.relay.isPush = true
	if !c.head.MayBeResent && isGitClient(c.request) && !c.pushLog.addPush(key, &c.body) {
		c.sendUnknownOutcome(errResentPush)
		return
	}
	for {
		result, err := c.transmitPush()
		if result == answered && c.relay.head.StatusCode != http.StatusInternalServerError {
			c.sendResponse()
			return
		}
		if result != unavailable && result != overloaded && c.attempt != nil {
			if result == answered {
				err = c.relay.describeResponse()
			}
			isApplied, resolveErr := c.resolveAttempt(result)
			if resolveErr != nil {
				c.sendUnknownOutcome(errors.Join(err, resolveErr))
				return
			}
			if isApplied {
				c.sendResponse()
				return
			}
		}
		if result == answered { // Another node would most likely fail too.
			c.sendResponse()
			return
		}
		if !c.waitToRetry(result) {
			c.sendRefusal(result, err)
			return
		}
	}
}

// transmitPush sends the push with a new attempt. No earlier one may be applicable.
func (c *call) transmitPush() (outcome, error) {
	c.attempt = nil
	if err := c.selectLink(); err != nil {
		c.relay.discardResponse()
		return unavailable, err
	}
	if baseIndex := c.pool.getBaseIndex(c.head.Shard); baseIndex != 0 {
		c.attempt = &model.Attempt{Nonce: rand.Uint64(), BaseIndex: baseIndex}
	}
	c.head.Attempt = c.attempt
	return c.transmit(&c.head, &c.body, &c.relay)
}

// resolveAttempt follows a transmission that ended with failure. If c.attempt was applied, c.relay gets its report.
// Otherwise it is never applied, unless there is an error.
func (c *call) resolveAttempt(failure outcome) (isApplied bool, err error) {
	head, answer := c.head, relay{held: spool{budget: c.spools}}
	head.Attempt, head.ResolvesAttempt, head.ContentLength = c.attempt, true, 0
	defer answer.release()
	if failure != answered {
		c.avoided = c.link
	}
	for result := unavailable; result != answered; {
		if result, err = unavailable, c.selectLink(); err == nil {
			result, err = c.transmit(&head, new(spool), &answer)
		}
		if result != answered && !c.waitToRetry(result) {
			return false, err
		}
	}
	switch answer.head.StatusCode {
	case http.StatusNoContent:
		c.metrics.resolutions.WithLabelValues("aborted").Inc()
		return false, nil
	case http.StatusOK:
		c.metrics.resolutions.WithLabelValues("applied").Inc()
		report, err := c.encodeReport(&answer.held)
		if err != nil {
			return false, fmt.Errorf("encode the report: %w", err)
		}
		c.relay.beginResponse(&tunnel.ResponseHead{StatusCode: http.StatusOK, Fields: []tunnel.Field{{Name: "Content-Type", Value: smarthttp.PushResultType}}})
		return true, c.relay.addFrame(&tunnel.Frame{Data: report, IsLast: true})
	}
	return false, answer.describeResponse()
}

// encodeReport returns what the node would have sent for the model.PushResult in encodedResult.
func (c *call) encodeReport(encodedResult *spool) ([]byte, error) {
	data, err := io.ReadAll(encodedResult.newReader())
	var result model.PushResult
	if err == nil && len(data) > 0 { // An empty result accepts every update.
		_, err = result.UnmarshalMsg(data)
	}
	body := c.body.newReader()
	if err == nil && strings.HasSuffix(c.request.Header.Get("Content-Encoding"), "gzip") {
		body, err = gzip.NewReader(body)
	}
	if err != nil {
		return nil, err
	}
	commands, err := protocol.ReadPushRequest(bufio.NewReader(body))
	if err != nil || len(result.Rejections) != 0 && len(result.Rejections) != len(commands.Updates) {
		return nil, cmp.Or(err, fmt.Errorf("the result has %d updates: expected those of the push", len(result.Rejections)))
	}
	return protocol.AppendPushReport(nil, commands, &result), nil
}
