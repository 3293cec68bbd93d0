package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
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

// namespaceBackend lists the repositories of names. Deletions remove them, or fail with deleteErr.
type namespaceBackend struct {
	faultyBackend
	names     []string
	deleteErr error
}

func (b *namespaceBackend) List(context.Context, shardapi.ListRequest) (*shardapi.ListPage, error) {
	page := new(shardapi.ListPage)
	for _, name := range b.names {
		page.Repositories = append(page.Repositories, newTestRecord(name))
	}
	return page, nil
}

func (b *namespaceBackend) DeleteWithOptions(_ context.Context, call shardapi.ChangeCall) error {
	if b.deleteErr == nil {
		b.names = slices.DeleteFunc(b.names, func(name string) bool { return name == call.Target.Name })
	}
	return b.deleteErr
}

func TestDeleteNamespace_hasMoreIfARepositoryWasCreatedAfterARefusedAttempt(t *testing.T) {
	for _, newerNames := range [][]string{{}, {"a/newer"}} {
		backend := &namespaceBackend{faultyBackend{t: t}, []string{"a/older"}, status.Errorf(status.Unavailable, "injected failure")}
		server, write := newTestServer(t, backend), restWrite{http.MethodDelete, "/v1/namespaces/a", ""}
		require.Equal(t, http.StatusServiceUnavailable, write.send(server, "key").Code)
		backend.names, backend.deleteErr = append(backend.names, newerNames...), nil
		expected := fmt.Sprintf(`{"deleted_count": 1, "skipped_count": 0, "has_more": %t}`, len(newerNames) > 0)
		require.JSONEq(t, expected, write.send(server, "key").Body.String())
		require.Equal(t, newerNames, backend.names)
	}
}

func (*delayingBackend) GetUsage(context.Context, *shardapi.UsageCall) (shardapi.Usage, error) {
	return shardapi.Usage{}, nil
}
