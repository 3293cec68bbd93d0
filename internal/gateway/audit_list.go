package gateway

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const auditCursorFormat = api.CursorPrefix + "%d-%d"

// listAuditRecords serves the audit log of the namespace in the path or, without one, that of the cluster.
func (s *Server) listAuditRecords(c *call) error {
	limit, limitError := api.ParseLimit(c.query.Get("limit"))
	after, cursorError := parseAuditCursor(c.query.Get("cursor"))
	if err := cmp.Or(markInvalid(limitError), cursorError); err != nil {
		return err
	}
	if err := s.admitBroadcastRead(c, limit+2*s.config.Directory.GetShardCount()); err != nil { // A page visits each shard twice.
		return err
	}
	listed, err := s.backend.ReadAuditLog(c.ctx, shardapi.ReadAuditCall{Namespace: c.Subject, Token: c.Claims.ID, After: after, Limit: limit})
	if err != nil {
		return err
	}
	page := api.AuditPage{Records: make([]api.AuditRecord, len(listed.Entries)), Incomplete: listed.HasExpired}
	for index, entry := range listed.Entries {
		page.Records[index], after = describeAuditEntry(entry), entry.Position
	}
	if listed.HasMore {
		page.NextCursor = api.NullString(formatAuditCursor(after))
	}
	return c.sendJSON(http.StatusOK, page)
}

func formatAuditCursor(position model.AuditPosition) string {
	return fmt.Sprintf(auditCursorFormat, position.Sequence, position.Shard)
}

func parseAuditCursor(cursor string) (position model.AuditPosition, err error) {
	if cursor == "" {
		return position, nil
	}
	_, err = fmt.Sscanf(cursor, auditCursorFormat, &position.Sequence, &position.Shard)
	if err != nil || formatAuditCursor(position) != cursor || position.Sequence > math.MaxInt64 {
		return position, status.Errorf(status.Invalid, "cursor %.80q is not a cursor of an audit log", cursor)
	}
	return position, nil
}

func describeAuditEntry(entry shardapi.AuditEntry) api.AuditRecord {
	stored := entry.Record
	record := api.AuditRecord{
		Cursor: formatAuditCursor(entry.Position), Time: time.UnixMilli(stored.Time).UTC(), Outcome: stored.Outcome.String(),
		Method: stored.Method, Path: stored.Path, Body: stored.Body, RequestID: stored.RequestID,
		Repo: stored.RepoName, ClientAddress: stored.ClientAddress, TokenLabel: stored.TokenLabel,
	}
	if stored.Method != model.ExpiryMethod {
		record.TokenID = formatTokenID(stored.TokenID)
	}
	if !stored.RepoID.IsZero() {
		record.RepoID = stored.RepoID.String()
	}
	if !stored.IssuedTokenID.IsZero() {
		record.IssuedTokenID = stored.IssuedTokenID.String()
	}
	return record
}
