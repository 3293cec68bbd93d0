package smarthttp

import (
	"bufio"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// When a reused connection closes before any byte of the response, git silently sends the POST of a push
// again on a new one, and an HTTP proxy may do the same. The owner never applies both. This file keeps the
// failure of one transmission from being reported as that of the push. See journal/resent-pushes.md.

// markerSearchBytes of a push hold its capabilities, unless about 70 shallow lines precede them.
const markerSearchBytes = 4 << 10

var errPossibleCopy = status.Errorf(status.OutcomeUnknown, protocol.PossibleCopyReason)

// usesLibcurl reports whether userAgent is that of git itself, which is "git/" and a version of at least three parts.
// libgit2 sends "git/2.0 (...)".
func usesLibcurl(userAgent string) bool {
	rest, isGit := strings.CutPrefix(userAgent, "git/")
	rest, hasMajor := strings.CutPrefix(strings.TrimLeft(rest, "0123456789"), ".")
	return isGit && hasMajor && strings.HasPrefix(strings.TrimLeft(rest, "0123456789"), ".")
}

// Connection is what the requests of one client connection leave to the next.
type Connection struct {
	hasRequest bool
	// advertisedName and advertisedAuthorization are set if the last request asked for a push advertisement.
	advertisedName, advertisedAuthorization string
}

// RecordRequest must precede Service.Serve. It decides whether request may be the copy of a push,
// for which it may read the start of the body.
func (c *Connection) RecordRequest(request *Request) {
	previous := *c
	*c = Connection{hasRequest: true}
	if request.Operation == AdvertisePush {
		c.advertisedName, c.advertisedAuthorization = request.Name, request.Authorization
	}
	if request.Operation != Push || request.Authorization == "" {
		return
	}
	isGit := usesLibcurl(request.UserAgent)
	request.IsForwarded = request.IsForwarded || isGit && request.ClosesConnection // Git itself never asks for that.
	request.mayBeResent, request.startsConnection = request.IsForwarded, !previous.hasRequest
	followsAdvertisement := previous.advertisedName == request.Name && previous.advertisedAuthorization == request.Authorization
	// Git does not resend a chunked body, or one that it first sent on a new connection.
	if isGit && !request.IsForwarded && !followsAdvertisement && request.ContentLength > 0 {
		body := bufio.NewReaderSize(request.Body, int(min(request.ContentLength, markerSearchBytes)))
		start, _ := body.Peek(body.Size()) // A failure recurs in the next read.
		request.Body, request.mayBeResent = body, protocol.MayHaveMarker(start)
	}
}

// isRefusal reports whether code guarantees that a request was not applied, for a cause that can change.
func isRefusal(code status.Code) bool {
	return slices.Contains([]status.Code{status.Overloaded, status.Unavailable, status.NotFound, status.Forbidden, status.Unauthenticated}, code)
}

// ConvertRefusal returns err, or an unknown outcome if err refuses what may be the copy of a push.
func (r *Request) ConvertRefusal(err error) error {
	if r.mayBeResent && isRefusal(status.GetCode(err)) {
		return status.Errorf(status.OutcomeUnknown, "git or a proxy may have resent this push, so %s; this copy was refused: %v", protocol.PossibleCopyReason, err)
	}
	return err
}

// checkReport fails with errPossibleCopy if result may not be the outcome of the push that commands begin.
func (r *Request) checkReport(commands *protocol.PushRequest, result *model.PushResult) error {
	if slices.Contains(result.Rejections, protocol.PossibleCopyReason) {
		return fmt.Errorf("this exact ref update was made recently, so %w; fetch, and push again if needed", errPossibleCopy)
	}
	// The original may still be waiting in another gateway. A proxy's connections say nothing about those of its client.
	reason := cmp.Or(result.UnpackError, cmp.Or(result.Rejections...))
	if reason != "" && commands.HasMarker && r.mayBeResent && r.startsConnection && !r.IsForwarded {
		return fmt.Errorf("git sent this push on a second connection, so %w; this copy failed: %s", errPossibleCopy, reason)
	}
	// A spooled pack can fail before the owner searches for its original, which may have used up the quota.
	if result.UnpackError != "" && r.mayBeResent && r.ContentLength > model.MaxSmallPushBytes {
		return fmt.Errorf("git or a proxy may have resent this push, so %w; this copy failed: %s", errPossibleCopy, reason)
	}
	return nil
}
