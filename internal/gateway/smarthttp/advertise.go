package smarthttp

import (
	"cmp"
	"context"
	"io"
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/shard/shardapi"
)

func (e *exchange) advertiseFetch(ctx context.Context) error {
	protocolVersion := e.request.getProtocolVersion()
	advertisement, err := e.getAdvertisement(ctx, nil, protocolVersion)
	if err != nil {
		return err
	}
	header := Header{ContentType: "application/x-git-upload-pack-advertisement"}
	if advertisement.Refs.Omitted && protocolVersion != 2 {
		return e.sendRefList(ctx, header, &advertisement.Refs, func(output io.Writer, refs protocol.Refs) error {
			head, _ := refs.Find(protocol.BranchPrefix + advertisement.DefaultBranch)
			return protocol.WriteUploadPackAdvertisement(output, advertisement.Format, head, refs)
		})
	}
	buffer := getBuffer()
	if protocolVersion == 2 {
		buffer.data = protocol.AppendCapabilitiesV2(buffer.data, advertisement.Format)
	} else {
		buffer.data = protocol.AppendUploadPackAdvertisement(buffer.data, advertisement.Format, advertisement.DefaultBranch, &advertisement.Refs)
	}
	return e.sendBuffer(ctx, header, buffer)
}

// advertisePush redirects a client that could repeat a push to a URL with a stamp.
func (e *exchange) advertisePush(ctx context.Context) error {
	isBesideOldRelease := e.isBesideRelease06eae7c()
	client := &shardapi.PushClient{IsForwarded: e.request.IsForwarded, IsStamped: !e.request.Stamp.IsZero(), EchoesTag: echoesTag(e.request.UserAgent)}
	advertisement, err := e.getAdvertisement(ctx, client, 0)
	if err != nil {
		return err
	}
	if advertisement.NeedsStamp {
		e.redirectToStamp(advertisement.Stamp)
		return nil
	}
	e.request.Connection.setAdvertisement(e.request, cmp.Or(e.request.Stamp, advertisement.Stamp))
	header := Header{ContentType: "application/x-git-receive-pack-advertisement", CloseConnection: isBesideOldRelease}
	options := protocol.ReceivePackOptions{NumbersHaves: strings.HasPrefix(e.request.UserAgent, "git/dulwich/")}
	options.OffersSHA256 = advertisement.AdoptsFormat && acceptsFormatList(e.request.UserAgent)
	e.request.encodeEcho(advertisement, &options)
	if advertisement.Refs.Omitted {
		return e.sendRefList(ctx, header, &advertisement.Refs, func(output io.Writer, refs protocol.Refs) error {
			return protocol.WriteReceivePackAdvertisement(output, advertisement.Format, refs.Iterate(""), advertisement.Refs.Haves, options)
		})
	}
	buffer := getBuffer()
	buffer.data = protocol.AppendReceivePackAdvertisement(buffer.data, advertisement.Format, &advertisement.Refs, options)
	return e.sendBuffer(ctx, header, buffer)
}

// acceptsFormatList reports whether userAgent names git 2 or later. go-git, which can name itself git/1.0,
// fails on a repeated object-format.
func acceptsFormatList(userAgent string) bool {
	version, isGit := strings.CutPrefix(userAgent, "git/")
	return isGit && version != "" && '2' <= version[0] && version[0] <= '9'
}

func (e *exchange) getAdvertisement(ctx context.Context, pushClient *shardapi.PushClient, protocolVersion int) (*shardapi.Advertisement, error) {
	if err := e.reservation.Enter(ctx, e.Admission.Initial); err != nil {
		return nil, err
	}
	return e.Backend.Advertise(ctx, e.target, pushClient, protocolVersion)
}

// getProtocolVersion returns 2 if the client lists that version, and otherwise 0. Version 1 differs
// from 0 only by an optional first line.
func (r *Request) getProtocolVersion() int {
	for parameter := range strings.SplitSeq(r.GitProtocol, ":") {
		if parameter == "version=2" {
			return 2
		}
	}
	return 0
}
