package gateway

import (
	"cmp"
	"io"
	"strings"

	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// maxCopiedCommits is the most commits that a fork copies from its parent although it could share them.
const maxCopiedCommits = 32

// maxSpooledAttempts bounds the pushes that follow a protocol.UnreducedPackReason.
const maxSpooledAttempts = 3

// negotiationSizes has the number of source commits that each round of a negotiation offers to the target.
var negotiationSizes = []int{64, 512, 4096, 4096, 16384, 16384, 16384, 16384}

// pushFromRepository pushes request to the repository of record, with the objects of source that it lacks.
func (s *Server) pushFromRepository(c *call, record *model.Repository, source mergeSource, request *shardapi.PushRequest) (*model.PushResult, error) {
	if source.target.ID == record.State.ID {
		return c.Push(c.ctx, request)
	}
	var common []string
	var err error
	missingCount := 1 // A repository that adopts the format of source has no commit.
	if source.format == record.State.Format {
		if common, missingCount, err = s.findCommonCommits(c, source, request.Target); err != nil {
			return nil, err
		}
	}
	if missingCount == 0 {
		transfer, err := s.planLFSTransfer(c, record, source, request)
		if err != nil {
			return nil, err
		}
		return s.pushWithLFSObjects(c, record, source, *request, transfer, func(request shardapi.PushRequest) (*model.PushResult, error) { return c.Push(c.ctx, &request) })
	}
	// An attempt to share pins the parent's version for the lifetime of the fork, even if it fails.
	strategy := request.Landing.Strategy
	mayShare := source.target.ID == record.ParentID && strategy != model.StrategySquash
	if mayShare && strategy != model.StrategyMerge {
		mayShare, err = s.isFastForward(c, request, common)
		if err != nil {
			return nil, err
		}
	}
	// A small pack costs a fork less than a longer lineage and a further pin. That of many commits is not worth planning.
	if mayShare && missingCount > maxCopiedCommits {
		if result, err := s.pushSharingParent(c, source, *request); result != nil || err != nil {
			return result, err
		}
	}
	stream, err := s.openMissingObjects(c, source, common)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	isLarge := missingCount > maxCopiedCommits || stream.Size(false) > model.MaxInlinePackBytes
	if mayShare && missingCount <= maxCopiedCommits && isLarge {
		if result, err := s.pushSharingParent(c, source, *request); result != nil || err != nil {
			return result, err
		}
	}
	transfer, err := s.planLFSTransfer(c, record, source, request)
	if err != nil {
		return nil, err
	}
	if mayShare && !isLarge && stream.Size(false)+transfer.measureCopies(source) > model.MaxInlinePackBytes {
		if result, err := s.pushSharingParent(c, source, *request); result != nil || err != nil {
			return result, err
		}
	}
	request.Landing.HidesReplacedCommits = strategy == model.StrategySquash || strategy == model.StrategyRebase
	isStreamUsed := false
	result, err := s.pushWithLFSObjects(c, record, source, *request, transfer, func(request shardapi.PushRequest) (*model.PushResult, error) {
		if !isStreamUsed {
			isStreamUsed = true
			return s.pushObjects(c, request, source, common, stream)
		}
		reopened, err := s.openMissingObjects(c, source, common)
		if err != nil {
			return nil, err
		}
		defer reopened.Close()
		return s.pushObjects(c, request, source, common, reopened)
	})
	// A copy is validated again, which fails for an object that the parent has admitted.
	if mayShare && err == nil && strings.Contains(result.UnpackError, protocol.AdmitObjectsOption) {
		request.Landing.HidesReplacedCommits = false
		if shared, err := s.pushSharingParent(c, source, *request); shared != nil || err != nil {
			return shared, err
		}
	}
	return result, err
}

// pushObjects pushes request with stream, which is the result of openMissingObjects.
func (s *Server) pushObjects(c *call, request shardapi.PushRequest, source mergeSource, common []string, stream *packstream.Stream) (*model.PushResult, error) {
	if stream.Size(false) > model.MaxSmallPushBytes {
		if err := c.Reservation.EnterUpload(c.ctx, false); err != nil {
			return nil, err
		}
	}
	result, err := s.pushStream(c, request, stream, false)
	// Only a spooled pack is reduced, and only if its commits would be replaced on the tip of that moment.
	for count := 0; count < maxSpooledAttempts && err == nil && cmp.Or(result.Rejections...) == protocol.UnreducedPackReason; count++ {
		result, err = s.pushSpooledObjects(c, request, source, common)
	}
	return result, err
}

// isFastForward reports whether the branch of request is absent, or in the history of common.
func (s *Server) isFastForward(c *call, request *shardapi.PushRequest, common []string) (bool, error) {
	query := actorapi.AncestorsQuery{Tip: strings.TrimPrefix(request.Updates[0].Name, protocol.LandingPrefix), Excluded: common, Limit: 1}
	ownCommits, err := readContent[[]string](s, c, request.Target, "/ancestors", query)
	if status.GetCode(err) == status.NotFound {
		return true, nil
	}
	return len(ownCommits) == 0, err
}

func (s *Server) pushSpooledObjects(c *call, request shardapi.PushRequest, source mergeSource, haves []string) (*model.PushResult, error) {
	stream, err := s.openMissingObjects(c, source, haves)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return s.pushStream(c, request, stream, true)
}

func (s *Server) pushStream(c *call, request shardapi.PushRequest, stream *packstream.Stream, requiresSpool bool) (*model.PushResult, error) {
	return c.PushStream(c.ctx, &request, stream.Size(false), requiresSpool, func(output io.Writer) error { return stream.Send(output, false, nil) })
}

// pushSharingParent pushes request without a pack. It returns nil if the fork cannot share the layers of its parent, source.
func (s *Server) pushSharingParent(c *call, source mergeSource, request shardapi.PushRequest) (*model.PushResult, error) {
	request.Landing = new(*request.Landing)
	request.Landing.ParentRef = source.ref
	result, err := c.Push(c.ctx, &request)
	if err != nil || cmp.Or(result.Rejections...) == protocol.CannotShareReason {
		return nil, err
	}
	return result, nil
}

// findCommonCommits returns commits of both repositories, behind which lies the history of source that target
// has, and a lower bound of the number of other commits.
func (s *Server) findCommonCommits(c *call, source mergeSource, target shardapi.Target) (common []string, missingCount int, err error) {
	query := actorapi.AncestorsQuery{Tip: source.commit}
	for _, query.Limit = range negotiationSizes {
		offered, err := readContent[[]string](s, c, source.target, "/ancestors", query)
		if len(offered) == 0 {
			return query.Excluded, query.Skip, err
		}
		known, err := readContent[[]string](s, c, target, "/known-commits", offered)
		query.Excluded, query.Skip = append(query.Excluded, known...), query.Skip+len(offered)-len(known)
		if err != nil || len(offered) < query.Limit {
			return query.Excluded, query.Skip, err
		}
	}
	return query.Excluded, query.Skip, nil
}

// openMissingObjects fetches source like a Git client that has the commits haves.
func (s *Server) openMissingObjects(c *call, source mergeSource, haves []string) (*packstream.Stream, error) {
	body := pktline.AppendLine(pktline.AppendLine(nil, "command=fetch"), "object-format=", source.format.String())
	body = append(body, pktline.DelimiterPacket...)
	for _, line := range [...]string{"thin-pack", "ofs-delta", "no-progress", "want " + source.commit} {
		body = pktline.AppendLine(body, line)
	}
	for _, id := range haves {
		body = pktline.AppendLine(body, "have ", id)
	}
	body = pktline.AppendFlush(pktline.AppendLine(body, "done"))
	response, err := s.backend.Fetch(c.ctx, shardapi.FetchCall{Target: source.target.AsAuxiliary(), ProtocolV2: true, Body: body})
	if err != nil {
		return nil, err
	}
	if response.Plan == nil {
		return nil, status.Errorf(status.Unavailable, "the source repository answered %.300q; nothing was applied", response.Prefix)
	}
	stream, err := s.config.Streamer.Open(c.ctx, response.Plan)
	if err != nil {
		return nil, newInterruptedError(err)
	}
	return stream, nil
}
