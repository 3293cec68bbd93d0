package gateway

import (
	"encoding/json"
	"fmt"
)

const receiptVersion = 1

// receipt is the stored result of a mutation that carried an Idempotency-Key.
type receipt[T any] struct {
	Version int `json:"version"`
	Result  T   `json:"result"`
}

func encodeReceipt[T any](result T) ([]byte, error) {
	return json.Marshal(receipt[T]{Version: receiptVersion, Result: result})
}

func decodeReceipt[T any](data []byte) (T, error) {
	var decoded receipt[T]
	err := json.Unmarshal(data, &decoded)
	if err == nil && decoded.Version != receiptVersion {
		err = fmt.Errorf("receipt has version %d: expected %d", decoded.Version, receiptVersion)
	}
	return decoded.Result, err
}

// findReceipt returns the result that an earlier request with the call's key recorded in the shard of name.
func findReceipt[T any](s *Server, c *call, name string) (result T, found bool, err error) {
	idempotency := c.getIdempotency()
	if idempotency == nil {
		return result, false, nil
	}
	data, err := s.backend.GetReceipt(c.ctx, name, *idempotency)
	if err != nil || len(data) == 0 {
		return result, false, err
	}
	result, err = decodeReceipt[T](data)
	return result, err == nil, err
}

// recordOnce returns the result recorded under the call's key, or records that of compute.
// Concurrent requests may each run compute, but all return one result. If only the recording
// fails, the result of compute accompanies the error.
func recordOnce[T any](s *Server, c *call, name string, compute func() (T, error)) (T, error) {
	result, found, err := findReceipt[T](s, c, name)
	if found || err != nil {
		return result, err
	}
	idempotency := c.getIdempotency()
	if result, err = compute(); err != nil || idempotency == nil {
		return result, err
	}
	data, err := encodeReceipt(result)
	if err == nil {
		data, err = s.backend.PutReceipt(c.ctx, name, *idempotency, data)
	}
	if err != nil {
		return result, err
	}
	return decodeReceipt[T](data)
}
