// Package browse reads a repository's content for the REST API and builds commits from file
// changes. It runs in a worker on one immutable view, so each response reflects one moment.
//
// Lists are paged and file contents are streamed, so memory does not grow with the repository.
// Work that is too large for a shared worker asks for an exclusive one before any output.
package browse

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"unicode/utf8"

	"gitfleet/api"
	"gitfleet/internal/actor"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/status"
	"gitfleet/internal/transport"
)

// request is one call of Serve.
type request struct {
	ctx    context.Context
	http   *http.Request
	query  url.Values
	limit  int
	view   *actor.View
	store  *odb.Store
	walker *revwalk.Walker
	format object.Format
	writer http.ResponseWriter
	// hasOutput is set by the first Write.
	hasOutput bool
	// treeCount counts the calls of openTree.
	treeCount int
	// treeIsEmpty caches isEmptyTree for the trees that contain only trees.
	treeIsEmpty map[object.ID]bool
}

var handlers = map[string]func(*request) error{
	"/refs":         (*request).sendRefs,
	"/log":          (*request).sendLog,
	"/commit":       (*request).sendCommit,
	"/tree":         (*request).sendTree,
	"/raw":          (*request).sendRawFile,
	"/compare":      (*request).sendComparison,
	"/archive":      (*request).sendArchive,
	"/build-commit": (*request).sendBuiltCommit,
}

// Serve answers httpRequest from view. An error after the first byte aborts the response.
func Serve(writer http.ResponseWriter, httpRequest *http.Request, view *actor.View) {
	r := &request{
		ctx: httpRequest.Context(), http: httpRequest, query: httpRequest.URL.Query(),
		view: view, store: view.Store, format: view.State.Format, writer: writer, treeIsEmpty: map[object.ID]bool{},
	}
	r.walker = revwalk.NewWalker(r.store, revwalk.NewContextMonitor(r.ctx))
	if err := r.runHandler(); err != nil {
		if r.hasOutput {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Del("Content-Length")
		transport.WriteError(writer, err)
	}
}

func (r *request) runHandler() (err error) {
	handler := handlers[r.http.URL.Path]
	if handler == nil {
		return status.Errorf(status.NotFound, "there is no content handler %q", r.http.URL.Path)
	}
	if r.limit, err = api.ParseLimit(r.query.Get("limit")); err != nil {
		return status.Errorf(status.Invalid, "%v", err)
	}
	return handler(r)
}

// Write sends part of the response body.
func (r *request) Write(data []byte) (int, error) {
	r.hasOutput = true
	return r.writer.Write(data)
}

// sendJSON writes body as one line.
func (r *request) sendJSON(body any) error { return json.NewEncoder(r).Encode(body) }

// encodeUnlessUTF8 returns name in base64 if a JSON string cannot represent it, and "" otherwise.
func encodeUnlessUTF8(name string) string {
	if utf8.ValidString(name) {
		return ""
	}
	return base64.StdEncoding.EncodeToString([]byte(name))
}
