package client

import (
	"context"
	"errors"
	"iter"
	"strconv"

	"gitfleet/api"
)

// ErrAuditRecordsExpired ends an iteration in which a record expired before it was read.
// An iteration without a cursor returns those that remain.
var ErrAuditRecordsExpired = errors.New("audit records after the cursor have expired")

// ListAuditRecords yields the audit records of namespace that follow cursor, or all if cursor is empty.
// To follow the log, call it again with the Cursor of the last record.
func (c *Client) ListAuditRecords(ctx context.Context, namespace, cursor string) iter.Seq2[api.AuditRecord, error] {
	return c.iterateAuditLog(ctx, buildNamespacePath(namespace)+"/audit", cursor)
}

// ListClusterAuditRecords is ListAuditRecords for the changes that belong to no namespace.
func (c *Client) ListClusterAuditRecords(ctx context.Context, cursor string) iter.Seq2[api.AuditRecord, error] {
	return c.iterateAuditLog(ctx, "/v1/cluster/audit", cursor)
}

func (c *Client) iterateAuditLog(ctx context.Context, path, cursor string) iter.Seq2[api.AuditRecord, error] {
	return func(yield func(api.AuditRecord, error) bool) {
		isIncomplete := false
		splitPage := func(page *api.AuditPage) ([]api.AuditRecord, api.NullString) {
			if isIncomplete = page.Incomplete; isIncomplete {
				return nil, ""
			}
			return page.Records, page.NextCursor
		}
		for record, err := range iteratePages(ctx, c, path, buildQuery("cursor", cursor, "limit", strconv.Itoa(api.MaxPageSize)), splitPage) {
			if !yield(record, err) {
				return
			}
		}
		if isIncomplete {
			yield(api.AuditRecord{}, ErrAuditRecordsExpired)
		}
	}
}
