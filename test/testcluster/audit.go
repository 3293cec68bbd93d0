package testcluster

import (
	"net/http"

	"gitfleet/api"
	"gitfleet/internal/model"
)

// ListAuditRecords returns all audit records of namespace, which may be model.ClusterAuditLog.
func (c *Client) ListAuditRecords(namespace string) (records []api.AuditRecord) {
	path := "/v1/namespaces/" + namespace + "/audit"
	if namespace == model.ClusterAuditLog {
		path = "/v1/cluster/audit"
	}
	for cursor := api.NullString(""); ; {
		var page api.AuditPage
		c.Call(http.MethodGet, path+"?cursor="+string(cursor), nil, &page)
		if records, cursor = append(records, page.Records...), page.NextCursor; cursor == "" {
			return records
		}
	}
}
