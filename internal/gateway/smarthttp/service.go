// Package smarthttp serves Git's smart HTTP protocol on a shardapi.Backend.
//
// It does not depend on an HTTP server: the caller parses the request head into a Request,
// supplies a ResponseWriter, and turns a returned error into a status code.
package smarthttp

import (
	"context"
	"errors"
	"strings"
	"sync"

	"gitfleet/api"
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
)

// Operation is one of the protocol's endpoints.
type Operation uint8

// The operations. DumbAdvertise is GET info/refs without a known service.
const (
	AdvertiseFetch Operation = iota
	AdvertisePush
	Fetch
	Push
	DumbAdvertise
)

// Service serves the Git requests of one gateway.
type Service struct {
	Backend   shardapi.Backend
	Directory model.Directory
	Authority *auth.Authority
	Admission *admission.Controller
	Extents   *filestore.Store
	Streamer  *packstream.Streamer
	// MaxRepositoryBytes limits the repositories that have no MaxBytes.
	MaxRepositoryBytes int64
}

// ErrNoCredentials answers the first request of every Git command that has its token in the URL.
var ErrNoCredentials = status.Errorf(status.Unauthenticated, "a token is required, as the password or as a Bearer header")

// MatchRoute returns the operation and repository name of a smart HTTP URL.
// The ".git" suffix and a slash after the repository name are optional. The name excludes a stamp.
func MatchRoute(method, path, query string) (operation Operation, name string, ok bool) {
	switch method {
	case "GET":
		name, ok = strings.CutSuffix(path, "/info/refs")
		operation = DumbAdvertise
		if strings.Contains(query, "service="+protocol.UploadPackService) {
			operation = AdvertiseFetch
		} else if strings.Contains(query, "service="+protocol.ReceivePackService) {
			operation = AdvertisePush
		}
	case "POST":
		operation = Fetch
		if name, ok = strings.CutSuffix(path, "/"+protocol.UploadPackService); !ok {
			operation = Push
			name, ok = strings.CutSuffix(path, "/"+protocol.ReceivePackService)
		}
	}
	// The REST path of a repository named "info/refs", or of the refs of "x/info", has no service.
	if !ok || operation == DumbAdvertise && strings.HasPrefix(path, "/v1/repos/") {
		return 0, "", false
	}
	name, _ = cutStamp(name)
	return operation, strings.TrimSuffix(strings.Trim(name, "/"), ".git"), true
}

// exchange is one authorized request.
type exchange struct {
	*Service
	request     *Request
	response    ResponseWriter
	target      shardapi.Target
	reservation admission.Reservation
}

// Serve answers request. If it fails before response.Begin, the caller sends the error as
// text/plain, which Git displays. If it fails later, the caller must abort the connection:
// a truncated push response that ends cleanly hangs the client.
func (s *Service) Serve(ctx context.Context, request *Request, response ResponseWriter) error {
	if isProbe(request) {
		return serveProbe(request, response)
	}
	isInitial := request.Operation != Fetch && request.Operation != Push
	// Git sends Basic credentials only after a challenge, which has passed this check.
	if isInitial && !strings.HasPrefix(request.Authorization, "Basic ") {
		if !request.IsAdmitted && s.Admission.CheckCapacity(request.Name) != nil {
			return limiter.ErrOverloaded
		}
	}
	if request.Authorization == "" {
		return ErrNoCredentials
	}
	target, err := s.authorizeRequest(ctx, request)
	if err != nil {
		// Unless the token has expired since, or only this node cannot verify it, an earlier copy got the same error.
		code := status.GetCode(err)
		request.mayBeResent = request.mayBeResent && (code == status.Unavailable || code == status.Unauthenticated && !errors.Is(err, auth.ErrInvalidToken))
		s.Admission.PaceRejection(ctx)
		return err
	}
	e := exchange{Service: s, request: request, response: response, target: target, reservation: s.Admission.NewReservation(ctx, target.Name)}
	defer e.reservation.Release()
	if err := e.reservation.ChargeRepository(ctx, 1); err != nil {
		return err
	}
	switch request.Operation {
	case AdvertiseFetch:
		return e.advertiseFetch(ctx)
	case AdvertisePush:
		return e.advertisePush(ctx)
	case Fetch:
		return e.serveFetch(ctx)
	case Push:
		return e.servePush(ctx)
	}
	return status.Errorf(status.Invalid, "only the smart HTTP protocol is served: service must be %s or %s",
		protocol.UploadPackService, protocol.ReceivePackService)
}

func (s *Service) authorizeRequest(ctx context.Context, request *Request) (shardapi.Target, error) {
	token, _ := auth.ParseAuthorization(request.Authorization)
	claims, err := s.Authority.AuthenticateToken(ctx, token)
	if err == nil {
		err = s.Authority.ConfirmToken(ctx, token)
	}
	if err != nil {
		return shardapi.Target{}, err
	}
	request.TokenID, request.IsAuthenticated = claims.ID, true
	if err := api.ValidateName(request.Name); err != nil {
		return shardapi.Target{}, status.Errorf(status.Invalid, "%v", err)
	}
	permission := auth.Read
	if request.Operation == AdvertisePush || request.Operation == Push {
		permission = auth.Push
	}
	target := claims.NewTarget(request.Name)
	if target.ID, err = shardapi.ParseExpectedID(request.ExpectedID); err != nil {
		return shardapi.Target{}, err
	}
	return target, claims.Authorize(permission, request.Name)
}

func (e *exchange) confirmTokenKey(ctx context.Context) error {
	return e.Authority.ConfirmTokenKey(ctx, e.request.Authorization)
}

// maxPooledBytes is the largest response that is assembled in a pooled buffer and written at once.
const maxPooledBytes = admission.SmallResponseBytes

// responseBuffer is an io.Writer whose content the protocol's Append functions can extend.
type responseBuffer struct{ data []byte }

var responseBuffers = sync.Pool{New: func() any { return &responseBuffer{data: make([]byte, 0, 4096)} }}

func getBuffer() *responseBuffer { return responseBuffers.Get().(*responseBuffer) }

func (b *responseBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	return len(data), nil
}

// sendBuffer sends buffer as the complete response and returns it to the pool.
func (e *exchange) sendBuffer(ctx context.Context, header Header, buffer *responseBuffer) error {
	if cap(buffer.data) > 2*maxPooledBytes {
		return e.sendBytes(ctx, header, buffer.data)
	}
	err := e.sendBytes(ctx, header, buffer.data)
	buffer.data = buffer.data[:0]
	responseBuffers.Put(buffer)
	return err
}

// sendBytes sends data as the complete response.
func (e *exchange) sendBytes(ctx context.Context, header Header, data []byte) error {
	header.ContentLength = int64(len(data))
	return e.reservation.SendBytes(ctx, e.response, data, e.request.Operation != Push, func() { e.response.Begin(header) })
}
