package smarthttp

import (
	"context"
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/shard/shardapi"
)

// maxDowngradeRefs is the largest ref set that is advertised in v0 to git when it asks for
// v2. That saves git one request and costs about 68 bytes a ref.
const maxDowngradeRefs = 64

func (e *exchange) advertiseFetch(ctx context.Context) error {
	isV2, refLimit := e.request.isProtocolV2(), 0
	if isV2 {
		refLimit = maxDowngradeRefs
	}
	advertisement, err := e.getAdvertisement(ctx, false, refLimit)
	if err != nil {
		return err
	}
	buffer := getBuffer()
	// Only v2 tells a client the name of an unborn HEAD. An omitted ref list has no HEAD either.
	if isV2 && (!isGit(e.request.UserAgent) || !hasHead(advertisement)) {
		buffer.data = protocol.AppendCapabilitiesV2(buffer.data, advertisement.Format)
	} else {
		buffer.data = protocol.AppendUploadPackAdvertisement(buffer.data, advertisement.Format, advertisement.DefaultBranch, &advertisement.Refs)
	}
	return e.sendBuffer(ctx, Header{ContentType: "application/x-git-upload-pack-advertisement"}, buffer)
}

// advertisePush closes the connection unless a copy of the push would be recognized; see resend.go.
func (e *exchange) advertisePush(ctx context.Context) error {
	advertisement, err := e.getAdvertisement(ctx, true, 0)
	if err != nil {
		return err
	}
	buffer := getBuffer()
	keepsConnection := e.canKeepPushConnection(e.request)
	buffer.data = protocol.AppendReceivePackAdvertisement(buffer.data, advertisement.Format, &advertisement.Refs, keepsConnection)
	return e.sendBuffer(ctx, Header{ContentType: "application/x-git-receive-pack-advertisement", CloseConnection: !keepsConnection}, buffer)
}

func (e *exchange) getAdvertisement(ctx context.Context, forPush bool, refLimit int) (*shardapi.Advertisement, error) {
	if err := e.reservation.Enter(ctx, e.Admission.Initial); err != nil {
		return nil, err
	}
	return e.Backend.Advertise(ctx, e.target, forPush, refLimit)
}

// isGit reports whether userAgent is "git/" and a version. Other clients may lose features in
// v0: dulwich, for example, ignores its filter.
func isGit(userAgent string) bool {
	version, found := strings.CutPrefix(userAgent, "git/")
	return found && version != "" && '0' <= version[0] && version[0] <= '9'
}

func hasHead(advertisement *shardapi.Advertisement) bool {
	_, found := protocol.SearchRefs(advertisement.Refs.Refs, protocol.BranchPrefix+advertisement.DefaultBranch)
	return found
}
