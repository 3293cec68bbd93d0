package api

import (
	"strings"
	"time"
)

// The values of the setting landing, which says how a push to refs/land/BRANCH is combined with a branch that has moved.
const (
	// LandingMerge adds a merge commit. It is the default.
	LandingMerge = "merge"
	// LandingRebase replays the commits on the tip.
	LandingRebase = "rebase"
)

// Repository describes a repository.
type Repository struct {
	ID            string `json:"id"`
	Name          string `json:"name"`
	DefaultBranch string `json:"default_branch"`
	// Parent and ParentID identify the source of a fork, also after the source was deleted.
	Parent   NullString `json:"parent"`
	ParentID NullString `json:"parent_id"`
	// Remote is the Git URL, without credentials.
	Remote        string     `json:"remote"`
	CreatedAt     time.Time  `json:"created_at"`
	ExpiresAt     *time.Time `json:"expires_at"`
	LastPushAt    *time.Time `json:"last_push_at"`
	ObjectFormat  string     `json:"object_format"`
	ReadOnly      bool       `json:"read_only"`
	DenyForcePush bool       `json:"deny_force_push"`
	Landing       string     `json:"landing"`
	// RequireLFSObjects rejects a write that adds a pointer to an LFS object that the repository lacks.
	RequireLFSObjects bool              `json:"require_lfs_objects"`
	Labels            map[string]string `json:"labels,omitempty"`
	// SizeBytes is the size of one copy of the repository's own packs and LFS objects. InheritedBytes is the
	// size of those that it shares with its ancestors.
	SizeBytes      int64 `json:"size_bytes"`
	InheritedBytes int64 `json:"inherited_bytes"`
	// MaxBytes limits SizeBytes. It is the cluster's default unless a request has set it.
	MaxBytes int64 `json:"max_bytes"`
	// Token is a token for this repository. Only create and fork return it.
	Token          string     `json:"token,omitempty"`
	TokenExpiresAt *time.Time `json:"token_expires_at,omitempty"`
}

// GetAuthenticatedRemote returns Remote with Token as the password.
func (r *Repository) GetAuthenticatedRemote() string {
	return strings.Replace(r.Remote, "://", "://git:"+r.Token+"@", 1)
}

// RepositoryList is one page of repositories in name order.
type RepositoryList struct {
	Repos      []Repository `json:"repos"`
	NextCursor NullString   `json:"next_cursor"`
	// Incomplete is set if the page may lack the repositories of UnavailableShards. That happens
	// only with the parameter allow_incomplete.
	Incomplete        bool     `json:"incomplete,omitempty"`
	UnavailableShards []uint32 `json:"unavailable_shards,omitempty"`
}

// CreateRequest creates an empty repository.
type CreateRequest struct {
	Name          string `json:"name"`
	DefaultBranch string `json:"default_branch,omitempty"`
	TTLSeconds    int64  `json:"ttl_seconds,omitempty"`
	ObjectFormat  string `json:"object_format,omitempty"`
	DenyForcePush bool   `json:"deny_force_push,omitempty"`
	Labels        Labels `json:"labels,omitempty"`
	MaxBytes      int64  `json:"max_bytes,omitempty"`
	// RequireLFSObjects, if it is nil, turns on with the first LFS upload.
	RequireLFSObjects *bool `json:"require_lfs_objects,omitempty"`
	// Landing is LandingMerge, the default, or LandingRebase.
	Landing string `json:"landing,omitempty"`
	// Access and the following fields describe the returned token, like the fields of TokenRequest.
	// Access defaults to AccessWrite.
	Access     string   `json:"access,omitempty"`
	ReadRepos  []string `json:"read_repos,omitempty"`
	PushRepos  []string `json:"push_repos,omitempty"`
	PushRefs   []string `json:"push_refs,omitzero"`
	MaxForks   *int64   `json:"max_forks,omitempty"`
	TokenLabel string   `json:"token_label,omitempty"`
}

// MaxForkRefCount limits ForkRequest.Refs.
const MaxForkRefCount = 10_000

