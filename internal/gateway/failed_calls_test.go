package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// backendFault fails the call of a faultyBackend that has the given number, which starts at 1.
type backendFault struct {
	callNumber int
	code       status.Code
	// isApplied loses the response of a write instead of its request.
	isApplied bool
}

// faultyBackend counts the writes that it applies. Every repository exists and has one commit.
type faultyBackend struct {
	shardapi.Backend
	t     *testing.T
	mutex sync.Mutex
	fault backendFault
	// rejection, if not nil, is the result of every push, or with rejectsOnce of the next one.
	rejection             *model.PushResult
	rejectsOnce           bool
	isDeleted             bool
	callCount, writeCount int
	records               map[model.Idempotency][]byte
}

var (
	testRepoID   = model.NewRepoID(1)
	testCommitID = strings.Repeat("1", 40)
)

// runCall counts a call, and runs write, which is nil for a read, unless the fault prevents that.
func (b *faultyBackend) runCall(write func()) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.callCount++
	isFailing := b.callCount == b.fault.callNumber
	if write != nil && (!isFailing || b.fault.isApplied) {
		write()
	}
	if isFailing {
		return status.Errorf(b.fault.code, "injected failure")
	}
	return nil
}

func newTestRecord(name string) *model.Repository {
	return &model.Repository{Name: name, State: model.RepoState{ID: testRepoID, Format: object.SHA1, DefaultBranch: "main"}}
}

func (b *faultyBackend) Get(_ context.Context, target shardapi.Target) (*model.Repository, error) {
	if b.isDeleted {
		return nil, shardapi.NewNotFoundError(target.Name)
	}
	return newTestRecord(target.Name), b.runCall(nil)
}

func (b *faultyBackend) GetIdempotencyRecord(_ context.Context, _ shardapi.Target, key model.Idempotency) ([]byte, error) {
	if err := b.runCall(nil); err != nil {
		return nil, err
	}
	return b.records[key], nil
}

func (b *faultyBackend) PutIdempotencyRecord(_ context.Context, _ shardapi.Target, key model.Idempotency, record []byte) ([]byte, error) {
	return record, b.runCall(func() { b.putRecord(key, record) })
}

func (b *faultyBackend) putRecord(key model.Idempotency, record []byte) {
	if b.records == nil {
		b.records = map[model.Idempotency][]byte{}
	}
	b.records[key] = record
}

