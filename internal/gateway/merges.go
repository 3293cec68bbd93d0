package gateway

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

var strategies = map[string]model.Strategy{
	api.StrategyFastForward: model.StrategyFastForward, api.StrategyMerge: model.StrategyMerge,
	api.StrategySquash: model.StrategySquash, api.StrategyRebase: model.StrategyRebase,
}

// mergeSource is the resolved source of an api.MergeRequest.
type mergeSource struct {
	target shardapi.Target
	// ref is a full name. For a source that was given as an id, it is the default branch.
	ref    string
	commit string
	format object.Format
}

// createMerge is a landing whose pack, if it needs one, comes from the source repository.
func (s *Server) createMerge(c *call) error {
	var input api.MergeRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	landing, err := pushOnce(s, c, decodeLandingRecord, func(record *model.Repository) (model.Landing, error) { return s.pushMerge(c, record, &input) })
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusCreated, api.Merge{ID: landing.New.String(), PreviousID: api.NullString(landing.Old.String())})
}

func (s *Server) pushMerge(c *call, record *model.Repository, input *api.MergeRequest) (landing model.Landing, err error) {
	branch, branchErr := parseBranch("branch", cmp.Or(input.Branch, protocol.BranchPrefix+record.State.DefaultBranch))
	request := c.newPushRequest(record)
	request.Landing, err = parseMergeOptions(&record.State, input)
	if err := cmp.Or(branchErr, err, c.CheckLanding(protocol.BranchPrefix+branch)); err != nil {
		return landing, err
	}
	source, err := s.resolveMergeSource(c, record, input)
	if err == nil && request.Landing.RequiresBranch {
		err = s.describeMergeCommit(c, request.Landing, input, source, branch)
	}
	if err != nil {
		return landing, err
	}
	request.Updates = []model.RefUpdate{{Name: protocol.LandingPrefix + protocol.BranchPrefix + branch}}
	request.Updates[0].New, err = source.format.ParseID([]byte(source.commit))
	if err != nil {
		return landing, err
	}
	result, err := s.pushFromRepository(c, record, source, request)
	if err != nil {
		return landing, err
	}
	return convertLandingResult(branch, result)
}

func parseMergeOptions(state *model.RepoState, input *api.MergeRequest) (options *model.LandingOptions, err error) {
	strategy, isKnown := strategies[input.Strategy]
	switch {
	case input.SourceRef == "":
		return nil, status.Errorf(status.Invalid, "source_ref is required")
	case !isKnown:
		return nil, status.Errorf(status.Invalid, "strategy is %.40q: expected fast_forward, merge, squash or rebase", input.Strategy)
	}
	options = &model.LandingOptions{Strategy: strategy, RequiresBranch: strategy == model.StrategyMerge || strategy == model.StrategySquash}
	options.ExpectedTip, err = parseOptionalID(state, "expected_tip", input.ExpectedTip)
	if err == nil && input.ExpectedTip != "" && options.ExpectedTip.IsZero() {
		err = status.Errorf(status.Invalid, "expected_tip is the zero id: expected the id of a commit")
	}
	return options, err
}

func (s *Server) resolveMergeSource(c *call, record *model.Repository, input *api.MergeRequest) (source mergeSource, err error) {
	name, sourceRecord := cmp.Or(input.SourceRepo, c.Subject), record
	source.target = c.Claims.NewTargetFor(auth.Read, name)
	if name != c.Subject {
		if err := cmp.Or(markInvalid(api.ValidateName(name)), c.Claims.Authorize(auth.Read, name)); err != nil {
			return source, err
		}
		sourceRecord, err = s.backend.Get(c.ctx, source.target)
		if err != nil {
			return source, err
		}
	}
	if source.format = sourceRecord.State.Format; source.format != record.State.Format && !record.State.Adoptions.Has(model.AdoptsFormat) {
		return source, status.Errorf(status.Invalid, "source_repo has object format %s: expected %s", sourceRecord.State.Format, record.State.Format)
	}
	source.target.ID = sourceRecord.State.ID
	ref, err := s.resolveField(c, source.target, "source_ref", input.SourceRef)
	source.ref, source.commit = cmp.Or(ref.Name, protocol.BranchPrefix+sourceRecord.State.DefaultBranch), cmp.Or(ref.Peeled, ref.ID)
	return source, err
}

// describeMergeCommit sets the message and signature of options.
func (s *Server) describeMergeCommit(c *call, options *model.LandingOptions, input *api.MergeRequest, source mergeSource, branch string) error {
	author, validatedAuthor, origin := input.Author, input.Author, input.SourceRef
	if author.Name == "" && author.Email == "" {
		commit, err := readContent[api.Commit](s, c, source.target, "/commit?author_only&ref="+url.QueryEscape(source.commit), nil)
		if err != nil {
			return err
		}
		// A pushed author may have an empty name or address, or stray delimiters.
		delimiters := strings.NewReplacer("<", "", ">", "", "\x00", "")
		author.Name, author.Email = delimiters.Replace(commit.Author.Name), delimiters.Replace(commit.Author.Email)
		validatedAuthor.Name, validatedAuthor.Email = "default", "default"
	}
	if source.target.Name != c.Subject {
		origin += " of " + source.target.Name
	}
	options.Message, options.Signature = cmp.Or(input.Message, "Merge "+origin+" into "+branch), author.FormatHeader()
	return markInvalid(api.ValidateCommitMetadata(options.Message, validatedAuthor))
}
