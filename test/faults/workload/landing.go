package workload

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/test/faults/history"
)

// rootCommit is a fast-import command. Every Git client derives the same commit from it.
const rootCommit = "commit refs/heads/main\ncommitter Client <client@example.com> 1700000000 +0000\ndata 0\n\n"

// landingTargets are outside the workload's namespace, because the checker's model of refs needs commit
// ids that clients choose. Each landing on shared adds one commit with a unique message, and maybe a merge.
// follower is a
// fork of shared that merges from it. The checker does not model their rollback, so nothing lands during a Rollback of their shards.
type landingTargets struct{ shared, follower *repository }

func (w *Workload) getLandingNamespace() string { return w.namespace + "-landing" }

func (s *session) createLandingTargets(local gitRepository) error {
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	shared := &repository{name: s.getLandingNamespace() + "/shared", token: s.config.AdminToken}
	s.landing = landingTargets{shared, &repository{name: s.getLandingNamespace() + "/follower", token: s.config.AdminToken}}
	_, createErr := admin.CreateRepository(s.ctx, api.CreateRequest{Name: shared.name})
	_, importErr := local.runGit([]byte(rootCommit), "fast-import", "--quiet")
	_, pushErr := local.runGit(nil, "push", shared.getGitURL(s.pickEndpoint().URL), "main")
	_, forkErr := admin.ForkRepository(s.ctx, shared.name, api.ForkRequest{Name: s.landing.follower.name})
	return errors.Join(createErr, importErr, pushErr, forkErr)
}

// landWithGit lands a child of the root commit up to three times, whatever the answers are. Between those it may
// change the setting landing, and revert the commit.
func (s *session) landWithGit(local gitRepository) error {
	if s.isDroppingWrites(s.landing.shared.name) {
		return nil
	}
	message := fmt.Sprint("git-", s.serial.Add(1))
	stream := fmt.Sprintf("%s%sdata %d\n%s\nM 100644 inline %[4]s\ndata 0\n", rootCommit, strings.TrimSuffix(rootCommit, "data 0\n\n"), len(message), message)
	if _, err := local.runGit([]byte(stream), "fast-import", "--quiet"); err != nil {
		return err
	}
	var revert history.Operation
	for range 1 + s.random.IntN(3) {
		if s.random.IntN(4) == 0 {
			// Both settings give the same files and messages, so the outcome does not matter. Release 06eae7c refuses it.
			input := api.UpdateRequest{Landing: new([]string{api.LandingMerge, api.LandingMerge, api.LandingRebase}[s.random.IntN(3)])}
			_, _ = gitclient.API{Endpoint: s.pickEndpoint(), Token: s.config.AdminToken}.Call(http.MethodPatch, "/v1/repos/"+s.landing.shared.name, input)
		}
		landing := history.Operation{Kind: history.Land, Start: s.getTime(), URL: s.pickEndpoint().URL, Message: message}
		var err error
		landing.Outcome, err = local.pushRef(s.landing.shared.getGitURL(landing.URL), "refs/land/main", "", "main")
		if err != nil && strings.Contains(err.Error(), "rejected]") {
			landing.Defect = "a landing without a conflict was rejected"
		}
		s.recordOperation(landing, err)
		if landing.Outcome != history.OK || revert.Message != "" {
			continue
		}
		s.checkLandedFile(s.landing.shared, message, nil)
		if s.random.IntN(3) == 0 {
			revert = history.Operation{Kind: history.Land, Message: history.RevertPrefix + message}
			s.sendLandingRequest(revert, s.landing.shared.name+"/commits", api.CommitRequest{
				Land: true, Message: revert.Message, Author: api.Signature{Name: authorName, Email: authorEmail},
				Changes: []api.FileChange{{Path: message, Delete: true}},
			})
		}
	}
	return nil
}

// checkLandedFile reads path, whose landing on target was acknowledged, through a random node. The final
// listing would miss a stale read, and a lost landing that a repetition has replaced.
func (s *session) checkLandedFile(target *repository, path string, expected []byte) {
	endpoint := s.pickEndpoint()
	read := history.Operation{Kind: history.ReadLanded, Start: s.getTime(), URL: endpoint.URL, Message: path}
	content, err := gitclient.API{Endpoint: endpoint, Token: target.token}.Call(http.MethodGet, "/v1/repos/"+target.name+"/raw?path="+path, nil)
	if gitclient.GetStatus(err) == http.StatusNotFound || err == nil && !bytes.Equal(content, expected) {
		read.Defect = "the file of an acknowledged landing is missing or different in " + target.name
	}
	s.recordOperation(read, err)
}

