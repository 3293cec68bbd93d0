package gateway

import (
	"encoding/json"
	"fmt"

	"gitfleet/internal/support/status"
)

const idempotencyRecordVersion = 1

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

// findIdempotencyRecord returns the result that an earlier request with the call's key recorded in the shard of name.
func findIdempotencyRecord[T any](s *Server, c *call, name string) (result T, found bool, err error) {
	idempotency := c.getIdempotency()
	if idempotency == nil {
		return result, false, nil
	}
	data, err := s.backend.GetIdempotencyRecord(c.ctx, name, *idempotency)
	if err != nil || len(data) == 0 {
		return result, false, err
	}
	result, err = decodeIdempotencyRecord[T](data)
	return result, err == nil, err
}

// findResultAfterDeletion returns the recorded result of a call whose repository has been deleted
// or replaced since. If there is none, it returns lookupErr, the error of the repository's lookup.
func findResultAfterDeletion[T any](s *Server, c *call, name string, lookupErr error) (result T, err error) {
	if code := status.GetCode(lookupErr); code != status.NotFound && code != status.Forbidden {
		return result, lookupErr
	}
	result, found, err := findIdempotencyRecord[T](s, c, name)
	if !found && err == nil {
		err = lookupErr
	}
	return result, err
}

// recordOnce returns the result recorded under the call's key, or records that of compute.
// Concurrent requests may each run compute, but all return one result. If only the recording
// fails, the result of compute accompanies the error.
func recordOnce[T any](s *Server, c *call, name string, compute func() (T, error)) (T, error) {
	result, found, err := findIdempotencyRecord[T](s, c, name)
	if found || err != nil {
		return result, err
	}
	idempotency := c.getIdempotency()
	if result, err = compute(); err != nil || idempotency == nil {
		return result, err
	}
	data, err := encodeIdempotencyRecord(result)
	if err == nil {
		data, err = s.backend.PutIdempotencyRecord(c.ctx, name, *idempotency, data)
	}
	if err != nil {
		return result, err
	}
	return decodeIdempotencyRecord[T](data)
}