func (b *faultyBackend) RequestContent(_ context.Context, _ shardapi.Target, requestURI string, _ []byte) (*http.Response, error) {
	body := fmt.Sprintf(`{"id": %q, "author": {"name": "A", "email": "a@example.com"}}`, testCommitID)
	if requestURI == "/ancestors" || requestURI == "/known-commits" {
		body = fmt.Sprintf("[%q]", testCommitID)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, b.runCall(nil)
}

func (b *faultyBackend) Push(_ context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	assert.Equal(b.t, testRepoID, request.Target.ID, "a later repository of that name could apply the push")
	if rejection := b.rejection; rejection != nil {
		if b.rejectsOnce {
			b.rejection = nil
		}
		return rejection, nil
	}
	result, record := new(model.PushResult), request.IdempotencyRecord
	if request.Landing != nil {
		result.Landings = []model.Landing{{New: request.Updates[0].New}}
		record, _ = result.MarshalMsg(nil) // It has no field that can fail.
	}
	return result, b.runCall(func() {
		b.writeCount++
		if request.Idempotency != nil {
			b.putRecord(*request.Idempotency, record)
		}
	})
}

func (b *faultyBackend) List(context.Context, shardapi.ListRequest) (*shardapi.ListPage, error) {
	protected := newTestRecord("a/protected")
	protected.ReadOnly = true
	return &shardapi.ListPage{Repositories: shardapi.Repositories{newTestRecord("a/b"), newTestRecord("a/c"), protected}}, b.runCall(nil)
}

func (b *faultyBackend) DeleteWithOptions(_ context.Context, call shardapi.ChangeCall) error {
	assert.Equal(b.t, testRepoID, call.Target.ID, "a later repository of that name could be deleted")
	return b.runCall(func() { b.writeCount++ })
}

type restWrite struct{ method, path, body string }

func (w restWrite) send(server *Server, idempotencyKey string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(w.method, w.path, strings.NewReader(w.body))
	request.Header.Set("Authorization", "Bearer "+adminToken)
	if idempotencyKey != "" {
		request.Header.Set(api.IdempotencyKeyHeader, idempotencyKey)
	}
	response := httptest.NewRecorder()
	server.ServeHTTP(response, request)
	return response
}

const commitFields = `"message": "m", "author": {"name": "A", "email": "a@example.com"}, "changes": [{"path": "file", "content": "c"}]`

var pushingWrites = map[string]restWrite{
	"commit":     {http.MethodPost, "/v1/repos/a/b/commits", "{" + commitFields + "}"},
	"landing":    {http.MethodPost, "/v1/repos/a/b/commits", `{"land": true, ` + commitFields + "}"},
	"merge":      {http.MethodPost, "/v1/repos/a/b/merges", `{"source_repo": "a/c", "source_ref": "main", "strategy": "merge"}`},
	"put ref":    {http.MethodPut, "/v1/repos/a/b/refs/heads/topic", `{"target": "main"}`},
	"delete ref": {http.MethodDelete, "/v1/repos/a/b/refs/heads/topic?expected_id=" + testCommitID, ""},
}

// failEachCall sends write once for each of its calls and each way to fail, and passes the response to check.
func failEachCall(t *testing.T, write restWrite, idempotencyKey string, check func(*Server, *faultyBackend, *httptest.ResponseRecorder)) {
	backend := &faultyBackend{t: t}
	server := newTestServer(t, backend)
	response := write.send(server, idempotencyKey)
	require.Less(t, response.Code, 300, response.Body.String())
	for index := range backend.callCount {
		for _, fault := range []backendFault{{index + 1, status.Unavailable, false}, {index + 1, status.OutcomeUnknown, false}, {index + 1, status.OutcomeUnknown, true}} {
			*backend = faultyBackend{t: t, fault: fault}
			check(server, backend, write.send(server, idempotencyKey))
		}
	}
}

func TestRESTWrites_reportTheirOutcomeWhicheverCallFails(t *testing.T) {
	for name, write := range pushingWrites {
		for _, key := range []string{"", "key"} {
			failEachCall(t, write, key, func(server *Server, backend *faultyBackend, response *httptest.ResponseRecorder) {
				description := fmt.Sprintf("%s with key %q and fault %+v: %s", name, key, backend.fault, response.Body)
				if response.Code < 300 {
					require.Equal(t, 1, backend.writeCount, description)
				} else if response.Code != http.StatusGatewayTimeout {
					require.Equal(t, http.StatusServiceUnavailable, response.Code, description)
					require.Zero(t, backend.writeCount, description)
				}
				if key == "" {
					return
				}
				repeated := write.send(server, key)
				require.Less(t, repeated.Code, 300, description)
				backend.callCount = 0 // The next repetition receives the fault too.
				write.send(server, key)
				backend.fault, backend.isDeleted = backendFault{}, true
				require.Equal(t, repeated.Body, write.send(server, key).Body, description)
				require.Equal(t, 1, backend.writeCount, description)
			})
		}
	}
}

func TestRESTWrites_neverReportARejectedPushAsApplied(t *testing.T) {
	backend := &faultyBackend{t: t}
	server := newTestServer(t, backend)
	for name, write := range pushingWrites {
		for reason, expectedStatus := range map[string]int{
			protocol.StaleReason: http.StatusConflict, protocol.NonFastForwardReason: http.StatusConflict,
			"another reason": http.StatusConflict, protocol.PossibleCopyReason: http.StatusGatewayTimeout,
		} {
			for _, landings := range [][]model.Landing{nil, {{}}} {
				backend.rejection = &model.PushResult{Rejections: []string{reason}, Landings: landings}
				require.Equal(t, expectedStatus, write.send(server, "").Code, "%s: %s", name, reason)
			}
		}
		backend.rejection = &model.PushResult{UnpackError: "invalid pack"}
		require.Equal(t, http.StatusBadRequest, write.send(server, "").Code, name)
	}
}

func TestDeleteNamespace_reportsItsProgressWhicheverCallFails(t *testing.T) {
	write := restWrite{http.MethodDelete, "/v1/namespaces/a", ""}
	failEachCall(t, write, "key", func(server *Server, backend *faultyBackend, response *httptest.ResponseRecorder) {
		if response.Code == http.StatusGatewayTimeout && backend.fault.callNumber == backend.callCount && backend.writeCount == 2 {
			return // Only the recording of the result failed.
		}
		if response.Code != http.StatusOK {
			require.Zero(t, backend.writeCount, "%+v", backend.fault)
			return
		}
		var deletion api.NamespaceDeletion
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &deletion))
		require.LessOrEqual(t, deletion.DeletedCount, backend.writeCount, "%+v", backend.fault)
		require.Equal(t, deletion.DeletedCount < 2, deletion.HasMore, "%+v", backend.fault)
		require.Equal(t, 1, deletion.SkippedCount)
		writeCount := backend.writeCount
		require.Equal(t, response.Body, write.send(server, "key").Body, "%+v", backend.fault)
		require.Equal(t, writeCount, backend.writeCount, "%+v", backend.fault)
	})
}