// sendLandingRequest sends one POST and records it as operation.
func (s *session) sendLandingRequest(operation history.Operation, path string, body any) (isAcknowledged bool) {
	endpoint := s.pickEndpoint()
	operation.Start, operation.URL = s.getTime(), endpoint.URL
	_, err := gitclient.API{Endpoint: endpoint, Token: s.config.AdminToken}.Call(http.MethodPost, "/v1/repos/"+path, body)
	if status := gitclient.GetStatus(err); status/100 == 4 && !gitclient.IsRefusal(err) && status != http.StatusRequestTimeout {
		operation.Outcome, operation.Defect = history.Failed, "a valid merge or commit was rejected"
	}
	return s.recordOperation(operation, err).Outcome == history.OK
}

// landOverREST commits to the shared branch, directly or by merging a fork that it then deletes, and updates the follower.
func (s *session) landOverREST(gitRepository) error {
	landing := history.Operation{Kind: history.Land, Message: fmt.Sprint("rest-", s.serial.Add(1))}
	if s.isDroppingWrites(s.landing.shared.name, s.landing.follower.name, s.getLandingNamespace()+"/"+landing.Message) {
		return nil
	}
	content := make([]byte, []int{smallFileBytes, smallFileBytes, smallFileBytes, rowFileBytes}[s.random.IntN(4)])
	if s.random.IntN(40) == 0 {
		content = make([]byte, largeFileBytes)
	}
	for index := range content {
		content[index] = byte(s.random.Uint32())
	}
	shared := s.landing.shared.name
	commit := api.CommitRequest{
		Land: true, Message: landing.Message, Author: api.Signature{Name: authorName, Email: authorEmail},
		Changes: []api.FileChange{{Path: landing.Message, ContentBase64: content}},
	}
	strategy := []string{"", api.StrategyMerge, api.StrategySquash, api.StrategyRebase}[s.random.IntN(4)]
	var isLanded bool
	if strategy == "" {
		isLanded = s.sendLandingRequest(landing, shared+"/commits", commit)
	} else {
		isLanded = s.mergeNewFork(landing, commit, strategy)
	}
	update := api.MergeRequest{SourceRepo: shared, SourceRef: "main", Strategy: api.StrategyFastForward}
	isFollowed := s.sendLandingRequest(history.Operation{Kind: history.Follow}, s.landing.follower.name+"/merges", update)
	if isLanded && isFollowed {
		s.checkLandedFile(s.landing.follower, landing.Message, content)
	}
	return nil
}

// mergeNewFork records nothing if it cannot prepare the fork.
func (s *session) mergeNewFork(landing history.Operation, commit api.CommitRequest, strategy string) (isAcknowledged bool) {
	caller, fork := gitclient.API{Endpoint: s.pickEndpoint(), Token: s.config.AdminToken}, s.getLandingNamespace()+"/"+landing.Message
	defer func() { _ = caller.DeleteRepository(fork) }() // A remaining fork is harmless.
	if _, err := caller.ForkRepository(s.landing.follower.name, fork); err != nil {
		return false
	}
	if _, err := caller.Call(http.MethodPost, "/v1/repos/"+fork+"/commits", commit); err != nil {
		return false
	}
	input := api.MergeRequest{SourceRepo: fork, SourceRef: "main", Strategy: strategy, Message: landing.Message}
	return s.sendLandingRequest(landing, s.landing.shared.name+"/merges", input)
}

// auditLandings records the messages of the commits with one parent and the files of both targets, which must pass fsck.
func (s *session) auditLandings() error {
	var errs []error
	for kind, target := range map[history.Kind]*repository{history.ListLanded: s.landing.shared, history.ListFollowed: s.landing.follower} {
		errs = append(errs, s.runGitAction(func(s *session, local gitRepository) error {
			listing := history.Operation{Kind: kind, Start: s.getTime()}
			if _, err := local.runGit(nil, "fetch", "--quiet", target.getGitURL(s.pickEndpoint().URL), "main:main"); err != nil {
				return fmt.Errorf("fetch %s: %w", target.name, err)
			}
			messages, logErr := local.runGit(nil, "log", "--min-parents=1", "--max-parents=1", "--format=%s", "main")
			paths, treeErr := local.runGit(nil, "ls-tree", "--name-only", "main")
			err := errors.Join(logErr, treeErr)
			listing.Messages, listing.Paths = strings.Fields(messages), strings.Fields(paths)
			s.recordOperation(listing, err)
			return err
		}))
	}
	return errors.Join(errs...)
}
