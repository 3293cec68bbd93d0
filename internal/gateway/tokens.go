package gateway

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// maxClockSkew keeps a revocation beyond the token's expiry, for requests in progress and nodes whose estimate of the time is behind.
const maxClockSkew = 24 * time.Hour

var accessLevels = map[string]auth.Access{api.AccessRead: auth.ReadAccess, api.AccessPush: auth.PushAccess, api.AccessWrite: auth.WriteAccess}

// tokenOptions holds the request fields that describe a new token.
type tokenOptions struct {
	access, label string
	readRepos     []string
	pushRefs      protocol.RefPatterns
}

// checkTokenOptions validates options, and fails unless the caller itself has what they grant. It passes the caller's push_refs on.
func (s *Server) checkTokenOptions(c *call, options *tokenOptions) (err error) {
	if accessLevels[options.access] == 0 {
		return status.Errorf(status.Invalid, "access is %.40q: expected %q, %q or %q", options.access, api.AccessRead, api.AccessPush, api.AccessWrite)
	}
	if err := api.ValidateTokenLabel(options.label); err != nil {
		return markInvalid(err)
	}
	if len(options.readRepos) > api.MaxReadRepoCount {
		return status.Errorf(status.Invalid, "read_repos has %d names: expected at most %d", len(options.readRepos), api.MaxReadRepoCount)
	}
	for _, name := range options.readRepos {
		if err := cmp.Or(markInvalid(api.ValidateName(name)), c.Claims.Authorize(auth.Read, name)); err != nil {
			return status.Errorf(status.GetCode(err), "read_repos: %v", err)
		}
	}
	if err := s.validatePushRefs(options.pushRefs); err != nil {
		return err
	}
	options.pushRefs, err = c.Claims.DerivePushRefs(options.pushRefs)
	return err
}

func (s *Server) validatePushRefs(patterns protocol.RefPatterns) error {
	if size := len(strings.Join(patterns, "")); len(patterns) > api.MaxPushRefCount || size > api.MaxPushRefsBytes {
		return status.Errorf(status.Invalid, "push_refs has %d patterns of %d bytes in all: expected at most %d of %d bytes",
			len(patterns), size, api.MaxPushRefCount, api.MaxPushRefsBytes)
	}
	for _, pattern := range patterns {
		if err := protocol.ValidateRefPattern(pattern); err != nil {
			return status.Errorf(status.Invalid, "push_refs: %v", err)
		}
	}
	if patterns != nil && s.config.Directory.GetClusterVersion() < model.ClusterVersion5 {
		return status.Errorf(status.Unavailable, "push_refs requires cluster version 5; finish upgrading every node")
	}
	return nil
}

// resolveReadRepos returns the id of each of options.readRepos.
func (s *Server) resolveReadRepos(c *call, options tokenOptions) ([]model.RepoID, error) {
	if len(options.readRepos) == 0 {
		return nil, nil
	}
	ids := make([]model.RepoID, len(options.readRepos))
	var group errgroup.Group
	for index, name := range options.readRepos {
		group.Go(func() error {
			record, err := s.backend.Get(c.ctx, c.Claims.NewTarget(name))
			if err != nil {
				return status.Errorf(status.GetCode(err), "read_repos: %v", err)
			}
			ids[index] = record.State.ID
			return nil
		})
	}
	return ids, group.Wait()
}

// applyToClaims takes the result of resolveReadRepos.
func (o tokenOptions) applyToClaims(claims *auth.Claims, readRepoIDs []model.RepoID) {
	claims.Access, claims.Label, claims.PushRefs = accessLevels[o.access], o.label, o.pushRefs
	for index, id := range readRepoIDs {
		claims.Grants = append(claims.Grants, auth.NewGrant(o.readRepos[index], id))
	}
}

func (s *Server) mintToken(c *call) error {
	var input api.TokenRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	claims, err := s.buildClaims(c, &input)
	if err != nil {
		return err
	}
	options := tokenOptions{access: input.Access, label: input.Label, readRepos: input.ReadRepos, pushRefs: input.PushRefs}
	if err := s.checkTokenOptions(c, &options); err != nil {
		return err
	}
	claims, err = s.commitClaims(c, claims, options)
	if err != nil {
		return err
	}
	token, err := s.issueToken(c, claims)
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusCreated, api.Token{
		ID:        claims.ID.String(),
		Token:     token,
		Repo:      input.Repo,
		Namespace: input.Namespace,
		Access:    input.Access,
		ExpiresAt: time.UnixMilli(claims.ExpiresAt).UTC(),
		ReadRepos: input.ReadRepos,
		PushRefs:  claims.PushRefs,
		Label:     input.Label,
	})
}