// ForkRequest creates a fork. With Ref or Commit, the fork has one ref and only the
// objects that are reachable from it. KeepTags then adds the parent's tags of commits in that history.
// An empty Ref or Commit is omitted, so a caller that restricts a fork must check that its value is set.
type ForkRequest struct {
	Name          string `json:"name"`
	TTLSeconds    int64  `json:"ttl_seconds,omitempty"`
	Ref           string `json:"ref,omitempty"`
	Commit        string `json:"commit,omitempty"`
	KeepTags      bool   `json:"keep_tags,omitempty"`
	ReadOnly      bool   `json:"read_only,omitempty"`
	DenyForcePush bool   `json:"deny_force_push,omitempty"`
	Labels        Labels `json:"labels,omitempty"`
	MaxBytes      int64  `json:"max_bytes,omitempty"`
	// RequireLFSObjects defaults to that of the parent.
	RequireLFSObjects *bool `json:"require_lfs_objects,omitempty"`
	// Refs replaces Ref and Commit. It maps the full name of each ref of the fork, including the default branch, to a commit id.
	Refs map[string]string `json:"refs,omitzero"`
	// ForkPoint is the id of a commit in the history that Refs, Ref or Commit keeps. It becomes the default base of a diff.
	ForkPoint string `json:"fork_point,omitempty"`
	// Landing defaults to that of the parent.
	Landing string `json:"landing,omitempty"`
	// Access and the following fields are those of CreateRequest, but MaxForks defaults to DefaultMaxForks.
	Access     string   `json:"access,omitempty"`
	ReadRepos  []string `json:"read_repos,omitempty"`
	PushRepos  []string `json:"push_repos,omitempty"`
	PushRefs   []string `json:"push_refs,omitzero"`
	MaxForks   *int64   `json:"max_forks,omitempty"`
	TokenLabel string   `json:"token_label,omitempty"`
}

// UpdateRequest changes the settings that are not nil.
type UpdateRequest struct {
	// TTLSeconds counts from now; 0 removes the expiry.
	TTLSeconds    *int64  `json:"ttl_seconds,omitempty"`
	DefaultBranch *string `json:"default_branch,omitempty"`
	ReadOnly      *bool   `json:"read_only,omitempty"`
	DenyForcePush *bool   `json:"deny_force_push,omitempty"`
	Landing       *string `json:"landing,omitempty"`
	// RequireLFSObjects is that of Repository.
	RequireLFSObjects *bool `json:"require_lfs_objects,omitempty"`
	// MaxBytes 0 selects the cluster's default.
	MaxBytes *int64 `json:"max_bytes,omitempty"`
	// Labels replaces all labels. An empty map removes them.
	Labels Labels `json:"labels,omitzero"`
}

// RestoreRequest restores a deleted or expired repository.
type RestoreRequest struct {
	// TTLSeconds counts from now. With 0 the repository does not expire.
	TTLSeconds int64 `json:"ttl_seconds,omitempty"`
}

// Placement names the shard of a repository and the nodes that store it.
type Placement struct {
	Shard    uint32   `json:"shard"`
	Owner    string   `json:"owner"`
	Replicas []string `json:"replicas"`
}

// NamespaceUsage describes one copy of what a namespace stores.
type NamespaceUsage struct {
	Namespace string `json:"namespace"`
	// DiskBytes is the sum over the three groups.
	DiskBytes int64 `json:"disk_bytes"`
	Live      Usage `json:"live"`
	// Restorable covers the deleted repositories whose restore window has not ended.
	Restorable Usage `json:"restorable"`
	// DeletedAncestors covers what other deleted repositories keep for their forks, in any namespace.
	DeletedAncestors Usage `json:"deleted_ancestors"`
}

// Usage is a number of repositories and the size of their packs, indexes and databases.
type Usage struct {
	RepoCount int64 `json:"repo_count"`
	DiskBytes int64 `json:"disk_bytes"`
}

// NamespaceDeletion is the result of one request to delete a namespace's repositories.
type NamespaceDeletion struct {
	DeletedCount int `json:"deleted_count"`
	// SkippedCount is the number of protected repositories that the request passed over. It is
	// that of the whole namespace if HasMore is false.
	SkippedCount int `json:"skipped_count"`
	// HasMore is set if the request must be repeated to delete the remaining repositories.
	HasMore bool `json:"has_more"`
}
