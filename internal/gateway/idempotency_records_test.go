package gateway

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// recordBackend answers each read of an idempotency record with record and err.
type recordBackend struct {
	shardapi.Backend
	record []byte
	err    error
}

func (*recordBackend) Get(context.Context, shardapi.Target) (*model.Repository, error) {
	return new(model.Repository), nil
}

func (b *recordBackend) GetIdempotencyRecord(context.Context, shardapi.Target, model.Idempotency) ([]byte, error) {
	return b.record, b.err
}

func TestPushOnce_refusesOnlyIfNoRequestWithItsKeyWasApplied(t *testing.T) {
	record, err := encodeIdempotencyRecord("first")
	require.NoError(t, err)
	rejection, unavailable := status.Errorf(status.Conflict, "the ref has moved"), status.Errorf(status.Unavailable, "no leader")
	for _, test := range []struct {
		pushErr        error
		afterPush      recordBackend
		expectedCode   status.Code
		expectedResult string
	}{
		{nil, recordBackend{err: unavailable}, status.OutcomeUnknown, ""},
		{rejection, recordBackend{err: unavailable}, status.OutcomeUnknown, ""},
		{rejection, recordBackend{record: record}, "", "first"},
		{rejection, recordBackend{}, status.Conflict, ""},
	} {
		backend, c := new(recordBackend), &call{ctx: t.Context(), request: httptest.NewRequest(http.MethodPut, "/v1/repos/a/b/refs/heads/main", nil)}
		c.request.Header.Set(api.IdempotencyKeyHeader, "key")
		result, err := pushOnce(newTestServer(t, backend), c, decodeIdempotencyRecord[string], func(*model.Repository) (string, error) {
			*backend = test.afterPush
			return "", test.pushErr
		})
		require.Equal(t, test.expectedCode, status.GetCode(err))
		require.Equal(t, test.expectedResult, result)
	}
}

func (b *recordBackend) PutIdempotencyRecord(_ context.Context, _ shardapi.Target, _ model.Idempotency, data []byte) ([]byte, error) {
	b.record = data
	return data, nil
}

// The backend has no record after a successful push, as if a forced recovery had dropped its log entry.
func TestPushOnce_recordsNoSuccessForADroppedPush(t *testing.T) {
	backend, c := new(recordBackend), &call{ctx: t.Context(), request: httptest.NewRequest(http.MethodPost, "/v1/repos/a/b/commits", nil)}
	c.request.Header.Set(api.IdempotencyKeyHeader, "key")
	server := newTestServer(t, backend)
	_, err := pushOnce(server, c, decodeIdempotencyRecord[api.Commit], func(*model.Repository) (api.Commit, error) { return api.Commit{}, nil })
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))

	tip, err := object.SHA1.ParseID(bytes.Repeat([]byte("1"), 40))
	require.NoError(t, err)
	pushLanding := func(landing model.Landing) error {
		_, err := pushOnce(server, c, decodeLandingRecord, func(*model.Repository) (model.Landing, error) { return landing, nil })
		return err
	}
	require.Equal(t, status.OutcomeUnknown, status.GetCode(pushLanding(model.Landing{New: tip})))
	require.Nil(t, backend.record)
	require.NoError(t, pushLanding(model.Landing{Old: tip, New: tip}))
	require.NotNil(t, backend.record)
}
