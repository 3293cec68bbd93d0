package api

import "time"

// AuditRecord describes one change of a repository, a token or the cluster.
type AuditRecord struct {
	// Cursor continues the audit log after this record.
	Cursor string    `json:"cursor"`
	Time   time.Time `json:"time"`
	// Method is that of the request, or EXPIRE.
	Method string `json:"method"`
	Path   string `json:"path"`
	// Body is the decoded request body as JSON text.
	Body string `json:"body,omitempty"`
	// Outcome is "applied", except for an operation with several steps: "started", "refused" or "unknown".
	Outcome   string `json:"outcome"`
	RequestID string `json:"request_id"`
	// Repo and RepoID name the repository that was changed, or for which a token was minted.
	Repo   string `json:"repo,omitempty"`
	RepoID string `json:"repo_id,omitempty"`
	// ClientAddress, TokenID and TokenLabel describe the caller. An expiry has none.
	ClientAddress string `json:"client_address,omitempty"`
	TokenID       string `json:"token_id,omitempty"`
	TokenLabel    string `json:"token_label,omitempty"`
	IssuedTokenID string `json:"issued_token_id,omitempty"`
}

// AuditPage is the response of GET NAMESPACE/audit and GET /v1/cluster/audit.
type AuditPage struct {
	Records []AuditRecord `json:"records"`
	// NextCursor is null on the last page. The Cursor of the last record then finds later ones.
	NextCursor NullString `json:"next_cursor"`
	// Incomplete is set if a record after the request's cursor has expired.
	Incomplete bool `json:"incomplete"`
}
