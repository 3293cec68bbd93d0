package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"time"
)

const (
	initialBackoff = 50 * time.Millisecond
	maxBackoff     = 2 * time.Second
	// A node that is cut off from its peers answers after 10 s. Every node is as slow if a shard has
	// no leader, so a failure after slowAttemptDuration leads to only slowAttemptURLCount URLs.
	slowAttemptDuration = 5 * time.Second
	slowAttemptURLCount = 3
)

// failureKind is what a failed attempt says about the request.
type failureKind int

const (
	// rejected is final. It says nothing about an unanswered attempt, which a paused node may still apply.
	rejected failureKind = iota
	// unverified is final: a server error, or a success that no node is known to have sent.
	// A mutation may have been applied.
	unverified
	// untrusted is final once every URL has had it, and nothing was sent: the TLS handshake has failed for good.
	untrusted
	// refused is transient, and nothing was applied.
	refused
	// unanswered is transient, and a mutation may have been applied.
	unanswered
)

func classifyFailure(err error) (kind failureKind, retryAfter time.Duration) {
	if failure, ok := errors.AsType[*Error](err); ok {
		switch failure.StatusCode {
		case http.StatusUnauthorized:
			return rejected, 0
		case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusBadGateway, http.StatusGatewayTimeout:
			if !failure.Retryable {
				return unanswered, failure.retryAfter
			}
		}
		if failure.Retryable {
			return refused, failure.retryAfter
		}
		switch class := failure.StatusCode / 100; {
		case failure.Code != "" && failure.StatusCode != http.StatusInternalServerError:
			return rejected, 0
		case class == 3 || class == 4:
			return rejected, 0
		}
		return unverified, 0
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok || errors.Is(err, http.ErrSchemeMismatch) {
		return untrusted, 0
	}
	if operation, ok := errors.AsType[*net.OpError](err); ok && operation.Op == "dial" {
		return refused, 0
	}
	return unanswered, 0
}

// IsRefused reports whether err, the error of one attempt of RetryPush, is transient and proves that the attempt was not applied.
func IsRefused(err error) bool {
	kind, _ := classifyFailure(err)
	return kind == refused
}

// retryAttempts calls attempt until it succeeds, is rejected, or the retry timeout passes.
// If it gives up on a mutation of which any attempt was unanswered, the outcome is unknown,
// even when the last attempt was refused.
func (c *Client) retryAttempts(ctx context.Context, isMutation bool, attempt func(baseURL string) error) error {
	deadline := time.Now().Add(c.config.RetryTimeout)
	mayBeApplied, attemptCount, minAttemptCount := false, 0, 0
	urls, untrustedURLs := c.rotation.listURLs(), map[string]bool{}
	var lastResponse *Error
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		baseURL, startTime := urls[attemptCount%len(urls)], time.Now()
		err := attempt(baseURL)
		if err == nil {
			if attemptCount > 0 {
				c.rotation.recordSuccess(baseURL)
			}
			return nil
		}
		// The error of a node may concern only this call, and a cancellation does. Neither must send the others to a worse URL.
		if GetCode(err) == "" && !errors.Is(ctx.Err(), context.Canceled) || time.Since(startTime) >= slowAttemptDuration {
			c.rotation.recordFailure(baseURL, os.IsTimeout(err) && ctx.Err() == nil)
		}
		kind, retryAfter := classifyFailure(err)
		mayBeApplied = mayBeApplied || isMutation && (kind == unanswered || kind == unverified)
		if kind == untrusted {
			untrustedURLs[baseURL] = true
		}
		if kind == rejected || kind == unverified || !slices.ContainsFunc(urls, func(other string) bool { return !untrustedURLs[other] }) {
			return describeOutcome(err, mayBeApplied)
		}
		attemptCount++
		// A silent or isolated node can use up the retry timeout in one attempt.
		if os.IsTimeout(err) || kind == untrusted {
			minAttemptCount = len(urls)
		} else if time.Since(startTime) >= slowAttemptDuration {
			minAttemptCount = max(minAttemptCount, slowAttemptURLCount)
		}
		// The connection error of a node that is down must not hide why the other nodes failed.
		if response, isResponse := errors.AsType[*Error](err); isResponse {
			lastResponse = response
		} else if lastResponse != nil {
			err = fmt.Errorf("%w; the response to an earlier attempt was: %s", err, lastResponse.Error())
		}
		hasUntriedURL := attemptCount < min(minAttemptCount, len(urls))
		if delay := retryAfter + backoff/2 + rand.N(backoff/2); time.Until(deadline) > delay || hasUntriedURL {
			if err = sleepFor(ctx, delay); err == nil {
				continue
			}
		}
		return describeOutcome(err, mayBeApplied)
	}
}

// describeOutcome returns the error of a call whose last attempt failed with err.
func describeOutcome(err error, mayBeApplied bool) error {
	if !mayBeApplied {
		return err
	}
	return &Error{Code: CodeOutcomeUnknown, Message: "the request may or may not have been applied: " + err.Error(), cause: err}
}

func sleepFor(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
