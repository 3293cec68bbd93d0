package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const oldestRetainedSeq = 300

// truncatedFeedBackend has a repository whose events up to oldestRetainedSeq have expired, and which is deleted after
// the next event. Its namespace's feed removes every event after the start of a stream.
type truncatedFeedBackend struct {
	shardapi.Backend
	isRestored bool
}

func (b truncatedFeedBackend) Get(_ context.Context, target shardapi.Target) (*model.Repository, error) {
	record := newTestRecord(target.Name)
	record.State.Seq = oldestRetainedSeq + 1
	if b.isRestored {
		record.Origin = &model.VersionMapping{Restored: model.LayerID{Repo: record.State.ID, Seq: oldestRetainedSeq}}
	}
	return record, nil
}

func (truncatedFeedBackend) ReadEvents(_ context.Context, call shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	switch {
	case call.AfterSeq < oldestRetainedSeq:
		return nil, status.Errorf(status.Invalid, "cursor %d has expired", call.AfterSeq)
	case call.AfterSeq > oldestRetainedSeq:
		return nil, shardapi.NewNotFoundError(call.Target.Name)
	}
	event := model.RefEvent{Seq: call.AfterSeq + 1, Updates: []model.RefUpdate{{Name: "refs/heads/main"}}}
	return &actorapi.EventsResponse{LastSeq: event.Seq, Events: []model.RefEvent{event}}, nil
}

func (truncatedFeedBackend) ReadFeed(_ context.Context, call *shardapi.FeedCall) (*shardapi.FeedPage, error) {
	if call.Start == 0 {
		return nil, status.Errorf(status.Invalid, "position %d has expired", call.Cursor.Position)
	}
	largeEvent, err := (&model.RefEvent{Seq: 1}).MarshalMsg(nil)
	events := []*model.FeedEvent{{Name: "a/b", Data: largeEvent}, {Name: "a/c", Data: largeEvent}}
	return &shardapi.FeedPage{Events: events, Positions: []uint64{8, 9}, Next: model.FeedCursor{Position: 7}}, err
}

func listEventTypes(stream string) (eventTypes []string) {
	for line := range strings.SplitSeq(stream, "\n") {
		if eventType, found := strings.CutPrefix(line, "event: "); found {
			eventTypes = append(eventTypes, eventType)
		}
	}
	return eventTypes
}

func TestStreamEvents_refusesAnExpiredCursorBeforeTheResponse(t *testing.T) {
	response := sendAsAdmin(newTestServer(t, truncatedFeedBackend{}), http.MethodGet, "/v1/repos/a/b/events?cursor=0", "")
	require.Equal(t, http.StatusBadRequest, response.Code)
}

func TestStreamEvents_startsAfterTheStepsOfARestore(t *testing.T) {
	response := sendAsAdmin(newTestServer(t, truncatedFeedBackend{isRestored: true}), http.MethodGet, "/v1/repos/a/b/events?cursor=0", "")
	require.Equal(t, []string{"ready", "ref_update", "failure"}, listEventTypes(response.Body.String()))
}

func TestStreamNamespaceEvents_sendsTheEventsOfItsFirstCall(t *testing.T) {
	stream := sendAsAdmin(newTestServer(t, truncatedFeedBackend{}), http.MethodGet, "/v1/namespaces/a/events?cursor=0", "").Body.String()
	require.Equal(t, []string{"ready", "ref_update", "ref_update", "failure"}, listEventTypes(stream))
	require.Regexp(t, `(?s)^id: 1~a~0-7\n.*id: 1~a~0-8\n.*id: 1~a~0-9\n.*position 9 has expired`, stream)
}
