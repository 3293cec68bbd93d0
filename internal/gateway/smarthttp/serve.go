// Package smarthttp adapts Git's smart HTTP protocol to package gitservice. It holds what only HTTP needs:
// URLs, the challenge, probes, and the recognition of pushes that a client or an HTTP proxy has resent.
package smarthttp

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// PushResultType is the media type of the response to a push.
const PushResultType = "application/x-git-receive-pack-result"

var operations = [...]struct {
	class       *gitservice.WorkClass
	permission  auth.Permission
	contentType string
}{
	AdvertiseFetch: {gitservice.AdvertiseWork, auth.Read, "application/x-git-upload-pack-advertisement"},
	AdvertisePush:  {gitservice.AdvertiseWork, auth.Push, "application/x-git-receive-pack-advertisement"},
	Fetch:          {gitservice.FetchWork, auth.Read, "application/x-git-upload-pack-result"},
	Push:           {gitservice.PushWork, auth.Push, PushResultType},
	DumbAdvertise:  {gitservice.AdvertiseWork, auth.Read, ""},
}

// GetWorkClass returns the class of the operation's requests.
func (o Operation) GetWorkClass() *gitservice.WorkClass { return operations[o].class }

// ErrNoCredentials answers the first request of every Git command that has its token in the URL.
var ErrNoCredentials = status.Errorf(status.Unauthenticated, "a token is required, as the password or as a Bearer header")

// Serve answers r, and leaves its principal and rejection in call. The caller sends an error as
// text/plain, which Git displays, or aborts the connection if response has begun.
func (r *Request) Serve(ctx context.Context, service *gitservice.Service, call *gitservice.Call, response *Response) error {
	operation := &operations[r.Operation]
	response.contentType = operation.contentType
	if r.isProbe() {
		return r.serveProbe(response)
	}
	if operation.class == gitservice.AdvertiseWork && !r.hasPassedCapacityCheck() {
		if err := service.Admission.CheckCapacity(r.Name); err != nil {
			return err
		}
	}
	if r.authorization == "" {
		return ErrNoCredentials
	}
	token, _ := auth.ParseAuthorization(r.authorization)
	request := gitservice.Request{
		Class: operation.class, Token: token, Permission: operation.permission, Subject: r.Name, Scope: auth.RepositoryScope, ExpectedID: r.ExpectedID,
	}
	if err := service.Authorize(ctx, request, call); err != nil {
		// Unless the token has expired since, or only this node cannot verify it, an earlier copy got the same error.
		code := status.GetCode(err)
		r.mayBeResent = r.mayBeResent && (code == status.Unavailable || code == status.Unauthenticated && !errors.Is(err, auth.ErrInvalidToken))
		return err
	}
	defer call.Release()
	if err := call.Admit(ctx, gitservice.Load{HasCapacity: true}); err != nil {
		return err
	}
	if r.Tunnel != nil {
		if isServed, err := r.serveProxied(ctx, call, response); isServed {
			return err
		}
	}
	switch r.Operation {
	case AdvertiseFetch:
		return call.AdvertiseFetch(ctx, r.getProtocolVersion(), response)
	case AdvertisePush:
		return r.advertisePush(ctx, call, response)
	case Fetch:
		return call.UploadPack(ctx, gitservice.FetchClient{ProtocolVersion: r.getProtocolVersion(), IsGit: usesLibcurl(r.userAgent)}, r.Input, response)
	case Push:
		return call.ReceivePack(ctx, r, r.Input, response)
	}
	return status.Errorf(status.Invalid, "only the smart HTTP protocol is served: service must be %s or %s",
		protocol.UploadPackService, protocol.ReceivePackService)
}

// advertisePush redirects a client that could repeat a push to a URL with a stamp.
func (r *Request) advertisePush(ctx context.Context, call *gitservice.Call, response *Response) error {
	advertisement, err := call.ReadPushAdvertisement(ctx, &shardapi.PushClient{IsForwarded: r.isForwarded, IsStamped: !r.stamp.IsZero() || r.isSentOnce(), EchoesTag: echoesTag(r.userAgent)})
	if err != nil {
		return err
	}
	if advertisement.NeedsStamp {
		r.redirectToStamp(advertisement.Stamp, response)
		return nil
	}
	r.rememberAdvertisement(cmp.Or(r.stamp, advertisement.Stamp))
	options := protocol.ReceivePackOptions{NumbersHaves: strings.HasPrefix(r.userAgent, "git/dulwich/")}
	options.OffersSHA256 = advertisement.AdoptsFormat && acceptsFormatList(r.userAgent)
	r.encodeEcho(&options)
	return call.AdvertisePush(ctx, advertisement, options, response)
}

// isProbe reports whether r is the flush packet that Git posts before a chunked push or fetch.
// Some versions send it without credentials, and it reads and changes nothing.
func (r *Request) isProbe() bool {
	return (r.Operation == Push || r.Operation == Fetch) && r.authorization == "" && r.Input.Size == int64(len(pktline.FlushPacket))
}

func (r *Request) serveProbe(response *Response) error {
	body, err := io.ReadAll(r.Input.Body)
	if status.GetCode(err) == status.Overloaded {
		return err
	}
	if err != nil || string(body) != pktline.FlushPacket {
		return ErrNoCredentials
	}
	response.Begin(0, false)
	return nil
}
