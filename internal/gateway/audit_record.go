package gateway

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
)

const (
	// maxAuditTextBytes bounds the path and the body in a stored audit record.
	maxAuditTextBytes = 8 << 10
	// auditWaitTimeout is how long a request waits for a record that has a log entry of its own.
	auditWaitTimeout = 2 * time.Second
)

// describeChange returns the call's path, body and caller. Its texts contain no token.
func (c *call) describeChange() *model.AuditRecord {
	record := &model.AuditRecord{
		Method: c.method, Path: auth.RedactTokens(formatAuditPath(c.request.URL)), RequestID: c.id,
		ClientAddress: findClientAddress(c.request, c.config.TrustedProxies).String(),
		TokenID:       c.Claims.ID, TokenLabel: auth.RedactTokens(c.Claims.Label), ChargedRepo: c.Claims.Repo,
	}
	if c.input != nil {
		body, _ := json.Marshal(c.input) // input was decoded from JSON.
		record.Body = auth.RedactTokens(string(body))
	}
	return record
}

// formatAuditPath omits the empty elements of the query, which could push its parameters beyond maxAuditTextBytes.
func formatAuditPath(requestURL *url.URL) string {
	compact := *requestURL
	compact.RawQuery = strings.Join(strings.FieldsFunc(compact.RawQuery, func(r rune) bool { return r == '&' }), "&")
	return compact.RequestURI()
}

// newAuditRecord returns the record that the log entry of the call's change stores.
// The catalog replaces namespace if the change is that of a repository.
func (c *call) newAuditRecord(namespace string) *model.AuditRecord {
	record := c.describeChange()
	record.Namespace, record.Path, record.Body = namespace, truncateText(record.Path, maxAuditTextBytes), truncateText(record.Body, maxAuditTextBytes)
	return record
}

func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes], "") + "..."
}

// addAuditRecord returns target for the call that changes it.
func (c *call) addAuditRecord(target shardapi.Target) shardapi.Target {
	target.Audit = c.newAuditRecord(model.GetNamespace(target.Name))
	return target
}

// auditOperation runs an operation that takes several log entries or none. It stores a record before it, which
// outlasts a crash of this node, and one with the outcome after it. Neither may prevent the operation,
// which can be the one that makes the shards available.
func (s *Server) auditOperation(c *call, operation func() error) error {
	s.appendAuditRecord(c, model.AuditStarted)
	err := operation()
	s.appendAuditRecord(c, classifyOutcome(err))
	return err
}

// appendAuditRecord stores a record of the call in any shard.
func (s *Server) appendAuditRecord(c *call, outcome model.AuditOutcome) {
	record := c.newAuditRecord(model.ClusterAuditLog)
	record.Outcome = outcome
	s.storeAuditRecord(c, outcome, func(ctx context.Context) error { return s.backend.AppendAuditRecord(ctx, record) })
}

// storeAuditRecord runs store, which continues in the background after auditWaitTimeout.
func (s *Server) storeAuditRecord(c *call, outcome model.AuditOutcome, store func(context.Context) error) {
	requestID, finished := c.id, wait.NewSignal()
	go func() {
		defer finished.Notify()
		if err := store(s.running); err != nil {
			slog.Warn("an audit record may not be stored", "request_id", requestID, "outcome", outcome.String(), "error", err)
		}
	}()
	finished.WaitWithTimeout(context.Background(), auditWaitTimeout)
}
