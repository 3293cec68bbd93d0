package api

import "time"

// The access levels of a token. AccessPush may fetch, push and commit. AccessWrite may also fork and delete.
const (
	AccessRead  = "read"
	AccessPush  = "push"
	AccessWrite = "write"
	// AccessMonitor reads the status and traffic of the cluster. Such a token has neither a repository nor a namespace.
	AccessMonitor = "monitor"
)

// AdminTokenID stands for the admin token, which has no id, in ref events and in the audit log.
const AdminTokenID = "admin"

// Limits on the content of a token.
const (
	MaxTokenLabelBytes = 100
	MaxReadRepoCount   = 32
	MaxPushRepoCount   = 32
	MaxPushRefCount    = 32
	// MaxPushRefsBytes limits the sum of the patterns.
	MaxPushRefsBytes      = 1024
	MaxReadNamespaceCount = 32
	// MaxReadNamespacesBytes limits the sum of the names.
	MaxReadNamespacesBytes = 1024
	MaxMaxForks            = 1_000_000_000
)

// DefaultMaxForks is the MaxForks of the write token that a fork returns, and of those of a repository with max_bytes.
const DefaultMaxForks = 16

// TokenRequest mints a token for exactly one of Repo and Namespace, or with AccessMonitor for neither.
type TokenRequest struct {
	Repo       string `json:"repo,omitempty"`
	Namespace  string `json:"namespace,omitempty"`
	Access     string `json:"access"`
	TTLSeconds int64  `json:"ttl_seconds,omitempty"`
	// ReadRepos names further repositories that the token may read. A namespace write token may also
	// fork them into its namespace.
	ReadRepos []string `json:"read_repos,omitempty"`
	// PushRepos names further repositories that the token may read and push to.
	PushRepos []string `json:"push_repos,omitempty"`
	// ReadNamespaces names further namespaces that a namespace token may read and, with AccessWrite, fork from.
	ReadNamespaces []string `json:"read_namespaces,omitempty"`
	// MaxForks limits the forks of a repository write token and of the tokens derived from it, in all. With nil, it is
	// DefaultMaxForks if the repository has max_bytes, and otherwise unlimited.
	MaxForks *int64 `json:"max_forks,omitempty"`
	// PushRefs has the only refs that the token may change. A final * matches any suffix. An empty list allows
	// none, and nil those that the caller may change.
	PushRefs []string `json:"push_refs,omitzero"`
	// Label names the token's holder in ref events and in the audit log.
	Label string `json:"label,omitempty"`
}

// Token is a minted token. ID identifies it for revocation and is not secret.
type Token struct {
	ID             string    `json:"id"`
	Token          string    `json:"token"`
	Repo           string    `json:"repo,omitempty"`
	Namespace      string    `json:"namespace,omitempty"`
	Access         string    `json:"access"`
	ExpiresAt      time.Time `json:"expires_at"`
	ReadRepos      []string  `json:"read_repos,omitempty"`
	PushRepos      []string  `json:"push_repos,omitempty"`
	ReadNamespaces []string  `json:"read_namespaces,omitempty"`
	MaxForks       *int64    `json:"max_forks,omitempty"`
	PushRefs       []string  `json:"push_refs,omitzero"`
	Label          string    `json:"label,omitempty"`
}
