package smarthttp

import (
	"context"
	"net/http"
	"strings"

	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// `gitfleet proxy` answers the challenge itself, and resolves a push instead of resending it. But a push can reach it
// twice. So it asks for the stamps of a forwarded or of a direct request, unless its client is not Git.

// sentOnce is the gitservice.Delivery of a push from a proxy.
type sentOnce struct{}

func (sentOnce) MayBeResent() bool { return false }

func (sentOnce) IdentifyPush(_ *protocol.PushRequest, request *shardapi.PushRequest) {
	request.IsSentOnce = true
}

// SetTunnel precedes ClassifyPush for a request from `gitfleet proxy`.
func (r *Request) SetTunnel(exchange *tunnel.Exchange) {
	r.Tunnel, r.isForwarded = exchange, exchange.Head.MayBeResent && !exchange.Head.ResolvesAttempt
}

// isSentOnce reports whether the push that r is, or that follows it, cannot arrive twice.
func (r *Request) isSentOnce() bool {
	return r.Tunnel != nil && !r.isForwarded && !r.Tunnel.Head.UsesStamps
}

// serveProxied is the operation of an admitted request that has Request.Tunnel.
func (r *Request) serveProxied(ctx context.Context, call *gitservice.Call, response *Response) (isServed bool, err error) {
	switch head := r.Tunnel.Head; {
	case r.Operation == AdvertiseFetch && r.getProtocolVersion() == 2:
		return true, sendCapabilities(ctx, call, response)
	case r.Operation == Fetch && head.StartsCommand:
		err := admitFetch(ctx, call)
		return err != nil, err
	case r.Operation == Push:
		var delivery gitservice.Delivery = sentOnce{}
		if head.MayBeResent || head.UsesStamps {
			delivery = r
		}
		if head.ResolvesAttempt {
			return true, r.resolvePush(ctx, call, delivery, response)
		}
		return true, call.ReceivePack(shardapi.WithAttemptSource(ctx, r.Tunnel), delivery, r.Input, response)
	}
	return false, nil
}

// sendCapabilities lets the proxy reuse them if the token names one repository, whose format can no longer change.
func sendCapabilities(ctx context.Context, call *gitservice.Call, response *Response) error {
	advertisement, err := call.Backend.Advertise(ctx, call.Target, nil, 2)
	if err != nil {
		return err
	}
	header := Header{ContentType: response.contentType}
	if !call.Target.TokenRepo.IsZero() && !advertisement.AdoptsFormat {
		header.Fields = []Field{{tunnel.ReusableField, "true"}}
	}
	call.Reservation.Leave()
	response.Send(header, protocol.AppendCapabilitiesV2(nil, advertisement.Format))
	return nil
}

// admitFetch runs the advertisement that the proxy has answered, because only that request of a fetch is refused under load.
func admitFetch(ctx context.Context, call *gitservice.Call) error {
	if err := call.Admission.CheckCapacity(call.Subject); err != nil {
		return err
	}
	if err := call.Reservation.Enter(ctx, call.Admission.Initial); err != nil {
		return err
	}
	defer call.Reservation.Leave()
	_, err := call.Backend.Advertise(ctx, call.Target, nil, 2)
	return err
}

func (r *Request) resolvePush(ctx context.Context, call *gitservice.Call, delivery gitservice.Delivery, response *Response) error {
	attempt := r.Tunnel.Head.Attempt
	if attempt == nil {
		return status.Errorf(status.Invalid, "the request to resolve an attempt names none")
	}
	isApplied, err := call.ResolvePush(ctx, *attempt, delivery, r.Input, response)
	if err == nil && !isApplied {
		response.Send(Header{StatusCode: http.StatusNoContent, ContentType: PushResultType}, nil)
	}
	return err
}

// AcceptsOffers implements packstream.Offerer.
func (r *Response) AcceptsOffers() bool {
	exchange, isTunneled := r.ResponseWriter.(*tunnel.Exchange)
	return isTunneled && exchange.Head.HasPackCache
}

// OfferPack implements packstream.Offerer.
func (r *Response) OfferPack(name [32]byte, size int64) (isCached bool, err error) {
	return r.ResponseWriter.(*tunnel.Exchange).OfferPack(name, size)
}

// hasPassedCapacityCheck reports whether an advertisement follows a check of admission.Controller.CheckCapacity.
// Git sends Basic credentials only after a challenge, which has passed one unless a proxy has answered it.
func (r *Request) hasPassedCapacityCheck() bool {
	return r.IsAdmitted || r.Tunnel == nil && strings.HasPrefix(r.authorization, "Basic ")
}
