package gateway

import (
	"cmp"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// maxClockSkew keeps a revocation beyond the token's expiry, for requests in progress and nodes whose estimate of the time is behind.
const maxClockSkew = 24 * time.Hour

func (s *Server) mintToken(c *call) error {
	var input api.TokenRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	claims, err := s.buildClaims(c, &input)
	if err != nil {
		return err
	}
	if claims.Scope == auth.RepositoryScope { // The idempotency record also has the id.
		if c.Target.ID, err = shardapi.ParseExpectedID(c.request.Header.Get(api.RepositoryIDHeader)); err != nil {
			return markInvalid(err)
		}
	}
	options := tokenOptions{
		access: input.Access, label: input.Label, readRepos: input.ReadRepos, pushRepos: input.PushRepos,
		readNamespaces: input.ReadNamespaces, pushRefs: input.PushRefs, maxForks: input.MaxForks,
	}
	if err := s.checkTokenOptions(c, claims.Scope, &options); err != nil {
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
	var maxForks *int64
	if len(claims.ListForkLimits()) > 0 { // It can be the default, which input lacks.
		maxForks = new(int64(claims.ForkLimit.MaxForks))
	}
	return c.sendJSON(http.StatusCreated, api.Token{
		ID:             claims.ID.String(),
		Token:          token,
		Repo:           input.Repo,
		Namespace:      input.Namespace,
		Access:         input.Access,
		ExpiresAt:      time.UnixMilli(claims.ExpiresAt).UTC(),
		ReadRepos:      input.ReadRepos,
		PushRepos:      input.PushRepos,
		ReadNamespaces: input.ReadNamespaces,
		MaxForks:       maxForks,
		PushRefs:       claims.PushRefs,
		Label:          input.Label,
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
	if err := s.bindToRepository(c, &claims, &options); err != nil {
		return claims, err
	}
	grantedIDs, err := s.resolveGrants(c, options)
	if err != nil {
		return claims, err
	}
	options.applyToClaims(&claims, &c.Claims, grantedIDs)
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
	if claims.Scope == auth.RepositoryScope && len(claims.PushGrants) > 0 {
		grants := &shardapi.PushGrantsCall{Token: claims.ID, ExpiresAt: claims.ExpiresAt + maxClockSkew.Milliseconds()}
		for _, grant := range claims.PushGrants {
			grants.Repos = append(grants.Repos, grant.Repo)
		}
		if err := s.backend.RecordPushGrants(c.ctx, grants); err != nil {
			return "", status.Errorf(status.OutcomeUnknown, "record the push_repos of token %s: %v", claims.ID, err)
		}
	}
	issued := s.authority.Sign(claims)
	if err := s.authority.ConfirmTokenKey(c.ctx, c.Token); err != nil {
		return "", err
	}
	c.issuedToken = claims.ID
	return issued, nil
}

// buildClaims validates and authorizes the subject and lifetime in input. A namespace token that a namespace
// token mints obtains no further token, so one Family covers everything that a revocation has to end.
func (s *Server) buildClaims(c *call, input *api.TokenRequest) (auth.Claims, error) {
	lifetime := cmp.Or(time.Duration(input.TTLSeconds)*time.Second, auth.DefaultLifetime)
	issuedAt, err := s.authority.ReadIssueTime(c.ctx)
	if err != nil {
		return auth.Claims{}, err
	}
	claims := auth.Claims{ExpiresAt: c.Claims.LimitExpiry(issuedAt, lifetime), KeyID: s.authority.GetActiveKeyID()}
	isMonitor := input.Access == api.AccessMonitor
	if isMonitor && input.Repo+input.Namespace != "" {
		return claims, status.Errorf(status.Invalid, "a monitor token takes neither repo nor namespace")
	} else if !isMonitor && (input.Repo == "") == (input.Namespace == "") {
		return claims, status.Errorf(status.Invalid, "exactly one of the fields repo and namespace is required")
	}
	if err := validateTTL(input.TTLSeconds, int64(auth.MaxLifetime/time.Second)); err != nil {
		return claims, err
	}
	if isMonitor {
		claims.Scope, claims.ID = auth.MonitorScope, model.NewTokenID(model.SystemShard)
		err := cmp.Or(c.Claims.CheckPermission(auth.Administer), s.authority.BindToCluster(&claims))
		return claims, err
	}
	if input.Namespace != "" {
		claims.Scope, claims.Subject, claims.ID = auth.NamespaceScope, input.Namespace, model.NewTokenID(model.SystemShard)
		claims.Family = c.Claims.DeriveFamily()
		if input.Access == api.AccessWrite && c.Claims.Scope != auth.AdminScope {
			return claims, status.Errorf(status.Forbidden, "a namespace token with access %q requires the admin token: request %q or %q", input.Access, api.AccessRead, api.AccessPush)
		}
		err := cmp.Or(markInvalid(api.ValidateNamespace(input.Namespace)), c.Claims.Authorize(auth.Manage, input.Namespace), s.authority.BindToCluster(&claims))
		return claims, err
	}
	claims.Scope, claims.Subject = auth.RepositoryScope, input.Repo
	return claims, cmp.Or(markInvalid(api.ValidateName(input.Repo)), c.Claims.Authorize(auth.Manage, input.Repo))
}

// bindToRepository completes the claims of a repository token.
func (s *Server) bindToRepository(c *call, claims *auth.Claims, options *tokenOptions) error {
	if claims.Scope != auth.RepositoryScope {
		return nil
	}
	target := c.Claims.NewTarget(claims.Subject)
	target.ID = c.Target.ID
	record, err := s.backend.Get(c.ctx, target)
	if err != nil {
		return err
	}
	claims.Repo = record.State.ID
	claims.ID = model.NewTokenID(record.State.ID.Shard())
	claims.Family = c.Claims.DeriveFamily()
	if options.maxForks == nil && record.MaxBytes > 0 { // Each fork has that quota again.
		options.maxForks = new(int64(api.DefaultMaxForks))
	}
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
	return c.sendEmpty(http.StatusNoContent, s.sendRevocation(c, id, expiresAt, keepsDerived))
}

func (s *Server) sendRevocation(c *call, id model.TokenID, expiresAt int64, keepsDerived bool) error {
	if id.Shard() == model.SystemShard {
		chargeEntries, err := s.admitBroadcastWrite(c)
		if err != nil {
			return err
		}
		defer chargeEntries()
	}
	var caller *shardapi.RevokingToken
	if id == c.Claims.ID {
		caller = &shardapi.RevokingToken{Family: c.Claims.Family, MayHaveDerived: c.Claims.CheckPermission(auth.Fork) == nil}
	}
	revoke := s.backend.RevokeTokenAndDerived
	if keepsDerived {
		revoke = s.backend.RevokeToken
	}
	// The namespace of the admin token is model.ClusterAuditLog.
	err := revoke(c.ctx, id, expiresAt, caller, c.newAuditRecord(model.GetNamespace(c.Claims.Subject)))
	if pending, isPending := errors.AsType[*shardapi.PendingAuditError](err); isPending {
		s.storeAuditRecord(c, model.AuditUnknown, pending.StoreRecord)
	}
	return err
}