// commitClaims completes claims and commits their audit record, or returns those of an earlier request with the
// same Idempotency-Key. The idempotency record holds the claims, so no token is stored.
func (s *Server) commitClaims(c *call, claims auth.Claims, options tokenOptions) (auth.Claims, error) {
	idempotency := c.getIdempotency()
	earlier, found, err := findIdempotencyRecord(s, c, claims.Subject, idempotency, decodeIdempotencyRecord[auth.Claims])
	if c.isReplay = found; found || err != nil {
		return earlier, err
	}
	if err := s.bindToRepository(c, &claims); err != nil {
		return claims, err
	}
	readRepoIDs, err := s.resolveReadRepos(c, options)
	if err != nil {
		return claims, err
	}
	options.applyToClaims(&claims, readRepoIDs)
	target := c.addAuditRecord(c.Claims.NewTarget(claims.Subject))
	if audit := target.Audit; audit != nil {
		audit.IssuedTokenID = claims.ID
		if claims.Scope == auth.RepositoryScope {
			audit.RepoName, audit.RepoID = claims.Subject, claims.Repo
		}
		// The new token's id identifies the repetitions of this call.
		idempotency = cmp.Or(idempotency, &model.Idempotency{Key: claims.ID})
	}
	if idempotency == nil {
		return claims, nil
	}
	return putIdempotencyRecord(s, c, target, idempotency, claims)
}

// issueToken signs claims, unless the key of the caller's token has expired since the request began.
// Otherwise a slowly sent request would exchange a token of a leaked secret for one of the new secret.
func (s *Server) issueToken(c *call, claims auth.Claims) (string, error) {
	issued := s.authority.Sign(claims)
	if err := c.ConfirmTokenKey(c.ctx); err != nil {
		return "", err
	}
	c.issuedToken = claims.ID
	return issued, nil
}

// buildClaims validates and authorizes the subject and lifetime in input. A token mints only tokens
// of a narrower scope.
func (s *Server) buildClaims(c *call, input *api.TokenRequest) (auth.Claims, error) {
	lifetime := cmp.Or(time.Duration(input.TTLSeconds)*time.Second, auth.DefaultLifetime)
	issuedAt, err := s.authority.ReadIssueTime(c.ctx)
	if err != nil {
		return auth.Claims{}, err
	}
	claims := auth.Claims{ExpiresAt: c.Claims.LimitExpiry(issuedAt, lifetime), KeyID: s.authority.GetActiveKeyID()}
	if (input.Repo == "") == (input.Namespace == "") {
		return claims, status.Errorf(status.Invalid, "exactly one of the fields repo and namespace is required")
	}
	if err := validateTTL(input.TTLSeconds, int64(auth.MaxLifetime/time.Second)); err != nil {
		return claims, err
	}
	if input.Namespace != "" {
		claims.Scope, claims.Subject, claims.ID = auth.NamespaceScope, input.Namespace, model.NewTokenID(model.SystemShard)
		err := cmp.Or(markInvalid(api.ValidateNamespace(input.Namespace)), c.Claims.CheckPermission(auth.Administer), s.authority.BindToCluster(&claims))
		return claims, err
	}
	claims.Scope, claims.Subject = auth.RepositoryScope, input.Repo
	return claims, cmp.Or(markInvalid(api.ValidateName(input.Repo)), c.Claims.Authorize(auth.Manage, input.Repo))
}

// bindToRepository completes the claims of a repository token.
func (s *Server) bindToRepository(c *call, claims *auth.Claims) error {
	if claims.Scope != auth.RepositoryScope {
		return nil
	}
	record, err := s.backend.Get(c.ctx, c.Claims.NewTarget(claims.Subject))
	if err != nil {
		return err
	}
	claims.Repo = record.State.ID
	claims.ID = model.NewTokenID(record.State.ID.Shard())
	claims.Family = c.Claims.DeriveFamily()
	return nil
}

// revokeToken lets any token revoke itself, and the admin token revoke any other by id.
func (s *Server) revokeToken(c *call) error {
	keepsDerived, err := c.parseFlag("keep_derived")
	if err != nil {
		return err
	}
	text := c.request.PathValue("id")
	id, expiresAt := c.Claims.ID, c.Claims.ExpiresAt
	if text != "self" && text != id.String() {
		if err := c.Claims.CheckPermission(auth.Administer); err != nil {
			return err
		}
		decoded, err := hex.DecodeString(text)
		if err != nil || len(decoded) != len(id) || int(model.TokenID(decoded).Shard()) > s.config.Directory.GetShardCount() {
			return status.Errorf(status.Invalid, `the token id is neither "self" nor the id of a token of this cluster`)
		}
		now, err := s.authority.Clock.SampleTime(c.ctx)
		if err != nil {
			return err
		}
		id, expiresAt = model.TokenID(decoded), now.Latest+auth.MaxLifetime.Milliseconds()
	}
	if id.IsZero() {
		return status.Errorf(status.Invalid, "the admin token cannot be revoked; replace it with `gitfleet secret rotate --admin-token-only`")
	}
	expiresAt += maxClockSkew.Milliseconds()
	namespace := model.GetNamespace(c.Claims.Subject) // That of the admin token is model.ClusterAuditLog.
	if keepsDerived {
		err = s.backend.RevokeToken(c.ctx, id, expiresAt, c.newAuditRecord(namespace))
	} else {
		err = s.backend.RevokeTokenAndDerived(c.ctx, id, expiresAt, id == c.Claims.ID, c.newAuditRecord(namespace))
	}
	if classifyOutcome(err) == model.AuditUnknown && id.Shard() == model.SystemShard {
		// The shard that stores the record may be the only one that has not revoked the token.
		s.appendAuditRecord(c, namespace, model.AuditUnknown)
	}
	return c.sendEmpty(http.StatusNoContent, err)
}
