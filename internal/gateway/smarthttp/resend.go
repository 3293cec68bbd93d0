package smarthttp

import (
	"bytes"
	"io"
	"strconv"
	"strings"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// When a reused connection closes before any byte of the response, libcurl silently sends the POST
// again as the first request of a new connection. A refusal of that copy says nothing about the
// original, which may have been applied.
//
// A push advertisement therefore either closes its connection, or keeps it and offers
// protocol.ReportStatusV2, which git echoes. A push with that echo that starts a connection may be
// a copy. It is applied like any other, but whatever else happens is reported as an unknown
// outcome. See journal/git-over-http.md.

// resendMarker follows the first command of such a push. No NUL precedes it.
const resendMarker = "\x00 " + protocol.ReportStatusV2

// echoesResendMarker reports whether userAgent is that of git 2.29 or later.
func echoesResendMarker(userAgent string) bool {
	version, found := strings.CutPrefix(userAgent, "git/")
	majorText, version, _ := strings.Cut(version, ".")
	minorText, _, hasPatch := strings.Cut(version, ".")
	major, _ := strconv.Atoi(majorText) // An invalid number counts as 0.
	minor, _ := strconv.Atoi(minorText)
	return found && hasPatch && (major > 2 || major == 2 && minor >= 29)
}

// canKeepPushConnection reports whether every node would recognize a copy of the push that follows
// request. Behind a proxy, the position of a request in its connection means nothing.
func (s *Service) canKeepPushConnection(request *Request) bool {
	// Git sends Basic credentials after a challenge on the same connection, so this reveals a proxy that adds no header.
	isBehindProxy := request.StartsConnection && strings.HasPrefix(request.Authorization, "Basic ")
	return request.IsDirect && !isBehindProxy && echoesResendMarker(request.UserAgent) && s.Directory.GetClusterVersion() >= model.ClusterVersion2
}

// resendDetector is the body of a push that may be a copy. It finds resendMarker in what is read.
type resendDetector struct {
	body io.Reader
	// candidate holds the bytes from the first NUL on, up to the length of resendMarker.
	candidate []byte
}

// watchForResend returns nil if request cannot be a copy. Otherwise it replaces request.Body.
func watchForResend(request *Request) *resendDetector {
	// libcurl does not repeat a chunked body.
	if request.Operation != Push || !request.StartsConnection || request.ContentLength < 0 || !echoesResendMarker(request.UserAgent) {
		return nil
	}
	detector := &resendDetector{body: request.Body}
	request.Body = detector
	return detector
}

func (d *resendDetector) Read(buffer []byte) (int, error) {
	count, err := d.body.Read(buffer)
	data := buffer[:count]
	if len(d.candidate) == 0 {
		index := bytes.IndexByte(data, 0)
		if index < 0 {
			return count, err
		}
		data = data[index:]
	}
	d.candidate = append(d.candidate, data[:min(len(data), len(resendMarker)-len(d.candidate))]...)
	return count, err
}

// AllowLongPause implements PausableBody.
func (d *resendDetector) AllowLongPause(isAllowed bool) { allowLongPause(d.body, isAllowed) }

// hasMarker reads on if the request failed before its first command was read. d may be nil.
func (d *resendDetector) hasMarker() bool {
	if d == nil {
		return false
	}
	for unread := io.LimitReader(d, protocol.MaxPushHeadBytes); len(d.candidate) < len(resendMarker); {
		if _, err := io.CopyN(io.Discard, unread, int64(len(resendMarker))); err != nil {
			break
		}
	}
	return string(d.candidate) == resendMarker
}

// reportUnknownOutcome shows cause to the user, and returns the error that aborts the response.
func reportUnknownOutcome(response ResponseWriter, cause error) error {
	err := status.Errorf(status.OutcomeUnknown,
		"git sent this push on a second connection, so an earlier copy may have been applied; this copy failed: %v", cause)
	if !response.HasBegun() {
		response.Begin(Header{ContentType: pushResultType, ContentLength: -1})
	}
	_, _ = response.Write(pktline.AppendBand(nil, pktline.ProgressBand, []byte(err.Error()+"\n"))) // The client is gone if this fails.
	return err
}
