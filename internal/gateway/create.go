package gateway

import (
	"cmp"
	"net/http"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func (s *Server) createRepository(c *call) error {
	var input api.CreateRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	branch, branchErr := parseNewDefaultBranch(cmp.Or(input.DefaultBranch, "main"))
	format, formatErr := object.ParseFormat(cmp.Or(input.ObjectFormat, object.SHA1.String()))
	if err := cmp.Or(api.ValidateName(input.Name), branchErr, formatErr); err != nil {
		return markInvalid(err)
	}
	if err := c.Claims.Authorize(auth.Manage, input.Name); err != nil {
		return err
	}
	request := &shardapi.CreateRequest{
		Target:        c.Claims.NewTarget(input.Name),
		DefaultBranch: branch,
		Format:        format,
		TTLSeconds:    input.TTLSeconds,
		DenyForcePush: input.DenyForcePush,
		MaxBytes:      input.MaxBytes,
	}
	if input.DefaultBranch == "" {
		request.Adoptions |= model.AdoptsBranch
	}
	if input.ObjectFormat == "" {
		request.Adoptions |= model.AdoptsFormat
	}
	options := tokenOptions{
		access: input.Access, label: input.TokenLabel, readRepos: input.ReadRepos, pushRepos: input.PushRepos, pushRefs: input.PushRefs, maxForks: input.MaxForks,
	}
	return s.sendCreated(c, request, input.Labels, input.Landing, input.RequireLFSObjects, options)
}

func (s *Server) forkRepository(c *call) error {
	var input api.ForkRequest
	if err := c.decodeBody(&input, MaxForkBodyBytes); err != nil {
		return err
	}
	if err := cmp.Or(markInvalid(api.ValidateName(input.Name)), c.Claims.AuthorizeForkName(input.Name)); err != nil {
		return err
	}
	refs, err := s.parseForkRefs(&input)
	if err != nil {
		return err
	}
	request := &shardapi.CreateRequest{
		Target:        shardapi.Target{Name: input.Name, TokenID: c.Claims.ID, TokenFamily: c.Claims.Family},
		Parent:        new(c.Target),
		Ref:           input.Ref,
		Commit:        input.Commit,
		Refs:          refs,
		ForkPoint:     input.ForkPoint,
		KeepsTags:     input.KeepTags,
		TTLSeconds:    input.TTLSeconds,
		ReadOnly:      input.ReadOnly,
		DenyForcePush: input.DenyForcePush,
		MaxBytes:      input.MaxBytes,
	}
	if c.Claims.Scope == auth.RepositoryScope {
		request.Limits = &shardapi.ForkLimits{TokenExpiresAt: c.Claims.ExpiresAt + maxClockSkew.Milliseconds(), Counts: c.Claims.ListForkLimits()}
	}
	options := tokenOptions{
		access: input.Access, label: input.TokenLabel, readRepos: input.ReadRepos, pushRepos: input.PushRepos, pushRefs: input.PushRefs, maxForks: input.MaxForks,
	}
	return s.sendCreated(c, request, input.Labels, input.Landing, input.RequireLFSObjects, options)
}

func (s *Server) sendCreated(c *call, request *shardapi.CreateRequest, labels map[string]string, landing string, requiresLFSObjects *bool, options tokenOptions) error {
	var labelsErr, landingErr error
	request.LFSMode = parseLFSMode(requiresLFSObjects)
	if landing != "" {
		request.Landing, landingErr = parseLandingMode(landing)
	}
	request.Labels, labelsErr = convertLabels(labels)
	options.access = cmp.Or(options.access, api.AccessWrite)
	if err := cmp.Or(validateTTL(request.TTLSeconds, MaxTTLSeconds), checkMaxBytes(request.MaxBytes), labelsErr, landingErr, s.checkTokenOptions(c, auth.RepositoryScope, &options)); err != nil {
		return err
	}
	issuedAt, err := s.authority.ReadIssueTime(c.ctx)
	if err != nil {
		return err
	}
	record, err := s.createRecord(c, request, options)
	if err != nil {
		return err
	}
	if request.Commit != "" {
		s.startForkPrewarm(record)
	}
	claims := c.Claims.DeriveInitialClaims(record)
	// The owner's record.CreatedAt is only an upper bound, and no token may outlast its revocation.
	claims.ExpiresAt = min(claims.ExpiresAt, issuedAt+auth.MaxLifetime.Milliseconds())
	if options.maxForks == nil && record.HasDefaultMaxForks {
		options.maxForks = new(int64(api.DefaultMaxForks))
	}
	options.applyToClaims(&claims, &c.Claims, record.ReadRepos)
	token, err := s.issueToken(c, claims)
	if err != nil {
		// The code of err would tell the client and the audit log that nothing was applied.
		return status.Errorf(status.OutcomeUnknown, "repository %s was created, but no token was issued: %v", record.Name, err)
	}
	repository := s.describeRepository(c, record)
	repository.Token, repository.TokenExpiresAt = token, convertTime(claims.ExpiresAt)
	c.writer.Header().Set("Location", getPathPrefix(c.request)+"/v1/repos/"+record.Name)
	return c.sendJSON(http.StatusCreated, repository)
}

// createRecord answers a repeated request also if one of its read_repos or push_repos has since been deleted.
func (s *Server) createRecord(c *call, request *shardapi.CreateRequest, options tokenOptions) (*model.Repository, error) {
	request.Target = c.addAuditRecord(request.Target)
	request.Idempotency, request.TokenKeyID = c.getIdempotency(), s.authority.GetActiveKeyID()
	grantedIDs, resolveErr := s.resolveGrants(c, options)
	if resolveErr == nil {
		request.ReadRepos = grantedIDs
		return s.backend.Create(c.trackReplay(), request)
	}
	if code := status.GetCode(resolveErr); request.Idempotency == nil || code != status.NotFound && code != status.Forbidden {
		return nil, resolveErr
	}
	encoded, err := s.backend.GetIdempotencyRecord(c.ctx, request.Target, *request.Idempotency)
	if encoded == nil {
		return nil, cmp.Or(err, resolveErr)
	}
	c.isReplay = true
	record := new(model.Repository)
	_, err = record.UnmarshalMsg(encoded)
	return record, err
}
