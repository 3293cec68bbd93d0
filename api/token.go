package api

import "time"

// The access levels of a token.
const (
	AccessRead  = "read"
	AccessWrite = "write"
)

// TokenRequest mints a token for exactly one of Repo and Namespace.
type TokenRequest struct {
	Repo       string `json:"repo,omitempty"`
	Namespace  string `json:"namespace,omitempty"`
	Access     string `json:"access"`
	TTLSeconds int64  `json:"ttl_seconds,omitempty"`
}

// Token is a minted token. ID identifies it for revocation and is not secret.
type Token struct {
	ID        string    `json:"id"`
	Token     string    `json:"token"`
	Repo      string    `json:"repo,omitempty"`
	Namespace string    `json:"namespace,omitempty"`
	Access    string    `json:"access"`
	ExpiresAt time.Time `json:"expires_at"`
}
