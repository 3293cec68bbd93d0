package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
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
	var commit api.Commit
	var err error
	if input.Land {
		commit, err = s.landCommit(c, &input)
	} else {
		commit, err = pushOnce(s, c, decodeIdempotencyRecord[api.Commit], func(record *model.Repository) (api.Commit, error) { return s.pushCommit(c, record, &input) })
	}
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusCreated, completeCommit(commit, &input))
}

// newPushRequest starts a push that only the repository of record may apply. The read of record has counted the request.
func (c *call) newPushRequest(record *model.Repository) *shardapi.PushRequest {
	request := &shardapi.PushRequest{Target: c.Target.AsAuxiliary(), Idempotency: c.getIdempotency()}
	request.Target.ID = record.State.ID
	return request
}

func (s *Server) pushCommit(c *call, record *model.Repository, input *api.CommitRequest) (api.Commit, error) {
	update, err := newBranchUpdate(&record.State, input)
	if err := cmp.Or(err, c.CheckUpdates([]model.RefUpdate{update})); err != nil {
		return api.Commit{}, err
	}
	request := c.newPushRequest(record)
	// The usual cause of a second root commit is a mistyped branch.
	request.Updates, request.RequiresNoRefs = []model.RefUpdate{update}, input.ExpectedParent == "" && !input.Orphan
	commit, result, err := s.buildAndPush(c, record, request, input)
	switch {
	case err != nil:
		return commit, err
	case cmp.Or(result.Rejections...) != protocol.StaleReason:
		return commit, convertPushResult(update, result)
	case update.Old.IsZero():
		return commit, s.newLostRaceError(c, request.Target, update.Name, "already exists: set expected_parent to its commit id, without create_branch or orphan")
	}
	return commit, s.newLostRaceError(c, request.Target, update.Name, fmt.Sprintf("is not at expected_parent %s; set land to apply the changes to its tip, or create_branch for a new branch", update.Old))
}

// landCommit returns the commit as it has landed.
func (s *Server) landCommit(c *call, input *api.CommitRequest) (api.Commit, error) {
	if input.CreateBranch || input.Orphan {
		return api.Commit{}, status.Errorf(status.Invalid, "land needs an existing branch, so it excludes create_branch and orphan")
	}
	landing, err := pushOnce(s, c, decodeLandingRecord, func(record *model.Repository) (model.Landing, error) { return s.pushLandingCommit(c, record, *input) })
	if err != nil {
		return api.Commit{}, err
	}
	if landing.New == landing.Old {
		return api.Commit{}, &refError{error: status.Errorf(status.Conflict, "an identical commit has already landed"), currentTip: landing.Old.String()}
	}
	if landing.Commit != nil {
		return convertLandedCommit(landing)
	}
	// Before cluster version 4, a second record keeps the description for a request that is repeated after the commit was removed.
	commit, err := recordOnce(s, c, c.Subject, deriveIdempotency(c.getIdempotency(), "commit"), func() (api.Commit, error) {
		commit, err := readContent[api.Commit](s, c, c.Target, "/commit?ref="+landing.New.String(), nil)
		return stripCommit(commit), err
	})
	if err != nil && commit.ID == "" {
		return commit, status.Errorf(status.OutcomeUnknown, "the commit has landed as %s, but cannot be read: %v", landing.New, err)
	}
	return commit, nil
}

func (s *Server) pushLandingCommit(c *call, record *model.Repository, input api.CommitRequest) (model.Landing, error) {
	update, err := newBranchUpdate(&record.State, &input)
	if err := cmp.Or(err, c.CheckLanding(update.Name)); err != nil {
		return model.Landing{}, err
	}
	request := c.newPushRequest(record)
	request.Updates = []model.RefUpdate{{Name: protocol.LandingPrefix + update.Name}}
	request.Landing = &model.LandingOptions{RequiresBranch: true, OverwritesPaths: input.ExpectedParent == ""}
	for _, change := range input.Changes {
		path := cmp.Or(change.Path, string(change.PathBase64))
		request.Landing.CopiedPaths = append(request.Landing.CopiedPaths, path)
		if change.Mode == "" && !change.Delete {
			request.Landing.KeptModePaths = append(request.Landing.KeptModePaths, path)
		}
	}
	slices.Sort(request.Landing.KeptModePaths)
	slices.Sort(request.Landing.CopiedPaths)
	input.ExpectedParent = cmp.Or(input.ExpectedParent, update.Name)
	_, result, err := s.buildAndPush(c, record, request, &input)
	if err != nil {
		return model.Landing{}, err
	}
	return convertLandingResult(strings.TrimPrefix(update.Name, protocol.BranchPrefix), result)
}

