package read

import (
	"io"
	"maps"
	"net/http"
	"strconv"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/timeline"
)

func (s *Service) serveContent(w http.ResponseWriter, request *http.Request) error {
	var call shardapi.ContentCall
	if err := transport.DecodeBody(request, &call); err != nil {
		return err
	}
	l, err := s.FindLeader(call.Target.FindShard)
	if err != nil {
		return err
	}
	ctx := &timeline.Timeline{Context: request.Context()}
	repository, err := l.ReadRepository(ctx, &call.Target)
	if err != nil {
		return err
	}
	response, err := kernel.RunOnWorker(ctx, l.Leader, repository.State.ID, func() (*http.Response, error) {
		return s.Config.Workers.RequestContent(ctx, l.GetCurrentState(repository), call.RequestURI, call.Body)
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	timeline.ReadStages(ctx, response.Header)
	maps.Copy(w.Header(), response.Header)
	ctx.WriteStages(w.Header())
	w.Header().Set(shardapi.FamilyHeader, strconv.FormatUint(kernel.GetAccountKey(repository).Family, 10))
	w.WriteHeader(response.StatusCode)
	// The gateway reads at the worker's speed, whatever that of its client.
	_, err = io.Copy(w, response.Body)
	transport.AbortStreamOnError(err)
	return nil
}
