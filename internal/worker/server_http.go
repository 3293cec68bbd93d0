package worker

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // It registers the handlers that Pool.ServeProfile reaches.
	"os"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actor"
	"gitfleet/internal/worker/content"
)

// serveHTTP answers the requests of Pool.RequestContent and Pool.ServeProfile. It ends the
// process if listener fails, so that the node replaces the worker.
func serveHTTP(listener net.Listener, host *actor.Host, runCall callRunner) {
	err := http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(stateHeader) == "" {
			http.DefaultServeMux.ServeHTTP(w, r)
			return
		}
		output := &trackingWriter{ResponseWriter: w, host: host, stages: &timeline.Timeline{Context: r.Context()}}
		err := runCall(output.stages, func(ctx context.Context) error { return serveContent(output, r.WithContext(ctx), host) })
		if err != nil && output.hasOutput {
			panic(http.ErrAbortHandler)
		} else if err != nil {
			w.Header().Del("Content-Length")
			transport.WriteError(w, err)
		}
	}))
	if !errors.Is(err, io.EOF) {
		slog.Error("worker cannot accept connections", "error", err)
		os.Exit(1)
	}
}

// trackingWriter records whether a response has begun, after which an error must abort it.
type trackingWriter struct {
	http.ResponseWriter
	host      *actor.Host
	stages    *timeline.Timeline
	hasOutput bool
}

func (w *trackingWriter) Write(data []byte) (int, error) {
	w.host.VerifyReads()
	if !w.hasOutput {
		w.stages.WriteStages(w.Header())
	}
	w.hasOutput = true
	return w.ResponseWriter.Write(data)
}

func serveContent(w http.ResponseWriter, r *http.Request, host *actor.Host) error {
	encodedState, err := base64.StdEncoding.DecodeString(r.Header.Get(stateHeader))
	if err != nil {
		return err
	}
	var state model.RepoState
	if _, err := state.UnmarshalMsg(encodedState); err != nil {
		return err
	}
	host.AdvanceOvertakenState(r.Context(), &state)
	view, err := host.OpenView(r.Context(), &state)
	if err != nil {
		return err
	}
	defer view.Release()
	return content.Serve(w, r, view)
}
