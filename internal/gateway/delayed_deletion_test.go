package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// delayingBackend runs duringListing within its first listing, which then has the repository a/newer.
type delayingBackend struct {
	faultyBackend
	duringListing func()
}

func (b *delayingBackend) List(ctx context.Context, request shardapi.ListRequest) (*shardapi.ListPage, error) {
	run := b.duringListing
	if run == nil {
		return b.faultyBackend.List(ctx, request)
	}
	b.duringListing = nil
	run()
	return &shardapi.ListPage{Repositories: shardapi.Repositories{newTestRecord("a/newer")}}, nil
}

func (b *delayingBackend) PutIdempotencyRecord(ctx context.Context, target shardapi.Target, key model.Idempotency, record []byte) ([]byte, error) {
	if stored := b.records[key]; stored != nil {
		return stored, nil
	}
	return b.faultyBackend.PutIdempotencyRecord(ctx, target, key, record)
}

func (b *delayingBackend) DeleteWithOptions(_ context.Context, call shardapi.ChangeCall) error {
	assert.NotEqual(b.t, "a/newer", call.Target.Name)
	assert.NotNil(b.t, call.Idempotency, "a copy could delete a restored repository again")
	return nil
}

func TestDeleteNamespace_sparesRepositoriesThatWereCreatedAfterACopySucceeded(t *testing.T) {
	backend := &delayingBackend{faultyBackend: faultyBackend{t: t}}
	server, write := newTestServer(t, backend), restWrite{http.MethodDelete, "/v1/namespaces/a?purge=true", ""}
	var copyResponse string
	backend.duringListing = func() { copyResponse = write.send(server, "key").Body.String() }
	delayed := write.send(server, "key")
	require.JSONEq(t, `{"deleted_count": 2, "skipped_count": 1, "has_more": false}`, copyResponse)
	require.Equal(t, copyResponse, delayed.Body.String())
}
