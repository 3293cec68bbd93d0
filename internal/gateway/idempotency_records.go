package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const (
	idempotencyRecordVersion = 1
	maxConcurrentCopies      = 8
)

var errConcurrentCopy = status.Errorf(status.OutcomeUnknown, "another request with this Idempotency-Key was in progress; repeat the request")

// idempotencyRecord is the stored result of a mutation that carried an Idempotency-Key.
type idempotencyRecord[T any] struct {
	Version int `json:"version"`
	Result  T   `json:"result"`
}

func encodeIdempotencyRecord[T any](result T) ([]byte, error) {
	return json.Marshal(idempotencyRecord[T]{Version: idempotencyRecordVersion, Result: result})
}

func decodeIdempotencyRecord[T any](data []byte) (T, error) {
	var decoded idempotencyRecord[T]
	err := json.Unmarshal(data, &decoded)
	if err == nil && decoded.Version != idempotencyRecordVersion {
		err = fmt.Errorf("idempotency record has version %d: expected %d", decoded.Version, idempotencyRecordVersion)
	}
	return decoded.Result, err
}

// findIdempotencyRecord returns the result that an earlier request recorded under idempotency in the shard of name.
func findIdempotencyRecord[T any](s *Server, c *call, name string, idempotency *model.Idempotency, decode func([]byte) (T, error)) (result T, found bool, err error) {
	if idempotency == nil {
		return result, false, nil
	}
	data, err := s.backend.GetIdempotencyRecord(c.ctx, c.Claims.NewTarget(name), *idempotency)
	if err != nil || len(data) == 0 {
		return result, false, err
	}
	result, err = decode(data)
	return result, err == nil, err
}

// pushOnce returns the result that is recorded under the call's key, also if the repository has been
// deleted or replaced since. Otherwise it runs push, which has the owner record its result.
func pushOnce[T any](s *Server, c *call, decode func([]byte) (T, error), push func(*model.Repository) (T, error)) (result T, err error) {
	record, lookupErr := s.backend.Get(c.ctx, c.Target)
	if code := status.GetCode(lookupErr); lookupErr != nil && code != status.NotFound && code != status.Forbidden {
		return result, lookupErr
	}
	first, found, err := findIdempotencyRecord(s, c, c.Subject, c.getIdempotency(), decode)
	if found || err != nil {
		return first, err
	}
	if lookupErr != nil {
		return result, lookupErr
	}
	var pushErr error
	for attemptCount := 1; ; attemptCount++ {
		result, pushErr = push(record)
		// A concurrent request with the same key may have been applied instead of this one.
		first, found, err = findIdempotencyRecord(s, c, c.Subject, c.getIdempotency(), decode)
		if found || err != nil || attemptCount >= getMaxPushAttempts(pushErr) {
			break
		}
	}
	if !found && err == nil && pushErr == nil && c.getIdempotency() != nil {
		first, err = recordUnchangedPush(s, c, result, decode)
		found = err == nil
	}
	switch code := status.GetCode(err); {
	case found:
		return first, nil
	case code == status.Unauthenticated && pushErr == nil: // The token was revoked after the push.
		return result, nil
	case code == status.GetCode(pushErr) && (code == status.Conflict || code == status.Unauthenticated):
		return result, err
	case err != nil:
		return result, status.Errorf(status.OutcomeUnknown, "read the result of the request: %v", err)
	}
	return result, pushErr
}

// getMaxPushAttempts returns how often to send a push that fails with err while its key has no record.
func getMaxPushAttempts(err error) int {
	switch code := status.GetCode(err); {
	case errors.Is(err, errConcurrentCopy):
		return maxConcurrentCopies // The other copy was rejected or changed nothing. Each batch decides one.
	case (code == status.Invalid || code == status.Conflict) &&
		(strings.Contains(err.Error(), protocol.MissingObjectReason) || strings.Contains(err.Error(), protocol.CollectedObjectReason)):
		return 2 // The pack omits what the repository had, and a collection may have removed some of that since.
	}
	return 1
}

// recordOnce returns the result recorded under idempotency, or records that of compute.
// Concurrent requests may each run compute, but all return one result. If only the recording
// fails, the result of compute accompanies the error.
func recordOnce[T any](s *Server, c *call, name string, idempotency *model.Idempotency, compute func() (T, error)) (T, error) {
	result, found, err := findIdempotencyRecord(s, c, name, idempotency, decodeIdempotencyRecord[T])
	c.isReplay = found
	if found || err != nil {
		return result, err
	}
	if result, err = compute(); err != nil || idempotency == nil {
		return result, err
	}
	return putIdempotencyRecord(s, c, c.Claims.NewTarget(name), idempotency, result)
}

// putIdempotencyRecord returns the result that is recorded under idempotency, which may be that of a concurrent request.
func putIdempotencyRecord[T any](s *Server, c *call, target shardapi.Target, idempotency *model.Idempotency, result T) (T, error) {
	data, err := encodeIdempotencyRecord(result)
	if err == nil {
		data, err = s.backend.PutIdempotencyRecord(c.ctx, target, *idempotency, data)
	}
	if err != nil {
		return result, err
	}
	return decodeIdempotencyRecord[T](data)
}

// recordUnchangedPush records the result of a push that changed no ref, and therefore has no log entry.
// It returns the recorded result, which may be that of a concurrent copy. It fails for a push that did
// change a ref, whose record is absent only if a forced recovery has dropped its log entry.
func recordUnchangedPush[T any](s *Server, c *call, result T, decode func([]byte) (T, error)) (T, error) {
	landing, isLanding := any(result).(model.Landing)
	if isUnchanged := c.isRefUnchanged || isLanding && landing.New == landing.Old; !isUnchanged {
		return result, status.Errorf(status.OutcomeUnknown, "a forced recovery may have dropped the write")
	}
	var data []byte
	var err error
	if isLanding {
		data, err = (&model.PushResult{Landings: []model.Landing{landing}}).MarshalMsg(nil)
	} else {
		data, err = encodeIdempotencyRecord(result)
	}
	if err == nil {
		data, err = s.backend.PutIdempotencyRecord(c.ctx, c.Target, *c.getIdempotency(), data)
	}
	if err != nil {
		return result, err
	}
	return decode(data)
}
