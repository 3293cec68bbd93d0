package gateway

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// accessLevels gives a monitor token the lowest level, because its scope decides what it may do.
var accessLevels = map[string]auth.Access{
	api.AccessRead: auth.ReadAccess, api.AccessPush: auth.PushAccess, api.AccessWrite: auth.WriteAccess, api.AccessMonitor: auth.ReadAccess,
}

// tokenOptions holds the request fields that describe a new token.
type tokenOptions struct {
	access, label                        string
	readRepos, pushRepos, readNamespaces []string
	pushRefs                             protocol.RefPatterns
	maxForks                             *int64
}

// checkTokenOptions validates the options of a token with scope, and fails unless the caller itself has what they
// grant. It passes the caller's push_refs on.
func (s *Server) checkTokenOptions(c *call, scope auth.Scope, options *tokenOptions) (err error) {
	err = cmp.Or(
		options.checkCombination(scope), markInvalid(api.ValidateTokenLabel(options.label)), validatePushRefs(options.pushRefs),
		c.checkGrants("read_repos", options.readRepos, api.MaxReadRepoCount, api.ValidateName, auth.Read),
		c.checkGrants("push_repos", options.pushRepos, api.MaxPushRepoCount, api.ValidateName, auth.Push),
		c.checkGrants("read_namespaces", options.readNamespaces, api.MaxReadNamespaceCount, api.ValidateNamespace, auth.List),
	)
	if size := len(strings.Join(options.readNamespaces, "")); err == nil && size > api.MaxReadNamespacesBytes {
		err = status.Errorf(status.Invalid, "read_namespaces has %d bytes in all: expected at most %d", size, api.MaxReadNamespacesBytes)
	}
	if err == nil && options.maxForks != nil {
		err = c.Claims.CheckMaxForks(*options.maxForks)
	}
	if err == nil {
		options.pushRefs, err = c.Claims.DerivePushRefs(options.pushRefs)
	}
	return err
}

// checkCombination refuses a field that a token with scope and o.access would ignore.
func (o *tokenOptions) checkCombination(scope auth.Scope) error {
	switch {
	case accessLevels[o.access] == 0 || o.access == api.AccessMonitor && scope != auth.MonitorScope:
		return status.Errorf(status.Invalid, "access is %.40q: expected %q, %q or %q", o.access, api.AccessRead, api.AccessPush, api.AccessWrite)
	case scope == auth.MonitorScope && (len(o.readRepos) > 0 || o.pushRefs != nil):
		return status.Errorf(status.Invalid, "a monitor token takes neither read_repos nor push_refs")
	case len(o.pushRepos) > 0 && accessLevels[o.access] == auth.ReadAccess:
		return status.Errorf(status.Invalid, "push_repos requires access %q or %q", api.AccessPush, api.AccessWrite)
	case len(o.readNamespaces) > 0 && scope != auth.NamespaceScope:
		return status.Errorf(status.Invalid, "read_namespaces requires a namespace token")
	case o.maxForks != nil && (scope != auth.RepositoryScope || o.access != api.AccessWrite):
		return status.Errorf(status.Invalid, "max_forks requires a repository token with access %q", api.AccessWrite)
	}
	return nil
}

// checkGrants fails unless the caller has permission on each of names, which field lists.
func (c *call) checkGrants(field string, names []string, maxCount int, validateName func(string) error, permission auth.Permission) error {
	if len(names) > maxCount {
		return status.Errorf(status.Invalid, "%s has %d names: expected at most %d", field, len(names), maxCount)
	}
	for _, name := range names {
		if err := cmp.Or(markInvalid(validateName(name)), c.Claims.Authorize(permission, name)); err != nil {
			return status.Errorf(status.GetCode(err), "%s: %v", field, err)
		}
	}
	return nil
}

func validatePushRefs(patterns protocol.RefPatterns) error {
	if size := len(strings.Join(patterns, "")); len(patterns) > api.MaxPushRefCount || size > api.MaxPushRefsBytes {
		return status.Errorf(status.Invalid, "push_refs has %d patterns of %d bytes in all: expected at most %d of %d bytes",
			len(patterns), size, api.MaxPushRefCount, api.MaxPushRefsBytes)
	}
	for _, pattern := range patterns {
		if err := protocol.ValidateRefPattern(pattern); err != nil {
			return status.Errorf(status.Invalid, "push_refs: %v", err)
		}
	}
	return nil
}

// resolveGrants returns the id of each of options.readRepos, and then of each of options.pushRepos.
func (s *Server) resolveGrants(c *call, options tokenOptions) ([]model.RepoID, error) {
	names := slices.Concat(options.readRepos, options.pushRepos)
	if len(names) == 0 {
		return nil, nil
	}
	ids := make([]model.RepoID, len(names))
	var group errgroup.Group
	for index, name := range names {
		group.Go(func() error {
			permission := auth.Push
			if index < len(options.readRepos) {
				permission = auth.Read
			}
			record, err := s.backend.Get(c.ctx, c.Claims.NewTargetFor(permission, name))
			switch {
			case err == nil:
				ids[index] = record.State.ID
				return nil
			case index < len(options.readRepos):
				return status.Errorf(status.GetCode(err), "read_repos: %v", err)
			}
			return status.Errorf(status.GetCode(err), "push_repos: %v", err)
		})
	}
	return ids, group.Wait()
}

// applyToClaims completes claims, which have an id. It takes the result of resolveGrants.
func (o tokenOptions) applyToClaims(claims, issuer *auth.Claims, grantedIDs []model.RepoID) {
	claims.Access, claims.Label, claims.PushRefs, claims.ReadNamespaces = accessLevels[o.access], o.label, o.pushRefs, o.readNamespaces
	claims.LimitForks(issuer, o.maxForks)
	for index, id := range grantedIDs {
		if pushIndex := index - len(o.readRepos); pushIndex >= 0 {
			claims.PushGrants = append(claims.PushGrants, auth.NewGrant(o.pushRepos[pushIndex], id))
		} else {
			claims.Grants = append(claims.Grants, auth.NewGrant(o.readRepos[index], id))
		}
	}
}
