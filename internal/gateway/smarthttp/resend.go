package smarthttp

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// When a reused connection closes before any byte of the response, git and JGit silently send the POST of a push
// again on a new one. An HTTP proxy may resend it on any. The owner does not apply both: see package pushdedup.
// This file carries the stamp of a push, and keeps the failure of one transmission from being reported as that of the push.

// stampPrefix starts the path segment of a stamp. No repository name has it.
const stampPrefix = "/~"

var errPossibleCopy = status.Errorf(status.OutcomeUnknown, protocol.PossibleCopyReason)

// Connection remembers the last push advertisement of one client connection.
type Connection struct {
	name, authorization string
	stamp               model.PushStamp
	// isStamped is set if the URL of the advertisement had stamp.
	isStamped bool
}

func (c *Connection) setAdvertisement(request *Request, stamp model.PushStamp) {
	if c != nil {
		*c = Connection{request.Name, request.Authorization, stamp, !request.Stamp.IsZero()}
	}
}

// takeStamp returns the stamp of the advertisement that push follows on c, or none.
func (c *Connection) takeStamp(push *Request) (stamp model.PushStamp, isStamped bool) {
	if c == nil || c.name != push.Name || c.authorization != push.Authorization {
		return stamp, false
	}
	stamp, isStamped = c.stamp, c.isStamped
	if push.ContentLength != int64(len(pktline.FlushPacket)) { // A probe precedes a chunked push.
		*c = Connection{}
	}
	return stamp, isStamped
}

// cutStamp removes a stamp from the end of repositoryPath. A malformed one remains, and makes the name invalid.
func cutStamp(repositoryPath string) (rest string, stamp model.PushStamp) {
	if index := strings.LastIndex(repositoryPath, stampPrefix); index >= 0 {
		if stamp, isValid := model.ParsePushStamp(repositoryPath[index+len(stampPrefix):]); isValid {
			return repositoryPath[:index], stamp
		}
	}
	return repositoryPath, model.PushStamp{}
}

// FormatStampPath returns what stamp appends to the URL of its repository.
func FormatStampPath(stamp model.PushStamp) string { return stampPrefix + stamp.String() }

// FindStamp returns the stamp in the path of a push or of its advertisement.
func FindStamp(path string) model.PushStamp {
	_, stamp := cutStamp(strings.TrimSuffix(strings.TrimSuffix(path, "/info/refs"), "/"+protocol.ReceivePackService))
	return stamp
}

func (e *exchange) redirectToStamp(stamp model.PushStamp) {
	location := e.request.RedirectBase + "/" + e.request.Name + ".git" + FormatStampPath(stamp) + "/info/refs?service=" + protocol.ReceivePackService
	e.response.Begin(Header{StatusCode: http.StatusFound, ContentType: "text/plain", Fields: []Field{{"Location", location}}})
}

// isBesideRelease06eae7c reports whether nodes of that release may serve a part of a push. They know no stamps,
// and expect an advertisement to end its connection.
func (s *Service) isBesideRelease06eae7c() bool {
	return s.Directory.GetClusterVersion() < model.ClusterVersion5
}

// ClassifyPush must precede Service.Serve. It decides whether r may be a later transmission of a push.
func (r *Request) ClassifyPush() {
	if r.Operation != Push || r.Authorization == "" {
		return
	}
	if !r.IsForwarded {
		r.connectionStamp, r.isConnectionStamped = r.Connection.takeStamp(r)
	}
	r.mayBeResent = r.IsForwarded || r.AcceptsPushResult && r.connectionStamp.IsZero()
}

// refusalCauses describes the codes which guarantee that a request was not applied, for a cause that can change.
var refusalCauses = map[status.Code]string{
	status.Overloaded:      "the server is overloaded",
	status.Unavailable:     "the repository is unavailable",
	status.NotFound:        "",
	status.Forbidden:       "",
	status.Unauthenticated: "",
}

func isRefusal(code status.Code) bool {
	_, found := refusalCauses[code]
	return found
}

// ConvertRefusal returns err, or an unknown outcome if err refuses what may be the copy of a push.
// It omits the message of a retryable error, which can state that nothing was applied.
func (r *Request) ConvertRefusal(err error) error {
	cause, isRefused := refusalCauses[status.GetCode(err)]
	if !r.mayBeResent || !isRefused {
		return err
	}
	return status.Errorf(status.OutcomeUnknown,
		"git or a proxy may have resent this push, so %s; this copy was refused: %s", protocol.PossibleCopyReason, cmp.Or(cause, err.Error()))
}

// checkReport fails with errPossibleCopy if result may not be the outcome of the push.
func (r *Request) checkReport(result *model.PushResult) error {
	isCopy := slices.Contains(result.Rejections, protocol.PossibleCopyReason)
	// A spooled pack can fail before the owner searches for its original, which may have used up the quota.
	if result.UnpackError != "" && (isCopy || r.mayBeResent && r.ContentLength > model.MaxSmallPushBytes) {
		return fmt.Errorf("git or a proxy may have resent this push, so %w; this copy failed: %s", errPossibleCopy, result.UnpackError)
	}
	if isCopy {
		return fmt.Errorf("this push may have arrived twice, so %w; fetch, and push again if needed", errPossibleCopy)
	}
	return nil
}
