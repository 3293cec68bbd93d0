package api

import "time"

// The kinds of a key in the secret file.
const (
	// KeyKindSecret signs tokens and the certificates between nodes.
	KeyKindSecret = "secret"
	// KeyKindAdminToken is what the admin token is derived from.
	KeyKindAdminToken = "admin_token"
)

// The states of a key, in order.
const (
	// KeyPending is accepted by the nodes that have it, and becomes active once all do.
	KeyPending = "pending"
	// KeyActive is the key of new tokens.
	KeyActive = "active"
	// KeyExpiring has been replaced, and is accepted until ExpiresAt.
	KeyExpiring = "expiring"
	// KeyExpired is refused, and can be removed from the secret file.
	KeyExpired = "expired"
)

// Key describes a key that is in the secret file of at least one node.
type Key struct {
	Kind string `json:"kind"`
	// ID is not secret.
	ID        string     `json:"id"`
	State     string     `json:"state"`
	ExpiresAt *time.Time `json:"expires_at"`
	// MissingNodes lists the nodes that lack a pending or active key, and those whose answer a pending key awaits.
	MissingNodes []string `json:"missing_nodes"`
}
