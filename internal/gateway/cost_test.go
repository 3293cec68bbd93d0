package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

type defaultShardDirectory struct{ model.Directory }

func (defaultShardDirectory) GetShardCount() int { return placement.DefaultShardCount }

// blockingBackend counts its broadcasts, which fail when isReleased is closed.
type blockingBackend struct {
	shardapi.Backend
	startedCount atomic.Int64
	isReleased   chan struct{}
}

func (b *blockingBackend) waitForRelease() error {
	b.startedCount.Add(1)
	<-b.isReleased
	return status.Errorf(status.Unauthenticated, "the token was revoked")
}

func (b *blockingBackend) List(context.Context, shardapi.ListRequest) (*shardapi.ListPage, error) {
	return nil, b.waitForRelease()
}

func (b *blockingBackend) GetUsage(context.Context, *shardapi.UsageCall) (shardapi.Usage, error) {
	return shardapi.Usage{}, b.waitForRelease()
}

func (b *blockingBackend) ReadAuditLog(context.Context, shardapi.ReadAuditCall) (shardapi.AuditPage, error) {
	return shardapi.AuditPage{}, b.waitForRelease()
}

func (b *blockingBackend) RevokeToken(context.Context, model.TokenID, int64, *shardapi.RevokingToken, *model.AuditRecord) error {
	return b.waitForRelease()
}

func (b *blockingBackend) RevokeTokenAndDerived(context.Context, model.TokenID, int64, *shardapi.RevokingToken, *model.AuditRecord) error {
	return b.waitForRelease()
}

func TestBroadcasts_ofOneNamespaceAreBoundedAndLeaveSlotsToOthers(t *testing.T) {
	const requestCount = 20
	for _, test := range []struct {
		method, path, body string
		expectedCount      int
	}{
		{"GET", "/v1/repos", "", 16},
		{"GET", "/v1/namespaces/NAMESPACE", "", 16},
		{"GET", "/v1/namespaces/NAMESPACE/audit", "", 16},
		{"POST", "/v1/namespaces/NAMESPACE/object-search", `{"ids": ["` + testCommitID + `"]}`, 16},
		{"DELETE", "/v1/namespaces/NAMESPACE", "", 16},
		{"DELETE", "/v1/tokens/self", "", 1},
		{"DELETE", "/v1/tokens/self?keep_derived=true", "", 1},
	} {
		t.Run(test.method+" "+test.path, func(t *testing.T) {
			backend := &blockingBackend{isReleased: make(chan struct{})}
			server := newTestServer(t, backend)
			server.config.Directory = defaultShardDirectory{server.config.Directory}
			var requests sync.WaitGroup
			defer requests.Wait()
			defer close(backend.isReleased)
			startRequest := func(namespace string) {
				claims := auth.Claims{
					Scope: auth.NamespaceScope, Access: auth.WriteAccess, Subject: namespace,
					ID: model.NewTokenID(model.SystemShard), ExpiresAt: time.Now().Add(time.Hour).UnixMilli(),
				}
				request := httptest.NewRequest(test.method, strings.Replace(test.path, "NAMESPACE", namespace, 1), strings.NewReader(test.body))
				request.Header.Set("Authorization", "Bearer "+server.authority.Sign(claims))
				requests.Go(func() {
					response := httptest.NewRecorder()
					server.ServeHTTP(response, request)
					assert.Contains(t, []int{http.StatusUnauthorized, http.StatusTooManyRequests}, response.Code)
				})
			}
			waitForCounts := func(startedCount int) {
				require.Eventually(t, func() bool {
					_, readCount := server.git.Admission.BroadcastReads.GetUsage()
					_, writeCount := server.git.Admission.BroadcastWrites.GetUsage()
					return int(backend.startedCount.Load()) == startedCount && readCount+writeCount == requestCount-test.expectedCount
				}, time.Minute, time.Millisecond)
			}
			for range requestCount {
				startRequest("busy")
			}
			waitForCounts(test.expectedCount)
			startRequest("other")
			waitForCounts(test.expectedCount + 1)
		})
	}
}
