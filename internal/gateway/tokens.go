package gateway

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// maxClockSkew keeps a revocation beyond the token's expiry, for nodes whose clock is behind.
const maxClockSkew = 24 * time.Hour

var accessLevels = map[string]auth.Access{api.AccessRead: auth.ReadAccess, api.AccessWrite: auth.WriteAccess}

func (s *Server) mintToken(c *call) error {
	var input api.TokenRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	claims, err := s.buildClaims(c, &input)
	if err != nil {
		return err
	}
	// The idempotency record holds the claims, so no token is stored.
	claims, err = recordOnce(s, c, claims.Subject, func() (auth.Claims, error) { return claims, nil })
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusCreated, api.Token{
		ID:        claims.ID.String(),
		Token:     s.authority.Sign(claims),
		Repo:      input.Repo,
		Namespace: input.Namespace,
		Access:    input.Access,
		ExpiresAt: time.UnixMilli(claims.ExpiresAt).UTC(),
	})
}

// buildClaims validates and authorizes input. A token mints only tokens of a narrower scope.
func (s *Server) buildClaims(c *call, input *api.TokenRequest) (auth.Claims, error) {
	lifetime := cmp.Or(time.Duration(input.TTLSeconds)*time.Second, auth.DefaultLifetime)
	claims := auth.Claims{Access: accessLevels[input.Access], ExpiresAt: c.claims.LimitExpiry(c.start.UnixMilli(), lifetime)}
	if (input.Repo == "") == (input.Namespace == "") {
		return claims, status.Errorf(status.Invalid, "exactly one of the fields repo and namespace is required")
	}
	if claims.Access == 0 {
		return claims, status.Errorf(status.Invalid, "access is %.40q: expected %q or %q", input.Access, api.AccessRead, api.AccessWrite)
	}
	if err := validateTTL(input.TTLSeconds, int64(auth.MaxLifetime/time.Second)); err != nil {
		return claims, err
	}
	if input.Namespace != "" {
		claims.Scope, claims.Subject, claims.ID = auth.NamespaceScope, input.Namespace, model.NewTokenID(model.SystemShard)
		return claims, cmp.Or(markInvalid(api.ValidateNamespace(input.Namespace)), c.claims.CheckPermission(auth.Administer))
	}
	if err := cmp.Or(markInvalid(api.ValidateName(input.Repo)), c.claims.Authorize(auth.Manage, input.Repo)); err != nil {
		return claims, err
	}
	record, err := s.backend.Get(c.ctx, c.claims.NewTarget(input.Repo))
	if err != nil {
		return claims, err
	}
	claims.Scope, claims.Subject, claims.Repo = auth.RepositoryScope, input.Repo, record.State.ID
	claims.ID = model.NewTokenID(record.State.ID.Shard())
	return claims, nil
}

// revokeToken lets any token revoke itself, and the admin token revoke any other by id.
func (s *Server) revokeToken(c *call) error {
	text := c.request.PathValue("id")
	id, expiresAt := c.claims.ID, c.claims.ExpiresAt
	if text != "self" && text != id.String() {
		if err := c.claims.CheckPermission(auth.Administer); err != nil {
			return err
		}
		decoded, err := hex.DecodeString(text)
		if err != nil || len(decoded) != len(id) || int(model.TokenID(decoded).Shard()) > s.config.Directory.GetShardCount() {
			return status.Errorf(status.Invalid, `the token id is neither "self" nor the id of a token of this cluster`)
		}
		id, expiresAt = model.TokenID(decoded), c.start.Add(auth.MaxLifetime).UnixMilli()
	}
	if id == (model.TokenID{}) {
		return status.Errorf(status.Invalid, "the admin token is derived from the cluster secret and cannot be revoked")
	}
	return c.sendEmpty(http.StatusNoContent, s.backend.RevokeToken(c.ctx, id, expiresAt+maxClockSkew.Milliseconds()))
}
