package auth

import (
	"strings"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// AllowsUpdate reports whether PushRefs permits update.
func (c *Claims) AllowsUpdate(update model.RefUpdate) bool {
	switch {
	case c.PushRefs == nil:
		return true
	case protocol.IsLanding(update):
		return c.AllowsLanding(protocol.ResolveLandingBranch(update, ""))
	}
	// A deletion below refs/land/ removes a ref that cluster version 2 stored. A right to land does not include it.
	return c.PushRefs.Contains(update.Name) && !strings.HasPrefix(update.Name, protocol.LandingPrefix)
}

// AllowsLanding takes the full name of a branch, which PushRefs must have below refs/land/ or refs/heads/.
func (c *Claims) AllowsLanding(branch string) bool {
	return c.PushRefs == nil || c.allowsName(protocol.LandingPrefix+strings.TrimPrefix(branch, protocol.BranchPrefix))
}

// allowsName takes a ref name or a pattern.
func (c *Claims) allowsName(name string) bool {
	branch, isLanding := strings.CutPrefix(name, protocol.LandingPrefix)
	return c.PushRefs.Contains(name) || isLanding && c.PushRefs.Contains(protocol.BranchPrefix+branch)
}

// DerivePushRefs returns the PushRefs of a token that c obtains: requested or, if that is nil, those of c.
// It fails with status.Forbidden if requested permits an update that c may not make.
func (c *Claims) DerivePushRefs(requested protocol.RefPatterns) (protocol.RefPatterns, error) {
	if requested == nil {
		return c.PushRefs, nil
	}
	for _, pattern := range requested {
		if c.PushRefs != nil && !c.allowsName(pattern) {
			return nil, status.Errorf(status.Forbidden, "push_refs has %q, which is not within the push_refs of the caller's token, %q", pattern, c.PushRefs)
		}
	}
	return requested, nil
}
