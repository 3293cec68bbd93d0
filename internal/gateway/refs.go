package gateway

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func (s *Server) putRef(c *call) error {
	var input api.RefRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	if input.Target == "" {
		return status.Errorf(status.Invalid, "target is required")
	}
	ref, err := s.changeRef(c, input)
	if err != nil {
		return err
	}
	if input.ExpectedID == "" {
		return c.sendJSON(http.StatusCreated, ref)
	}
	return c.sendJSON(http.StatusOK, ref)
}

func (s *Server) deleteRef(c *call) error {
	input := api.RefRequest{ExpectedID: c.query.Get("expected_id")}
	if input.ExpectedID == "" {
		return status.Errorf(status.Invalid, "the query parameter expected_id is required")
	}
	_, err := s.changeRef(c, input)
	return c.sendEmpty(http.StatusNoContent, err)
}

// changeRef pushes one update without a pack. An empty input.Target deletes the ref.
func (s *Server) changeRef(c *call, input api.RefRequest) (api.Ref, error) {
	name := "refs/" + strings.TrimPrefix(c.request.PathValue("ref"), "refs/")
	if strings.Count(name, "/") < 2 || strings.HasPrefix(name, protocol.LandingPrefix) {
		return api.Ref{}, status.Errorf(status.Invalid, "ref %.200q cannot be changed: expected a name such as heads/BRANCH or tags/TAG", name)
	}
	if err := markInvalid(protocol.ValidateRefName(name)); err != nil {
		return api.Ref{}, err
	}
	c.input = []any{name, input}
	return pushOnce(s, c, decodeIdempotencyRecord[api.Ref], func(record *model.Repository) (api.Ref, error) { return s.pushRef(c, record, name, input) })
}

func (s *Server) pushRef(c *call, record *model.Repository, name string, input api.RefRequest) (ref api.Ref, err error) {
	request, update := c.newPushRequest(record), model.RefUpdate{Name: name}
	update.Old, err = parseOptionalID(&record.State, "expected_id", input.ExpectedID)
	if err == nil && input.Target != "" {
		ref, err = s.resolveField(c, request.Target, "target", input.Target)
	}
	if err != nil {
		return ref, err
	}
	if strings.HasPrefix(name, protocol.BranchPrefix) {
		ref = api.Ref{ID: cmp.Or(ref.Peeled, ref.ID)}
	}
	ref.Name, ref.NameBase64 = name, api.EncodeUnlessUTF8(name)
	update.New, err = parseOptionalID(&record.State, "target", ref.ID)
	if err == nil {
		request.IdempotencyRecord, err = encodeIdempotencyRecord(ref)
	}
	if err != nil {
		return ref, err
	}
	request.Updates, c.isRefUnchanged = []model.RefUpdate{update}, update.New == update.Old
	result, err := c.Push(c.ctx, request)
	switch {
	case err != nil:
		return ref, err
	case cmp.Or(result.Rejections...) != protocol.StaleReason:
		return ref, convertPushResult(update, result)
	case update.Old.IsZero():
		return ref, s.newLostRaceError(c, request.Target, name, "already exists: set expected_id to move it")
	}
	return ref, s.newLostRaceError(c, request.Target, name, "is not at expected_id "+update.Old.String())
}

// newLostRaceError reports a failed compare-and-swap of the ref name, with its current value if it exists.
func (s *Server) newLostRaceError(c *call, target shardapi.Target, name, problem string) error {
	failure := &refError{error: status.Errorf(status.Conflict, "%s %s", name, problem)}
	page, err := readContent[api.RefList](s, c, target, "/refs?limit=1&prefix="+url.QueryEscape(name), nil)
	if err != nil {
		return err // A conflict without currentTip would report the ref as absent.
	}
	encodedName := api.EncodeUnlessUTF8(name)
	if len(page.Refs) > 0 && page.Refs[0].NameBase64 == encodedName && (encodedName != "" || page.Refs[0].Name == name) {
		failure.currentTip = page.Refs[0].ID
	}
	return failure
}

// resolveField resolves the revision in a field of the request body. It must have exactly one meaning.
func (s *Server) resolveField(c *call, target shardapi.Target, field, revision string) (api.Ref, error) {
	return readContent[api.Ref](s, c, target, "/resolve?"+url.Values{"ref": {revision}, "field": {field}}.Encode(), nil)
}
