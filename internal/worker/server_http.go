package worker

import (
	"encoding/base64"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // It registers the handlers that Pool.ServeProfile reaches.
	"os"

	"gitfleet/internal/actor"
	"gitfleet/internal/browse"
	"gitfleet/internal/model"
	"gitfleet/internal/transport"
)

// serveHTTP answers the requests of Pool.Browse and Pool.ServeProfile. It ends the
// process if listener fails, so that the node replaces the worker.
func serveHTTP(listener net.Listener, host *actor.Host) {
	err := http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(stateHeader) == "" {
			http.DefaultServeMux.ServeHTTP(w, r)
		} else if err := serveContent(w, r, host); err != nil {
			transport.WriteError(w, err)
		}
	}))
	if !errors.Is(err, io.EOF) {
		slog.Error("worker cannot accept connections", "error", err)
		os.Exit(1)
	}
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
	view, err := host.OpenView(r.Context(), &state)
	if err != nil {
		return err
	}
	defer view.Release()
	browse.Serve(w, r, view)
	return nil
}
