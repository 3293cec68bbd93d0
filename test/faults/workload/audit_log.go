package workload

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/faults/history"
)

// checkAuditLog compares the audit logs with the history and with the repositories that exist.
func (s *session) checkAuditLog() error {
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	// The listing comes first, because a repository can still expire.
	var listed []api.Repository
	for repository, err := range admin.ListRepositories(s.ctx, s.namespace) {
		if err != nil {
			return err
		}
		listed = append(listed, repository)
	}
	var records []api.AuditRecord
	for record, err := range admin.ListAuditRecords(s.ctx, s.namespace, "") {
		if err != nil {
			return fmt.Errorf("read the audit log of namespace %s: %w", s.namespace, err)
		}
		records = append(records, record)
	}
	for record, err := range admin.ListClusterAuditRecords(s.ctx, "") {
		if err != nil {
			return fmt.Errorf("read the audit log of the cluster: %w", err)
		}
		records = append(records, record)
	}
	return compareAuditRecords(records, s.ListOperations(), listed)
}

// auditSummary is the result of replaying audit records.
type auditSummary struct {
	// isLive has a key for each repository id with a record.
	isLive map[string]bool
	// counts has the number of records by kind and by repository or token id.
	counts map[[2]string]int
}

// replayAuditRecords fails unless the records of each repository are one creation, and then deletions and restores
// in turn. So a record is neither repeated, nor missing before a later one.
func replayAuditRecords(records []api.AuditRecord) (summary auditSummary, err error) {
	summary = auditSummary{isLive: map[string]bool{}, counts: map[[2]string]int{}}
	for _, record := range records {
		isLive, isKnown := summary.isLive[record.RepoID]
		var kind history.Kind
		id, isValid := record.RepoID, true
		switch token, isRevocation := strings.CutPrefix(record.Path, "/v1/tokens/"); {
		case record.Outcome != model.AuditApplied.String():
			continue
		case isRevocation:
			kind, id = history.Revoke, token
		case record.Path == "/v1/repos" || strings.HasSuffix(record.Path, "/forks"):
			kind, isValid, summary.isLive[id] = history.Create, !isKnown, true
		case strings.HasSuffix(record.Path, "/restore"):
			kind, isValid, summary.isLive[id] = history.Restore, isKnown && !isLive, true
		case id != "" && (record.Method == http.MethodDelete || record.Method == model.ExpiryMethod):
			kind, isValid, summary.isLive[id] = history.Delete, isLive || isKnown && strings.Contains(record.Path, "purge"), false
		}
		if !isValid {
			return summary, fmt.Errorf("the audit record %+v does not follow from the earlier ones of its repository", record)
		}
		summary.counts[[2]string{string(kind), id}]++
	}
	return summary, nil
}

// compareAuditRecords requires one record for each acknowledged change and for each listed repository, and none for
// the creation of a repository that is gone without a deletion. A forced recovery drops records with their changes.
func compareAuditRecords(records []api.AuditRecord, operations []*history.Operation, listed []api.Repository) error {
	summary, err := replayAuditRecords(records)
	isExcluded, rollbackEnd := findReposBeforeRollback(operations)
	for _, operation := range operations {
		kind, id := operation.Kind, operation.Repo
		switch {
		case operation.Outcome != history.OK || operation.Start < rollbackEnd || isExcluded[id]:
			continue
		case kind == history.Fork:
			kind = history.Create
		case kind == history.Revoke:
			id = operation.TokenID
		case kind != history.Create && kind != history.Delete && kind != history.Restore || id == "":
			continue
		}
		if count := summary.counts[[2]string{string(kind), id}]; count == 0 || kind == history.Revoke && count > 1 {
			err = errors.Join(err, fmt.Errorf("the audit log has %d records of %s", count, operation))
		}
	}
	for _, repository := range listed {
		if isLive, isKnown := summary.isLive[repository.ID]; !isKnown || !isLive && repository.ExpiresAt == nil {
			err = errors.Join(err, fmt.Errorf("repository %s exists, but not according to the audit log", repository.ID))
		}
		delete(summary.isLive, repository.ID)
	}
	for id, isLive := range summary.isLive {
		if isLive {
			err = errors.Join(err, fmt.Errorf("repository %s exists only according to the audit log", id))
		}
	}
	return err
}
