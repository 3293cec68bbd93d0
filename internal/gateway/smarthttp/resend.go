package smarthttp

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// When a reused connection closes before any byte of the response, git silently sends the POST of a push
// again on a new one. A node never lets a push reuse a connection, but an HTTP proxy may, or may resend by itself.
// The owner does not apply both. This file keeps the failure of one transmission from being reported
// as that of the push. See journal/design/resent-pushes.md.

var errPossibleCopy = status.Errorf(status.OutcomeUnknown, protocol.PossibleCopyReason)

// notAppliedClause matches the part of a refusal's text that holds for one copy, but not for the push.
var notAppliedClause = regexp.MustCompile(`; nothing was applied(, retry the \w+)?`)

// usesLibcurl reports whether userAgent is that of git itself, which is "git/" and a version of at least three parts.
// libgit2 sends "git/2.0 (...)".
func usesLibcurl(userAgent string) bool {
	rest, isGit := strings.CutPrefix(userAgent, "git/")
	rest, hasMajor := strings.CutPrefix(strings.TrimLeft(rest, "0123456789"), ".")
	return isGit && hasMajor && strings.HasPrefix(strings.TrimLeft(rest, "0123456789"), ".")
}

// DetectProxy must precede Service.Serve. It decides whether r may be the copy of a push.
func (r *Request) DetectProxy() {
	r.IsForwarded = r.IsForwarded || usesLibcurl(r.UserAgent) && r.ClosesConnection // Git itself never asks for that.
	// Java's HTTP client resends a POST on a new connection too, so JGit counts as a proxy.
	r.IsForwarded = r.IsForwarded || strings.HasPrefix(r.UserAgent, "JGit/")
	r.mayBeResent = r.IsForwarded && r.Operation == Push && r.Authorization != ""
}

// isRefusal reports whether code guarantees that a request was not applied, for a cause that can change.
func isRefusal(code status.Code) bool {
	return slices.Contains([]status.Code{status.Overloaded, status.Unavailable, status.NotFound, status.Forbidden, status.Unauthenticated}, code)
}

// ConvertRefusal returns err, or an unknown outcome if err refuses what may be the copy of a push.
func (r *Request) ConvertRefusal(err error) error {
	if r.mayBeResent && isRefusal(status.GetCode(err)) {
		cause := notAppliedClause.ReplaceAllString(err.Error(), "")
		return status.Errorf(status.OutcomeUnknown, "git or a proxy may have resent this push, so %s; this copy was refused: %s", protocol.PossibleCopyReason, cause)
	}
	return err
}

// checkReport fails with errPossibleCopy if result may not be the outcome of the push.
func (r *Request) checkReport(result *model.PushResult) error {
	if slices.Contains(result.Rejections, protocol.PossibleCopyReason) {
		return fmt.Errorf("this exact ref update was made recently, so %w; fetch, and push again if needed", errPossibleCopy)
	}
	// A spooled pack can fail before the owner searches for its original, which may have used up the quota.
	if result.UnpackError != "" && r.mayBeResent && r.ContentLength > model.MaxSmallPushBytes {
		return fmt.Errorf("git or a proxy may have resent this push, so %w; this copy failed: %s", errPossibleCopy, result.UnpackError)
	}
	return nil
}
