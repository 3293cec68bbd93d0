package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const (
	prewarmPath = repositoryPath + "/prewarm"
	// prewarmConcurrency is the number of ranges of a history that one request derives at the same time.
	prewarmConcurrency = 4
	forkPrewarmTimeout = time.Minute
)

// prewarmClones derives the packs of depth-1 clones. Forks at those commits have the same packs.
func (s *Server) prewarmClones(c *call) error {
	var input api.PrewarmRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	if len(input.Commits) == 0 || len(input.Commits) > api.MaxPrewarmedCommits {
		return status.Errorf(status.Invalid, "commits has %d elements: expected 1 to %d", len(input.Commits), api.MaxPrewarmedCommits)
	}
	// The result is in the order of the history, so each derivation has the previous one as its neighbor.
	commits, err := readContent[[]string](s, c, c.Target, "/known-commits", input.Commits)
	if err != nil {
		return err
	}
	for index, commit := range input.Commits {
		if !slices.Contains(commits, strings.ToLower(commit)) {
			return status.Errorf(status.NotFound, "commits[%d] is %s, which is no commit of repository %s", index, commit, c.Subject)
		}
	}
	c.Reservation.WaitForBackend() // Otherwise the repository's other requests would count as those of a client that loops.
	if err := s.deriveClones(c.ctx, c.Target, commits); err != nil {
		return err
	}
	// An unused result expires, so a second pass makes all of them last equally long after the response.
	return c.sendEmpty(http.StatusNoContent, s.deriveClones(c.ctx, c.Target, commits))
}

func (s *Server) deriveClones(ctx context.Context, target shardapi.Target, commits []string) error {
	group, ctx := errgroup.WithContext(ctx)
	for adjacent := range slices.Chunk(commits, (len(commits)+prewarmConcurrency-1)/prewarmConcurrency) {
		group.Go(func() error {
			for _, commit := range adjacent {
				if err := s.deriveClone(ctx, target, commit); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// deriveClone has the owner of target plan the fetch of `git clone --depth 1` at commit, which is a full id.
func (s *Server) deriveClone(ctx context.Context, target shardapi.Target, commit string) error {
	format := object.SHA1
	if len(commit) == 2*object.SHA256.Size() {
		format = object.SHA256
	}
	body := pktline.AppendLine(pktline.AppendLine(nil, "command=fetch"), "object-format=", format.String())
	body = append(body, pktline.DelimiterPacket...)
	for _, line := range [...]string{"ofs-delta", "deepen 1", "want " + commit, "done"} {
		body = pktline.AppendLine(body, line)
	}
	response, err := s.backend.Fetch(ctx, shardapi.FetchCall{Target: target.AsAuxiliary(), ProtocolV2: true, Body: pktline.AppendFlush(body), IsPrewarm: true})
	if err != nil {
		return err
	}
	if reason := protocol.ParseFetchError(response.Prefix); reason != "" {
		return status.Errorf(status.NotFound, "commit %s: %s", commit, reason)
	}
	return nil
}

// startForkPrewarm begins to derive the depth-1 clone of a new fork at a commit, so that its client waits less. The client
// may never make such a clone, so a node runs one at a time and skips the forks that it creates meanwhile.
func (s *Server) startForkPrewarm(fork *model.Repository) {
	root := fork.State.Lineage.Root
	if root == nil || !s.isPrewarmingFork.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.isPrewarmingFork.Store(false)
		ctx, cancel := context.WithTimeout(s.stopping, forkPrewarmTimeout)
		defer cancel()
		_ = s.deriveClone(ctx, shardapi.Target{Name: fork.Name, ID: fork.State.ID}, root.String()) // After a failure the clone derives its own pack.
	}()
}
