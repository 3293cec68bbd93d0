package auth

import (
	"strings"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// Token lifetimes. MaxLifetime also bounds how long a revocation is stored.
const (
	DefaultLifetime = 30 * 24 * time.Hour
	MaxLifetime     = 365 * 24 * time.Hour
)

// Scope is the set of repositories that a token covers. The values are part of the token format.
type Scope uint8

// The scopes, from narrowest to widest.
const (
	RepositoryScope Scope = iota + 1
	NamespaceScope
	AdminScope
)

// Access is the access level of a token. The values are part of the token format.
type Access uint8

// The access levels. WriteAccess includes ReadAccess.
const (
	ReadAccess Access = iota + 1
	WriteAccess
)

// Claims is the content of a token. The admin token has only Scope and Access.
type Claims struct {
	Scope  Scope
	Access Access
	ID     model.TokenID
	// Subject is the full name of the repository or the name of the namespace.
	Subject string
	// Repo binds a repository token to one repository, so that it does not open a later
	// repository with the same name.
	Repo model.RepoID
	// ExpiresAt is in Unix milliseconds.
	ExpiresAt int64
}

// Permission is the narrowest scope and lowest access level that an operation requires.
type Permission struct {
	scope       Scope
	access      Access
	description string
}

// The permissions.
var (
	// Read covers fetching, content reads and the ref feed.
	Read = Permission{RepositoryScope, ReadAccess, "a token"}
	// Write covers pushing, committing, forking and deleting.
	Write = Permission{RepositoryScope, WriteAccess, "a write token"}
	// List covers listing a namespace.
	List = Permission{NamespaceScope, ReadAccess, "a namespace token or the admin token"}
	// Manage covers creating, changing settings, minting repository tokens and namespace deletion.
	Manage = Permission{NamespaceScope, WriteAccess, "a namespace write token or the admin token"}
	// Administer covers cluster operations and namespace tokens.
	Administer = Permission{AdminScope, WriteAccess, "the admin token"}
)

// GetNamespace returns the namespace of a repository name. A namespace is returned unchanged.
func GetNamespace(name string) string {
	namespace, _, _ := strings.Cut(name, "/")
	return namespace
}

// CheckPermission fails with status.Forbidden unless the scope and access level suffice.
func (c *Claims) CheckPermission(permission Permission) error {
	if c.Scope < permission.scope || c.Access < permission.access {
		return status.Errorf(status.Forbidden, "this operation requires %s", permission.description)
	}
	return nil
}

// Authorize fails with status.Forbidden unless the token has permission on subject,
// which is a repository name or a namespace.
func (c *Claims) Authorize(permission Permission, subject string) error {
	if err := c.CheckPermission(permission); err != nil {
		return err
	}
	if c.Scope == AdminScope || c.Subject == subject || c.Scope == NamespaceScope && c.Subject == GetNamespace(subject) {
		return nil
	}
	return status.Errorf(status.Forbidden, "the token is for %q, not for %q", c.Subject, subject)
}

// AuthorizeForkName fails with status.Forbidden unless the token may create a fork named name.
// Only the admin token forks across namespaces.
func (c *Claims) AuthorizeForkName(name string) error {
	if namespace := GetNamespace(c.Subject); c.Scope != AdminScope && namespace != GetNamespace(name) {
		return status.Errorf(status.Forbidden, "the token can fork only into namespace %q, not to %q", namespace, name)
	}
	return nil
}

// NewTarget returns the target for the repository name, with the claims that its owner checks.
func (c *Claims) NewTarget(name string) shardapi.Target {
	return shardapi.Target{Name: name, TokenID: c.ID, TokenRepo: c.Repo}
}

// LimitExpiry returns the expiry of a token that c obtains at issuedAt, in Unix milliseconds.
// It is never later than the expiry of c, so forking and minting cannot extend access.
func (c *Claims) LimitExpiry(issuedAt int64, lifetime time.Duration) int64 {
	expiresAt := issuedAt + lifetime.Milliseconds()
	if c.Scope == AdminScope {
		return expiresAt
	}
	return min(expiresAt, c.ExpiresAt)
}

// DeriveInitialClaims returns the write token that c receives for creating repository.
// It depends only on immutable fields, so a replayed request returns the same token.
// Its token id is the repository id.
func (c *Claims) DeriveInitialClaims(repository *model.Repository) Claims {
	return Claims{
		Scope:     RepositoryScope,
		Access:    WriteAccess,
		ID:        model.TokenID(repository.State.ID),
		Subject:   repository.Name,
		Repo:      repository.State.ID,
		ExpiresAt: c.LimitExpiry(repository.CreatedAt, DefaultLifetime),
	}
}
