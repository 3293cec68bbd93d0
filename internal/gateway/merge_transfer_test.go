package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// parentBackend has a parent that is missingCount commits ahead of its fork, and answers no push.
type parentBackend struct {
	shardapi.Backend
	missingCount, pushCount int
}

func (b *parentBackend) RequestContent(_ context.Context, _ shardapi.Target, requestURI string, _ []byte) (*http.Response, error) {
	var commits []string
	if requestURI == "/ancestors" {
		commits = make([]string, b.missingCount)
	}
	body, err := json.Marshal(commits)
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body))}, err
}

func (*parentBackend) Fetch(context.Context, shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	return &actorapi.FetchResponse{Plan: &model.Plan{Segments: []model.Segment{{Inline: make([]byte, model.MaxInlinePackBytes)}}}}, nil
}

func (b *parentBackend) Push(context.Context, *shardapi.PushRequest) (*model.PushResult, error) {
	b.pushCount++
	return nil, status.Errorf(status.OutcomeUnknown, "the owner was lost")
}

func TestMerge_isNotRepeatedWithAPackAfterAnUnknownOutcome(t *testing.T) {
	backend, parent := new(parentBackend), model.NewRepoID(1)
	s := newTestServer(t, backend)
	s.config.Streamer = packstream.New(new(chunkcache.Cache))
	c := &call{ctx: t.Context(), Call: gitservice.Call{Service: s.git, Reservation: s.git.Admission.NewReservation(t.Context(), "a/fork")}}
	defer c.Reservation.Release()
	source, request := mergeSource{target: shardapi.Target{ID: parent}}, &shardapi.PushRequest{Landing: &model.LandingOptions{Strategy: model.StrategyMerge}}
	for _, missingCount := range []int{1, maxCopiedCommits + 1} {
		*backend = parentBackend{missingCount: missingCount}
		_, err := s.pushFromRepository(c, &model.Repository{ParentID: parent}, source, request)
		require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
		require.Equal(t, 1, backend.pushCount)
	}
}