func TestMintToken_returnsOnlyARecordedTokenWhicheverCallFails(t *testing.T) {
	write := restWrite{http.MethodPost, "/v1/tokens", `{"repo": "a/b", "access": "read", "read_repos": ["a/c"]}`}
	failEachCall(t, write, "key", func(server *Server, backend *faultyBackend, response *httptest.ResponseRecorder) {
		require.GreaterOrEqual(t, response.Code, http.StatusServiceUnavailable, "%+v", backend.fault)
		repeated := write.send(server, "key")
		require.Equal(t, http.StatusCreated, repeated.Code)
		require.Equal(t, repeated.Body, write.send(server, "key").Body)
	})
}

func TestRESTWrites_startAgainIfACollectionRemovedAnObjectThatTheyOmitted(t *testing.T) {
	for name, write := range pushingWrites {
		for _, rejection := range []*model.PushResult{
			{UnpackError: pack.ErrMissingObject.Error() + ": delta base"}, {UnpackError: protocol.CollectedObjectReason}, {Rejections: []string{protocol.MissingObjectReason}},
		} {
			reason := rejection.UnpackError + strings.Join(rejection.Rejections, "")
			backend := &faultyBackend{t: t, rejection: rejection, rejectsOnce: true}
			server := newTestServer(t, backend)
			require.Less(t, write.send(server, "").Code, 300, name)
			require.Equal(t, 1, backend.writeCount, name)
			backend.rejection, backend.rejectsOnce = rejection, false
			require.Contains(t, write.send(server, "").Body.String(), reason, name)
		}
	}
}

func TestRESTWrites_startAgainIfAConcurrentCopyLeftNoRecord(t *testing.T) {
	for name, write := range pushingWrites {
		backend := &faultyBackend{t: t, rejection: &model.PushResult{Rejections: []string{protocol.PossibleCopyReason}}, rejectsOnce: true}
		require.Less(t, write.send(newTestServer(t, backend), "key").Code, 300, name)
		require.Equal(t, 1, backend.writeCount, name)
	}
}

func TestRESTWrites_reportASuccessThatPrecededTheRevocationOfTheirToken(t *testing.T) {
	backend, write := &faultyBackend{t: t}, pushingWrites["commit"]
	server := newTestServer(t, backend)
	expected := write.send(server, "key")
	*backend = faultyBackend{t: t, fault: backendFault{callNumber: backend.callCount, code: status.Unauthenticated}}
	require.Equal(t, expected.Body.String(), write.send(server, "key").Body.String())
}
