package gateway

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// MaxTTLSeconds is the longest time to live of a repository: ten years.
const MaxTTLSeconds = 10 * 365 * 24 * 60 * 60

func (s *Server) getRepository(c *call) error {
	record, err := s.backend.Get(c.ctx, c.Target)
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, s.describeRepository(c, record))
}

func (s *Server) updateRepository(c *call) error {
	if len(c.request.Header.Values("If-Match")) > 0 {
		return status.Errorf(status.Invalid, "PATCH does not evaluate the header If-Match: to change one label and keep the others, use PUT or DELETE on labels/{key}")
	}
	var input api.UpdateRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	var err error
	if input.TTLSeconds != nil || input.DefaultBranch != nil {
		err = c.Claims.CheckPermission(auth.ManageAllRefs)
	}
	if input.TTLSeconds != nil {
		err = cmp.Or(err, validateTTL(*input.TTLSeconds, MaxTTLSeconds))
	}
	if input.MaxBytes != nil {
		err = cmp.Or(err, checkMaxBytes(*input.MaxBytes))
	}
	if input.DefaultBranch != nil && err == nil {
		*input.DefaultBranch, err = s.parseUpdatedDefaultBranch(c, *input.DefaultBranch)
	}
	if err != nil {
		return err
	}
	settings := model.RepoSettings{TTLSeconds: input.TTLSeconds, DefaultBranch: input.DefaultBranch, ReadOnly: input.ReadOnly, DenyForcePush: input.DenyForcePush, MaxBytes: input.MaxBytes}
	if input.Landing != nil {
		mode, err := parseLandingMode(*input.Landing)
		if err != nil {
			return err
		}
		settings.Landing = &mode
	}
	if mode := parseLFSMode(input.RequireLFSObjects); mode != model.LFSUnset {
		settings.LFSMode = &mode
	}
	if input.Labels != nil {
		labels, err := convertLabels(input.Labels)
		if err != nil {
			return err
		}
		settings.Labels = &labels
	}
	if settings == (model.RepoSettings{}) {
		return status.Errorf(status.Invalid, "the request changes nothing: set ttl_seconds (0 removes the expiry), default_branch, read_only, deny_force_push, landing, require_lfs_objects, max_bytes or labels")
	}
	record, err := s.backend.Update(c.trackReplay(), c.addAuditRecord(c.Target), settings, c.getIdempotency())
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, s.describeRepository(c, record))
}

func (s *Server) deleteRepository(c *call) error {
	purges, purgeErr := c.parseFlag("purge")
	requiresUnwritten, err := c.parseFlag("if_unwritten")
	if err := cmp.Or(purgeErr, err); err != nil {
		return err
	}
	if requiresUnwritten {
		if purges {
			return status.Errorf(status.Invalid, "purge and if_unwritten exclude each other: if_unwritten already deletes without a restore window")
		}
		change := shardapi.ChangeCall{Target: c.addAuditRecord(c.Target), Idempotency: c.getIdempotency(), RequiresUnwritten: true}
		return c.sendEmpty(http.StatusNoContent, s.backend.DeleteWithOptions(c.trackReplay(), change))
	}
	if !purges {
		return c.sendEmpty(http.StatusNoContent, s.backend.Delete(c.trackReplay(), c.addAuditRecord(c.Target), c.getIdempotency()))
	}
	if err := c.Claims.CheckPermission(auth.ManageAllRefs); err != nil {
		return err
	}
	return c.sendEmpty(http.StatusNoContent, s.backend.Purge(c.trackReplay(), c.addAuditRecord(c.Target), c.getIdempotency()))
}

func (s *Server) restoreRepository(c *call) error {
	if !c.Target.ID.IsZero() {
		return status.Errorf(status.Invalid, "a restore does not take the header %s", api.RepositoryIDHeader)
	}
	var input api.RestoreRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	if err := validateTTL(input.TTLSeconds, MaxTTLSeconds); err != nil {
		return err
	}
	record, err := s.backend.Restore(c.trackReplay(), c.addAuditRecord(c.Target), input.TTLSeconds, c.getIdempotency())
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, s.describeRepository(c, record))
}

func checkMaxBytes(maxBytes int64) error {
	if maxBytes < 0 {
		return status.Errorf(status.Invalid, "max_bytes is %d: expected a positive number, or 0 for the cluster's default", maxBytes)
	}
	return nil
}

func convertLabels(labels map[string]string) (model.Labels, error) {
	if len(labels) == 0 {
		return nil, nil
	}
	if len(labels) > api.MaxLabelCount {
		return nil, status.Errorf(status.Invalid, "labels has %d keys: expected at most %d", len(labels), api.MaxLabelCount)
	}
	for key, value := range labels {
		if err := api.ValidateLabel(key, value); err != nil {
			return nil, markInvalid(err)
		}
	}
	return model.NewLabels(labels), nil
}

func (s *Server) getPlacement(c *call) error {
	placement, err := s.backend.GetPlacement(c.ctx, c.Target)
	if err != nil {
		return err
	}
	output := api.Placement{Shard: uint32(model.FindShard(c.Subject, s.config.Directory.GetShardCount())), Owner: s.config.Directory.GetNodeName(placement.Owner)}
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
		Landing:        formatLandingMode(record.State.Landing),
		Labels:         record.Labels.ConvertToMap(),
		SizeBytes:      record.SizeBytes,
		MaxBytes:       cmp.Or(record.MaxBytes, s.config.MaxRepositoryBytes),
		InheritedBytes: record.InheritedBytes,

		RequireLFSObjects: record.State.LFSMode == model.LFSRequired,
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

// parseNewDefaultBranch is parseBranch, but also refuses a branch that no write could create.
func parseNewDefaultBranch(text string) (string, error) {
	name, err := parseBranch("default_branch", text)
	if err != nil {
		return "", err
	}
	if err := protocol.ValidateNewRefName(protocol.BranchPrefix + name); err != nil {
		return "", status.Errorf(status.Invalid, "default_branch %.100q: %v", name, err)
	}
	return name, nil
}

// parseUpdatedDefaultBranch also accepts a misleading name if the repository has that branch from an earlier release.
func (s *Server) parseUpdatedDefaultBranch(c *call, text string) (string, error) {
	name, err := parseBranch("default_branch", text)
	if refName := protocol.BranchPrefix + name; err == nil && protocol.FindMisleadingMeaning(refName) != "" {
		ref, err := s.resolveField(c, c.Target.AsAuxiliary(), "default_branch", refName)
		if ref.Name == refName || err != nil && status.GetCode(err) != status.Invalid {
			return name, err
		}
	}
	return parseNewDefaultBranch(text)
}

func validateTTL(seconds, maxSeconds int64) error {
	if seconds < 0 || seconds > maxSeconds {
		return status.Errorf(status.Invalid, "ttl_seconds is %d: expected 0 to %d", seconds, maxSeconds)
	}
	return nil
}
