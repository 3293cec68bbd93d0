package auth

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// Token lifetimes. MaxLifetime also bounds how long a revocation is stored.
const (
	DefaultLifetime = 30 * 24 * time.Hour
	MaxLifetime     = model.MaxTokenLifetime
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

// The access levels. WriteAccess includes PushAccess, which includes ReadAccess.
const (
	ReadAccess Access = iota + 1
	WriteAccess
	PushAccess
)

func (a Access) includes(other Access) bool {
	return a == other || a == WriteAccess || other == ReadAccess
}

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
	// ClusterHash, unless it is 0, binds a namespace token to the cluster that stores its revocation. It is 0 in tokens from before cluster version 4.
	ClusterHash uint64 `json:",omitempty"`
	// ExpiresAt is in Unix milliseconds.
	ExpiresAt int64
	// Family is the FamilyID of the namespace token from which this token was derived, directly or
	// through forks. It is zero if there is none.
	Family model.TokenID `json:",omitzero"`
	Label  string        `json:",omitempty"`
	Grants []Grant       `json:",omitempty"`
	// PushRefs has the only refs that the token may change. Nil means all, and an empty list none.
	PushRefs protocol.RefPatterns `json:",omitzero"`
	// KeyID selects the signing key, so that a request that is repeated after a rotation gets the same token. It is not part of the token.
	KeyID uint32 `json:",omitempty"`
}

// Grant lets a token read one repository outside its scope.
type Grant struct {
	// NameHash keeps a token short. A collision grants nothing, because the owner compares Repo.
	NameHash uint64
	Repo     model.RepoID
}

// NewGrant returns the grant for the repository that has name and id.
func NewGrant(name string, id model.RepoID) Grant {
	return Grant{NameHash: xxhash.Sum64String(name), Repo: id}
}

// Permission is the narrowest scope and lowest access level that an operation requires.
type Permission struct {
	scope       Scope
	access      Access
	description string
	// grantScope is the narrowest scope for which a Grant suffices, or 0 if it never does.
	grantScope Scope
	// affectsAllRefs excludes a token with PushRefs.
	affectsAllRefs bool
}

// The permissions.
var (
	// Read covers fetching, content reads and the ref feed.
	Read = Permission{RepositoryScope, ReadAccess, "a token", RepositoryScope, false}
	// Push covers pushing, committing and every other change of refs.
	Push = Permission{RepositoryScope, PushAccess, "a push or write token", 0, false}
	// Fork covers the source of a fork.
	Fork = Permission{RepositoryScope, WriteAccess, "a write token", NamespaceScope, false}
	// Write covers deleting.
	Write = Permission{RepositoryScope, WriteAccess, "a write token", 0, true}
	// List covers the listing, usage and feed of a namespace.
	List = Permission{NamespaceScope, ReadAccess, "a namespace token or the admin token", 0, false}
	// Manage covers creating, restoring, changing settings and minting repository tokens.
	Manage = Permission{NamespaceScope, WriteAccess, "a namespace write token or the admin token", 0, false}
	// ManageAllRefs covers purging, deleting a namespace, and changing the expiry or HEAD of a repository.
	ManageAllRefs = Permission{NamespaceScope, WriteAccess, "a namespace write token or the admin token", 0, true}
	// Administer covers cluster operations and namespace tokens.
	Administer = Permission{AdminScope, WriteAccess, "the admin token", 0, false}
)

// CheckPermission fails with status.Forbidden unless the scope and access level suffice.
func (c *Claims) CheckPermission(permission Permission) error {
	if c.Scope < permission.scope || !c.Access.includes(permission.access) {
		return status.Errorf(status.Forbidden, "this operation requires %s", permission.description)
	}
	if permission.affectsAllRefs && c.PushRefs != nil {
		return status.Errorf(status.Forbidden, "this operation requires a token without push_refs")
	}
	return nil
}

// Authorize fails with status.Forbidden unless the token has permission on subject,
// which is a repository name or a namespace.
func (c *Claims) Authorize(permission Permission, subject string) error {
	if err := c.CheckPermission(permission); err != nil {
		return err
	}
	switch {
	case c.coversSubject(subject):
		return nil
	case c.findGrant(subject).IsZero():
		return status.Errorf(status.Forbidden, "the token is for %q, not for %q, and does not have that in its read_repos", c.Subject, subject)
	case permission.grantScope == 0 || c.Scope < permission.grantScope:
		return status.Errorf(status.Forbidden, "the token is for %q, and may only read %q", c.Subject, subject)
	}
	return nil
}

func (c *Claims) coversSubject(subject string) bool {
	return c.Scope == AdminScope || c.Subject == subject || c.Scope == NamespaceScope && c.Subject == model.GetNamespace(subject)
}

// findGrant returns the id of the granted repository with the given name, or zero.
func (c *Claims) findGrant(name string) model.RepoID {
	nameHash := xxhash.Sum64String(name)
	for _, grant := range c.Grants {
		if grant.NameHash == nameHash {
			return grant.Repo
		}
	}
	return model.RepoID{}
}

// AuthorizeForkName fails with status.Forbidden unless the token may create a fork named name.
func (c *Claims) AuthorizeForkName(name string) error {
	if namespace := model.GetNamespace(c.Subject); c.Scope != AdminScope && namespace != model.GetNamespace(name) {
		return status.Errorf(status.Forbidden, "the token can fork only into namespace %q, not to %q", namespace, name)
	}
	return nil
}

// NewTarget returns the target for the repository name, with the claims that its owner checks.
func (c *Claims) NewTarget(name string) shardapi.Target {
	target := shardapi.Target{Name: name, TokenID: c.ID, TokenFamily: c.Family, TokenRepo: c.Repo, TokenLabel: c.Label, TokenExpiresAt: c.ExpiresAt}
	if c.coversSubject(name) {
		return target
	}
	if granted := c.findGrant(name); !granted.IsZero() {
		target.TokenRepo = granted
		if c.Scope == RepositoryScope {
			target.TokenRepository = new(c.NewTarget(c.Subject))
		}
	}
	return target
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

// DeriveFamily returns the Family of the tokens that c obtains.
func (c *Claims) DeriveFamily() model.TokenID {
	if c.Scope == NamespaceScope {
		return c.ID.FamilyID()
	}
	return c.Family
}

// DeriveInitialClaims returns the write token that c receives for creating repository.
// It depends only on immutable fields, so a replayed request returns the same token.
// Its token id is the repository id.
func (c *Claims) DeriveInitialClaims(repository *model.Repository) Claims {
	claims := Claims{
		Scope:     RepositoryScope,
		Access:    WriteAccess,
		ID:        model.TokenID(repository.State.ID),
		Subject:   repository.Name,
		Repo:      repository.State.ID,
		ExpiresAt: c.LimitExpiry(repository.CreatedAt, DefaultLifetime),
		KeyID:     repository.TokenKeyID,
	}
	// CreatedBy is set from cluster version 3, when every node reads a token with a family.
	if !repository.CreatedBy.IsZero() {
		claims.Family = c.DeriveFamily()
	}
	return claims
}
