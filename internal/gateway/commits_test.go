package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// landingBackend describes a landed commit in the record of its landing, and then deletes the repository.
type landingBackend struct{ faultyBackend }

func (b *landingBackend) Push(_ context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	id := request.Updates[0].New
	commit := &model.LandedCommit{Tree: id, AuthorTime: "2001-02-03T04:05:06-01:30", CommitterTime: "2002-02-03T04:05:06Z"}
	result := &model.PushResult{Landings: []model.Landing{{New: id, Commit: commit}}}
	record, err := result.MarshalMsg(nil)
	b.putRecord(*request.Idempotency, record)
	b.isDeleted = true
	return result, err
}

func (b *landingBackend) RequestContent(ctx context.Context, target shardapi.Target, requestURI string, body []byte) (*http.Response, error) {
	if b.isDeleted {
		return nil, shardapi.NewNotFoundError(target.Name)
	}
	return b.faultyBackend.RequestContent(ctx, target, requestURI, body)
}

func TestCreateCommit_answersALandingWhoseCommitCannotBeRead(t *testing.T) {
	server, write := newTestServer(t, &landingBackend{faultyBackend{t: t}}), pushingWrites["landing"]
	first := write.send(server, "key")
	require.Equal(t, http.StatusCreated, first.Code, first.Body.String())
	require.Regexp(t, `"tree":"`+testCommitID+`".*2001-02-03T04:05:06-01:30.*2002-02-03T04:05:06Z`, first.Body.String())
	require.Equal(t, first.Body.String(), write.send(server, "key").Body.String())
}