// buildAndPush completes the only update of request with the commit that input describes.
func (s *Server) buildAndPush(c *call, record *model.Repository, request *shardapi.PushRequest, input *api.CommitRequest) (api.Commit, *model.PushResult, error) {
	commit, pack, err := s.buildCommit(c, request.Target, input)
	if err == nil {
		if request.Updates[0].New, err = record.State.Format.ParseID([]byte(commit.ID)); err != nil {
			err = status.Errorf(status.Unavailable, "a first push has changed the object format meanwhile: %v", err)
		}
	}
	commit = stripCommit(commit)
	if err == nil && request.Idempotency != nil && request.Landing == nil {
		request.IdempotencyRecord, err = encodeIdempotencyRecord(commit)
	}
	if err != nil {
		return commit, nil, err
	}
	result, err := c.PushStream(c.ctx, request, int64(len(pack)), false, func(output io.Writer) error {
		_, err := output.Write(pack)
		return err
	})
	return commit, result, err
}

// newBranchUpdate returns the compare-and-swap that input asks for, without its new id.
func newBranchUpdate(state *model.RepoState, input *api.CommitRequest) (model.RefUpdate, error) {
	branch, branchErr := parseBranch("branch", cmp.Or(input.Branch, protocol.BranchPrefix+state.DefaultBranch))
	parent, parentErr := parseOptionalID(state, "expected_parent", input.ExpectedParent)
	if input.CreateBranch {
		parent = object.ID{}
	}
	return model.RefUpdate{Name: protocol.BranchPrefix + branch, Old: parent}, cmp.Or(branchErr, parentErr)
}

// parseOptionalID returns the zero id if the text of field is empty.
func parseOptionalID(state *model.RepoState, field, text string) (object.ID, error) {
	if text == "" {
		return object.ID{}, nil
	}
	id, err := state.Format.ParseID([]byte(text))
	if err != nil {
		return id, status.Errorf(status.Invalid, "%s: %v", field, err)
	}
	return id, nil
}

// buildCommit returns the commit that input describes and a pack of its new objects.
func (s *Server) buildCommit(c *call, target shardapi.Target, input *api.CommitRequest) (commit api.Commit, pack []byte, err error) {
	output, err := s.exchangeContent(c, target, "/build-commit", input)
	if err != nil {
		return commit, nil, err
	}
	description, pack, _ := bytes.Cut(output, []byte("\n"))
	if err := json.Unmarshal(description, &commit); err != nil {
		return commit, nil, fmt.Errorf("decode built commit: %w", err)
	}
	return commit, pack, nil
}

func convertPushResult(update model.RefUpdate, result *model.PushResult) error {
	switch reason, nameErr := cmp.Or(result.Rejections...), protocol.ValidateNewRefName(update.Name); {
	case nameErr != nil && reason == nameErr.Error():
		return markInvalid(nameErr)
	case result.UnpackError != "":
		return status.Errorf(status.Invalid, "the commit was rejected: %s", result.UnpackError)
	case reason == "":
		return nil
	case reason == protocol.PossibleCopyReason:
		return errConcurrentCopy
	case reason == protocol.HasRefsReason:
		return status.Errorf(status.Invalid, "branch %q does not exist: set expected_parent and create_branch to start it from a commit, or orphan to start an unrelated history",
			strings.TrimPrefix(update.Name, protocol.BranchPrefix))
	default:
		return status.Errorf(status.Conflict, "%s was not updated: %s", update.Name, reason)
	}
}
