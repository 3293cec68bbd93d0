package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// createCommit has the actor build a pack, which changes nothing, and pushes that pack like a
// Git client. Validation, policy and compare-and-swap are therefore those of a push.
func (s *Server) createCommit(c *call) error {
	var input api.CommitRequest
	if err := c.decodeBody(&input, MaxCommitBodyBytes); err != nil {
		return err
	}
	record, err := s.backend.Get(c.ctx, c.getTarget())
	var commit api.Commit
	if err == nil {
		commit, err = s.commitOnce(c, record, &input)
	} else {
		commit, err = findResultAfterDeletion[api.Commit](s, c, c.subject, err)
	}
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusCreated, commit)
}

// commitOnce returns the commit that is recorded under the call's key, or pushes a new one.
func (s *Server) commitOnce(c *call, record *model.Repository, input *api.CommitRequest) (api.Commit, error) {
	first, found, err := findIdempotencyRecord[api.Commit](s, c, c.subject)
	if found || err != nil {
		return first, err
	}
	commit, pushErr := s.pushCommit(c, record, input)
	// A concurrent request with the same key may have been applied instead of this one.
	first, found, err = findIdempotencyRecord[api.Commit](s, c, c.subject)
	switch {
	case found:
		return first, nil
	case err != nil:
		return commit, status.Errorf(status.OutcomeUnknown, "read the result of the commit: %v", err)
	}
	return commit, pushErr
}

func (s *Server) pushCommit(c *call, record *model.Repository, input *api.CommitRequest) (commit api.Commit, err error) {
	update, err := newBranchUpdate(&record.State, input)
	if err != nil {
		return commit, err
	}
	request := &shardapi.PushRequest{Target: c.getTarget(), Idempotency: c.getIdempotency()}
	request.Target.ID = record.State.ID
	// The usual cause of a second root commit is a mistyped branch.
	request.RequiresNoRefs = input.ExpectedParent == "" && !input.Orphan
	if commit, request.Pack, err = s.buildCommit(c, request.Target, input); err != nil {
		return commit, err
	}
	if update.New, err = record.State.Format.ParseID([]byte(commit.ID)); err != nil {
		return commit, err
	}
	if request.IdempotencyRecord, err = encodeIdempotencyRecord(commit); err != nil {
		return commit, err
	}
	request.Updates = []model.RefUpdate{update}
	result, err := s.git.PushBuffer(c.ctx, request)
	if err != nil {
		return commit, err
	}
	return commit, convertPushResult(update, result)
}

// newBranchUpdate returns the compare-and-swap that input asks for, without its new id.
func newBranchUpdate(state *model.RepoState, input *api.CommitRequest) (model.RefUpdate, error) {
	branch, err := parseBranch("branch", cmp.Or(input.Branch, state.DefaultBranch))
	update := model.RefUpdate{Name: protocol.BranchPrefix + branch}
	if err != nil || input.ExpectedParent == "" {
		return update, err
	}
	if update.Old, err = state.Format.ParseID([]byte(input.ExpectedParent)); err != nil {
		return update, status.Errorf(status.Invalid, "expected_parent: %v", err)
	}
	if input.CreateBranch {
		update.Old = object.ID{}
	}
	return update, nil
}

// buildCommit returns the commit that input describes and a pack of its new objects.
func (s *Server) buildCommit(c *call, target shardapi.Target, input *api.CommitRequest) (commit api.Commit, pack []byte, err error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false) // Escaping would make a body up to six times as large.
	if err := encoder.Encode(input); err != nil {
		return commit, nil, markInvalid(err)
	}
	response, err := s.backend.RequestContent(c.ctx, target, "/build-commit", body.Bytes())
	if err != nil {
		return commit, nil, err
	}
	defer response.Body.Close()
	output, err := io.ReadAll(response.Body)
	if err != nil {
		return commit, nil, newInterruptedError(err)
	}
	description, pack, _ := bytes.Cut(output, []byte("\n"))
	if err := json.Unmarshal(description, &commit); err != nil {
		return commit, nil, fmt.Errorf("decode built commit: %w", err)
	}
	return commit, pack, nil
}

func convertPushResult(update model.RefUpdate, result *model.PushResult) error {
	switch reason := cmp.Or(result.Rejections...); {
	case result.UnpackError != "":
		return status.Errorf(status.Invalid, "the commit was rejected: %s", result.UnpackError)
	case reason == "":
		return nil
	case reason == protocol.PossibleCopyReason:
		return status.Errorf(status.OutcomeUnknown, "another request with this Idempotency-Key was in progress; repeat the request")
	case reason == protocol.HasRefsReason:
		return status.Errorf(status.Invalid, "branch %q does not exist: set expected_parent and create_branch to start it from a commit, or orphan to start an unrelated history",
			strings.TrimPrefix(update.Name, protocol.BranchPrefix))
	case reason != protocol.StaleReason:
		return status.Errorf(status.Conflict, "%s was not updated: %s", update.Name, reason)
	case update.Old.IsZero():
		return status.Errorf(status.Conflict, "%s already exists: set expected_parent to its commit id, without create_branch or orphan", update.Name)
	}
	return status.Errorf(status.Conflict, "%s is not at expected_parent %s; a new branch needs create_branch", update.Name, update.Old)
}
