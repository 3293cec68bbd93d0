package gateway

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// MaxTTLSeconds is the longest time to live of a repository: ten years.
const MaxTTLSeconds = 10 * 365 * 24 * 60 * 60

func (s *Server) createRepository(c *call) error {
	var input api.CreateRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	branch, branchErr := parseBranch("default_branch", cmp.Or(input.DefaultBranch, "main"))
	format, formatErr := object.ParseFormat(cmp.Or(input.ObjectFormat, object.SHA1.String()))
	if err := cmp.Or(api.ValidateName(input.Name), branchErr, formatErr, validateTTL(input.TTLSeconds, MaxTTLSeconds)); err != nil {
		return markInvalid(err)
	}
	if err := c.claims.Authorize(auth.Manage, input.Name); err != nil {
		return err
	}
	return s.sendCreated(c, &shardapi.CreateRequest{
		Target:        c.claims.NewTarget(input.Name),
		DefaultBranch: branch,
		Format:        format,
		TTLSeconds:    input.TTLSeconds,
		DenyForcePush: input.DenyForcePush,
	})
}

func (s *Server) forkRepository(c *call) error {
	var input api.ForkRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	if err := cmp.Or(api.ValidateName(input.Name), validateTTL(input.TTLSeconds, MaxTTLSeconds)); err != nil {
		return markInvalid(err)
	}
	if err := c.claims.AuthorizeForkName(input.Name); err != nil {
		return err
	}
	return s.sendCreated(c, &shardapi.CreateRequest{
		Target:        shardapi.Target{Name: input.Name, TokenID: c.claims.ID},
		Parent:        new(c.getTarget()),
		Ref:           input.Ref,
		Commit:        input.Commit,
		KeepsTags:     input.KeepTags,
		TTLSeconds:    input.TTLSeconds,
		ReadOnly:      input.ReadOnly,
		DenyForcePush: input.DenyForcePush,
	})
}

func (s *Server) sendCreated(c *call, request *shardapi.CreateRequest) error {
	request.Idempotency = c.getIdempotency()
	record, err := s.backend.Create(c.ctx, request)
	if err != nil {
		return err
	}
	claims := c.claims.DeriveInitialClaims(record)
	repository := s.describeRepository(c, record)
	repository.Token, repository.TokenExpiresAt = s.authority.Sign(claims), convertTime(claims.ExpiresAt)
	c.writer.Header().Set("Location", getPathPrefix(c.request)+"/v1/repos/"+record.Name)
	return c.sendJSON(http.StatusCreated, repository)
}

func (s *Server) getRepository(c *call) error {
	record, err := s.backend.Get(c.ctx, c.getTarget())
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, s.describeRepository(c, record))
}

func (s *Server) updateRepository(c *call) error {
	var input api.UpdateRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	var err error
	if input.TTLSeconds != nil {
		err = validateTTL(*input.TTLSeconds, MaxTTLSeconds)
	}
	if input.DefaultBranch != nil && err == nil {
		*input.DefaultBranch, err = parseBranch("default_branch", *input.DefaultBranch)
	}
	if err != nil {
		return err
	}
	if input == (api.UpdateRequest{}) {
		return status.Errorf(status.Invalid, "the request changes nothing: set ttl_seconds (0 removes the expiry), default_branch, read_only or deny_force_push")
	}
	record, err := s.backend.Update(c.ctx, c.getTarget(), model.RepoSettings(input), c.getIdempotency())
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, s.describeRepository(c, record))
}

func (s *Server) deleteRepository(c *call) error {
	return c.sendEmpty(http.StatusNoContent, s.backend.Delete(c.ctx, c.getTarget(), c.getIdempotency()))
}

func (s *Server) getPlacement(c *call) error {
	placement, err := s.backend.GetPlacement(c.ctx, c.getTarget())
	if err != nil {
		return err
	}
	output := api.Placement{Owner: s.config.Directory.GetNodeName(placement.Owner)}
	for _, node := range placement.Replicas {
		output.Replicas = append(output.Replicas, s.config.Directory.GetNodeName(node))
	}
	return c.sendJSON(http.StatusOK, output)
}

func (s *Server) describeRepository(c *call, record *model.Repository) api.Repository {
	repository := api.Repository{
		ID:             record.State.ID.String(),
		Name:           record.Name,
		DefaultBranch:  record.State.DefaultBranch,
		Parent:         api.NullString(record.ParentName),
		Remote:         s.getBaseURL(c.request) + "/" + record.Name + ".git",
		CreatedAt:      time.UnixMilli(record.CreatedAt).UTC(),
		ExpiresAt:      convertTime(record.ExpiresAt),
		LastPushAt:     convertTime(record.LastPushAt),
		ObjectFormat:   record.State.Format.String(),
		ReadOnly:       record.ReadOnly,
		DenyForcePush:  record.State.DenyForcePush,
		SizeBytes:      record.SizeBytes,
		InheritedBytes: record.InheritedBytes,
	}
	if !record.ParentID.IsZero() {
		repository.ParentID = api.NullString(record.ParentID.String())
	}
	return repository
}

// convertTime converts Unix milliseconds, of which 0 means none.
func convertTime(milliseconds int64) *time.Time {
	if milliseconds == 0 {
		return nil
	}
	return new(time.UnixMilli(milliseconds).UTC())
}

// parseBranch returns the short name of a branch that is given by its short or full name.
func parseBranch(field, name string) (string, error) {
	name = strings.TrimPrefix(name, protocol.BranchPrefix)
	if name == "HEAD" {
		return "", status.Errorf(status.Invalid, "%s: HEAD is not a branch name", field)
	}
	if err := protocol.ValidateRefName(protocol.BranchPrefix + name); err != nil {
		return "", status.Errorf(status.Invalid, "%s %.100q: %v", field, name, err)
	}
	return name, nil
}

func validateTTL(seconds, maxSeconds int64) error {
	if seconds < 0 || seconds > maxSeconds {
		return status.Errorf(status.Invalid, "ttl_seconds is %d: expected 0 to %d", seconds, maxSeconds)
	}
	return nil
}
