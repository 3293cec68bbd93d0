package proxy

import (
	"errors"
	"math/rand/v2"
	"net/http"

	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
)

// A push is applied at most once, and its client learns its outcome or that this is unknown.
//
// A node starts only attempts that the proxy knows, and a new one only if no earlier one can be
// applied. After an interruption, the proxy has any node resolve the last attempt. That reports the result which
// committed with the push, or commits that the attempt is never applied. Only then is the push sent again.

func (c *call) forwardPush(key clientKey) {
	c.relay.isPush = true
	if !c.head.MayBeResent && isGitClient(c.request) && !c.pushLog.addPush(key, &c.body, &c.head) {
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
	head.Attempt, head.ResolvesAttempt = c.attempt, true
	defer answer.release()
	if failure != answered {
		c.avoided = c.link
	}
	for result := unavailable; result != answered; {
		if result, err = unavailable, c.selectLink(); err == nil {
			result, err = c.transmit(&head, &c.body, &answer)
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
		c.relay.beginResponse(answer.head)
		c.relay.isUnpaced = true
		return true, copyInBlocks(answer.held.newReader(), func(block []byte) error { return c.relay.addFrame(&tunnel.Frame{Data: block}) })
	}
	return false, answer.describeResponse()
}
