package auth

import (
	"cmp"
	"slices"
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

// MonitorScope covers no repository, and is not ordered among the other scopes.
const MonitorScope Scope = 4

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
	// PushGrants also permit Push.
	PushGrants []Grant `json:",omitempty"`
	// ReadNamespaces lists further namespaces that a namespace token reads.
	ReadNamespaces []string `json:",omitempty"`
	// ForkLimit, unless it is zero, is the lowest max_forks that applies. OuterForkLimits has the higher ones
	// of the tokens from which this one was derived, highest first. Few tokens have any, so verifying allocates none.
	ForkLimit       model.ForkCountLimit   `json:",omitzero"`
	OuterForkLimits []model.ForkCountLimit `json:",omitempty"`
	// PushRefs has the only refs that the token may change. Nil means all, and an empty list none.
	PushRefs protocol.RefPatterns `json:",omitzero"`
	// KeyID selects the signing key, so that a request that is repeated after a rotation gets the same token. It is not part of the token.
	KeyID uint32 `json:",omitempty"`
}

// Grant lets a token use one repository outside its scope.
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
	traits     permissionTraits
}

type permissionTraits uint8

const (
	// affectsAllRefs excludes a token with PushRefs.
	affectsAllRefs permissionTraits = 1 << iota
	// allowsReadNamespaces, allowsPushGrants and allowsMonitor say which of those suffice.
	allowsReadNamespaces
	allowsPushGrants
	allowsMonitor
)

// The permissions.
var (
	// Authenticate covers what every token may do to itself.
	Authenticate = Permission{RepositoryScope, ReadAccess, "a token", 0, allowsMonitor}
	// Read covers fetching, content reads and the ref feed.
	Read = Permission{RepositoryScope, ReadAccess, "a repository token, a namespace token or the admin token", RepositoryScope, allowsReadNamespaces}
	// Push covers pushing, committing and every other change of refs.
	Push = Permission{RepositoryScope, PushAccess, "a push or write token", 0, allowsPushGrants}
	// Fork covers the source of a fork.
	Fork = Permission{RepositoryScope, WriteAccess, "a write token", NamespaceScope, allowsReadNamespaces}
	// Write covers deleting.
	Write = Permission{RepositoryScope, WriteAccess, "a write token", 0, affectsAllRefs}
	// List covers the listing, usage and feed of a namespace.
	List = Permission{NamespaceScope, ReadAccess, "a namespace token or the admin token", 0, allowsReadNamespaces}
	// Manage covers creating, restoring, changing settings and minting tokens within a namespace.
	Manage = Permission{NamespaceScope, WriteAccess, "a namespace write token or the admin token", 0, 0}
	// ManageAllRefs covers purging, deleting a namespace, and changing the expiry or HEAD of a repository.
	ManageAllRefs = Permission{NamespaceScope, WriteAccess, "a namespace write token or the admin token", 0, affectsAllRefs}
	// Monitor covers the status and traffic of the cluster.
	Monitor = Permission{AdminScope, ReadAccess, "a monitor token or the admin token", 0, allowsMonitor}
	// Administer covers cluster operations, namespace write tokens and monitor tokens.
	Administer = Permission{AdminScope, WriteAccess, "the admin token", 0, 0}
)

// CheckPermission fails with status.Forbidden unless the scope and access level suffice.
func (c *Claims) CheckPermission(permission Permission) error {
	if c.Scope < permission.scope || !c.Access.includes(permission.access) || c.Scope == MonitorScope && permission.traits&allowsMonitor == 0 {
		return status.Errorf(status.Forbidden, "this operation requires %s", permission.description)
	}
	if permission.traits&affectsAllRefs != 0 && c.PushRefs != nil {
		return status.Errorf(status.Forbidden, "this operation requires a token without push_refs")
	}
	return nil
}

// Authorize fails with status.Forbidden unless the token has permission on subject,
// which is a repository name or a namespace.
func (c *Claims) Authorize(permission Permission, subject string) error {
	if err := c.CheckPermission(permission); err != nil || c.coversSubject(subject) {
		return err
	}
	isRead, isPushed := c.readsNamespace(subject), !findGrant(c.PushGrants, subject).IsZero()
	isGranted := isPushed || !findGrant(c.Grants, subject).IsZero()
	switch {
	case isRead && permission.traits&allowsReadNamespaces != 0,
		isPushed && permission.traits&allowsPushGrants != 0,
		isGranted && permission.grantScope != 0 && c.Scope >= permission.grantScope:
		return nil
	case isPushed:
		return status.Errorf(status.Forbidden, "the token is for %q, and may only read and push to %q", c.Subject, subject)
	case isRead || isGranted:
		return status.Errorf(status.Forbidden, "the token is for %q, and may only read %q", c.Subject, subject)
	}
	return status.Errorf(status.Forbidden, "the token is for %q, not for %q, and does not have that in its read_repos, push_repos or read_namespaces", c.Subject, subject)
}

func (c *Claims) coversSubject(subject string) bool {
	return c.Scope == AdminScope || c.Subject == subject || c.Scope == NamespaceScope && c.Subject == model.GetNamespace(subject)
}

func (c *Claims) readsNamespace(subject string) bool {
	return slices.Contains(c.ReadNamespaces, model.GetNamespace(subject))
}

// findGrant returns the id of the granted repository with the given name, or zero.
func findGrant(grants []Grant, name string) model.RepoID {
	nameHash := xxhash.Sum64String(name)
	for _, grant := range grants {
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

// NewTargetFor is NewTarget for an operation that needs no more than permission. ReadNamespaces covers
// every repository of its namespaces, also one that has replaced the repository of a push grant.
func (c *Claims) NewTargetFor(permission Permission, name string) shardapi.Target {
	target := c.NewTarget(name)
	if permission.traits&allowsReadNamespaces != 0 && c.readsNamespace(name) {
		target.TokenRepo = c.Repo
	}
	return target
}

// NewTarget returns the target for the repository name, with the claims that its owner checks.
func (c *Claims) NewTarget(name string) shardapi.Target {
	target := shardapi.Target{Name: name, TokenID: c.ID, TokenFamily: c.Family, TokenRepo: c.Repo, TokenLabel: c.Label, TokenExpiresAt: c.ExpiresAt}
	target.HasPushRefs = c.PushRefs != nil
	if c.coversSubject(name) {
		return target
	}
	// A push grant is bound to one repository, also within ReadNamespaces.
	granted := findGrant(c.PushGrants, name)
	if !c.readsNamespace(name) {
		granted = cmp.Or(granted, findGrant(c.Grants, name))
	}
	if !granted.IsZero() {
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
