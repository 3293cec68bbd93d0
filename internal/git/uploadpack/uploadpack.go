// Package uploadpack answers git-upload-pack requests of protocol v0 and v2.
//
// It does not stream packs. It returns a model.Plan: ranges of stored packs, and the few
// bytes that are stored nowhere, such as rewritten entry headers and rebuilt objects.
// The part of a clone that lies in large packs is a DerivedPackKey, which the caller computes
// once for all the repositories that share those packs.
package uploadpack

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
)

// Repository is the immutable state that a request is answered from.
type Repository struct {
	Store *odb.Store
	// Visibility belongs to Store.
	Visibility visibility.Checker
	Refs       protocol.Refs
	// DefaultBranch is the short name of the branch that HEAD names.
	DefaultBranch string
	// RebuiltEntries caches new deltas, and whole entries that were built from deltas. The forks
	// of a parent that keeps moving, and the clients that follow a branch, all need the same ones.
	RebuiltEntries *odb.Cache
}

// ExtentWriter writes a node-local extent.
type ExtentWriter interface {
	io.Writer
	Commit() (model.Extent, error)
	Abort()
}

// ExtentReader reads an extent.
type ExtentReader interface {
	io.ReaderAt
	io.Closer
}

// Environment provides the storage and the limits of one request.
type Environment interface {
	// CheckCost is the request's revwalk.Monitor.
	CheckCost(spent revwalk.Cost) error
	// GetPackExtent returns the extent of a pack that is not in memory.
	GetPackExtent(source *odb.Pack) model.Extent
	// CreateExtent starts an extent for the bytes that do not fit in a plan.
	CreateExtent() (ExtentWriter, error)
	OpenExtent(extent model.Extent) (ExtentReader, error)
	// Derive returns the result of derivation.Build, or nil if the request has to do without.
	Derive(derivedKey *DerivedPackKey) (*DerivedPack, error)
}

// Request is the body of a git-upload-pack request.
type Request struct {
	Body       []byte
	ProtocolV2 bool
	// OmitsPack ends the response before any object is selected.
	OmitsPack bool
}

// Response is Prefix verbatim, followed by a pack if Plan is set.
type Response struct {
	Prefix []byte
	Plan   *model.Plan
	// SideBand is set if a pack follows, or would follow, in side-band frames.
	SideBand bool
	// FirstWants is set if the request starts a history on the client: a clone, or a fetch with a depth.
	// Git names the commit that it checks out in one of its first firstWantCount wants.
	FirstWants []object.ID
}

const firstWantCount = 2

// requestError is a client's mistake, which is reported in an ERR packet.
type requestError struct{ error }

func newRequestError(format string, arguments ...any) error {
	return requestError{fmt.Errorf(format, arguments...)}
}

// exchange is the state of one request and its response.
type exchange struct {
	Repository
	environment Environment
	walker      *revwalk.Walker
	request     protocol.UploadRequest
	response    Response

	// common lists the haves that the repository knows.
	common []object.ID
	// isKnownReady is set if every want is known to reach one of them.
	isKnownReady bool
	// commits includes the wants and excludes the known haves.
	commits revwalk.Range
	// wantedTags and wantedObjects hold the wants, and targets of wanted tags, that are not commits.
	wantedTags, wantedObjects revwalk.Set
	selection                 revwalk.Selection
	encoder                   objectEncoder
	shared                    sharedSpools
}

const (
	requestByteCost revwalk.Cost = 20
	// maxPooledRequestBytes keeps the id lists of large requests out of exchanges.
	maxPooledRequestBytes = 16 << 10
	usualPrefixBytes      = 256
)

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

// Serve answers one request body. An invalid request is answered with an ERR packet;
// an error comes from the environment or the storage.
func Serve(repository Repository, environment Environment, request Request) (Response, error) {
	e := exchanges.Get().(*exchange)
	if len(request.Body) <= maxPooledRequestBytes {
		defer e.release()
	}
	e.Repository, e.environment = repository, environment
	e.walker = revwalk.NewWalker(repository.Store, environment.CheckCost)
	e.response.Prefix = make([]byte, 0, usualPrefixBytes)
	err := e.serveRequest(request)
	if _, isRequestError := errors.AsType[requestError](err); isRequestError {
		return Response{Prefix: protocol.AppendFetchError(nil, err.Error())}, nil
	}
	return e.response, err
}

func (e *exchange) serveRequest(request Request) error {
	if err := e.walker.Spend(requestByteCost * revwalk.Cost(len(request.Body))); err != nil {
		return err
	}
	if err := e.request.Parse(request.Body, e.Store.GetFormat(), request.ProtocolV2); err != nil {
		return requestError{err}
	}
	switch e.request.Command {
	case protocol.ListRefsCommand:
		return e.listRefs(e.walker.Spend)
	case protocol.FetchCommand:
		if wants := e.request.Wants; len(e.request.Haves) == 0 || e.request.Deepen.Depth > 0 {
			e.response.FirstWants = slices.Compact(slices.Clone(wants[:min(len(wants), firstWantCount)]))
		}
		return e.fetch(request.OmitsPack)
	default:
		return nil
	}
}

func (e *exchange) release() {
	e.Repository, e.environment, e.walker, e.response = Repository{}, nil, nil, Response{}
	e.common, e.isKnownReady = e.common[:0], false
	e.selection.RecordCounterpart, e.encoder = nil, objectEncoder{}
	e.commits.Include, e.commits.Exclude = e.commits.Include[:0], e.commits.Exclude[:0]
	for _, set := range [...]*revwalk.Set{&e.commits.Grafts, &e.wantedTags, &e.wantedObjects, &e.selection.Objects, &e.selection.Bases} {
		set.Clear()
	}
	exchanges.Put(e)
}
