// Package content reads a repository's content for the REST API and builds commits from file
// changes. It runs in a worker on one immutable view, so each response reflects one moment.
//
// Lists are paged and file contents are streamed, so memory does not grow with the repository.
// Each handler charges its memory before any output, so the node can repeat it in an exclusive worker.
package content

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actor"
)

// request is one call of Serve.
type request struct {
	ctx     context.Context
	http    *http.Request
	query   url.Values
	limit   int
	view    *actor.View
	store   *odb.Store
	account *budget.Account
	walker  *revwalk.Walker
	format  object.Format
	writer  http.ResponseWriter
	// treeIsEmpty caches isEmptyTree for the trees that contain only trees.
	treeIsEmpty map[object.ID]bool
	// openedTreeBytes counts against maxOpenedTreeBytes.
	openedTreeBytes int64
}

var handlers = map[string]func(*request) error{
	"/refs":          (*request).sendRefs,
	"/log":           (*request).sendLog,
	"/commit":        (*request).sendCommit,
	"/tree":          (*request).sendTree,
	"/raw":           (*request).sendRawFile,
	"/compare":       (*request).sendComparison,
	"/diff":          (*request).sendPatch,
	"/search":        (*request).sendMatches,
	"/resolve":       (*request).sendResolvedRef,
	"/ancestors":     (*request).sendAncestors,
	"/known-commits": (*request).sendKnownCommits,
	"/archive":       (*request).sendArchive,
	"/build-commit":  (*request).sendBuiltCommit,
	"/lfs-sizes":     (*request).sendLFSSizes,
	"/lfs-plan":      (*request).sendLFSPlan,
	"/lfs-pointers":  (*request).sendLFSPointers,
}

// Serve answers httpRequest from view, unless it returns an error. That may follow part of the response.
func Serve(writer http.ResponseWriter, httpRequest *http.Request, view *actor.View) error {
	r := &request{
		ctx: httpRequest.Context(), http: httpRequest, query: httpRequest.URL.Query(),
		view: view, store: view.Store, account: view.Store.GetAccount(),
		format: view.State.Format, writer: writer, treeIsEmpty: map[object.ID]bool{},
	}
	r.walker = revwalk.NewWalker(r.store, revwalk.NewContextMonitor(r.ctx))
	return r.runHandler()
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
	if err := r.account.GetRefusal(); err != nil {
		return 0, err
	}
	return r.writer.Write(data)
}

// chargeItem accounts for one item of a JSON response. A byte of its text may take six in
// the encoding, whose buffer grows by doubling, and may be repeated in base64.
func (r *request) chargeItem(textBytes int) error {
	const itemBytes, textFactor = 512, 16
	return r.account.Charge(itemBytes + textFactor*int64(textBytes))
}

// parseFlag returns the value of a boolean query parameter, which defaults to false.
func (r *request) parseFlag(name string) (bool, error) {
	value, err := api.ParseFlag(r.query, name)
	if err != nil {
		return false, status.Errorf(status.Invalid, "%v", err)
	}
	return value, nil
}

// decodeBody reads the JSON body that the gateway has encoded.
func (r *request) decodeBody(input any) error {
	if err := r.account.Spend(r.http.ContentLength); err != nil { // The node has reserved the memory.
		return err
	}
	if err := json.NewDecoder(r.http.Body).Decode(input); err != nil {
		return fmt.Errorf("decode the body of %s: %w", r.http.URL.Path, err)
	}
	return nil
}

// sendJSON writes body as one line.
func (r *request) sendJSON(body any) error { return json.NewEncoder(r).Encode(body) }
