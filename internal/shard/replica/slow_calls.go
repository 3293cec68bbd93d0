package replica

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/repodb"
)

// slowCallBackoff spaces the reports of one call.
var slowCallBackoff = wait.Backoff{Initial: time.Second, Max: time.Minute}

// watchDatabaseCall reports a call that may use the database of id to Config.OnSlowDatabaseCall, until stop is called.
func (r *Replica) watchDatabaseCall(id model.RepoID) (stop func()) {
	running, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(slowCallBackoff.Initial, func() {
		backoff := slowCallBackoff
		for ; r.config.OnSlowDatabaseCall != nil && running.Err() == nil; backoff.Wait(running) {
			r.config.OnSlowDatabaseCall(repodb.GetPath(r.config.DataDirectory, id))
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}
