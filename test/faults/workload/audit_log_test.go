package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/faults/history"
)

func TestCompareAuditRecords_findsEachMissingAndEachRepeatedRecord(t *testing.T) {
	t.Parallel()
	newRecord := func(method, path, id string) api.AuditRecord {
		return api.AuditRecord{Method: method, Path: path, RepoID: id, Outcome: "applied"}
	}
	records := []api.AuditRecord{
		newRecord("POST", "/v1/repos", "1"), newRecord("POST", "/v1/repos/a/b/forks", "2"), newRecord("DELETE", "/v1/repos/a/b", "1"),
		newRecord("POST", "/v1/repos/a/b/restore", "1"), newRecord("EXPIRE", "/v1/repos/a/c", "2"), newRecord("DELETE", "/v1/tokens/3", ""),
	}
	operations := []*history.Operation{{Kind: history.Revoke, Outcome: history.OK, TokenID: "3"}}
	listed := []api.Repository{{ID: "1"}}
	require.NoError(t, compareAuditRecords(records, operations, listed))
	for index, record := range records {
		require.Error(t, compareAuditRecords(slices.Delete(slices.Clone(records), index, index+1), operations, listed), record)
		require.Error(t, compareAuditRecords(slices.Insert(slices.Clone(records), index, record), operations, listed), record)
	}
}
