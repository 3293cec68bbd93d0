package workload

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/test/faults/history"
)

// commitOverREST creates a commit from a file change, and repeats the request under one
// Idempotency-Key until it is answered. All attempts together are recorded as one push, and each
// failed one also by itself, without updates.
func (s *session) commitOverREST() {
	target := s.pickRepository()
	refs, _ := s.readRefs(history.Read, target, s.pickEndpoint())
	if s.commits.findCommit(refs.Find(history.RefNames[mainRef])) == nil {
		return
	}
	body, updates := s.buildPush(target, refs, pushOptions{refs: []int{mainRef}})
	input, key := s.describeCommit(s.commits.findCommit(body.Updates[0].New)), s.generateName("key")
	send := func(endpoint *gitclient.Endpoint) (defect string, err error) {
		caller := gitclient.API{Endpoint: endpoint, Token: target.token, IdempotencyKey: key}
		response, err := caller.Call(http.MethodPost, "/v1/repos/"+target.name+"/commits", input)
		var created api.Commit
		if err == nil && (json.Unmarshal(response, &created) != nil || created.ID != updates[0].New) {
			defect = fmt.Sprintf("the response %.300q does not describe commit %s", response, updates[0].New)
		}
		return defect, err
	}

	push := history.Operation{Kind: history.Push, Name: target.name, Repo: target.id, Updates: updates, Start: s.getTime(), IsRESTCommit: true}
	var err error
	wasUnanswered := false
	push.Outcome = s.repeatUntilAnswered(func() *history.Operation {
		endpoint := s.pickEndpoint()
		attempt := s.beginOperation(history.Push, target, endpoint)
		attempt.IsRESTCommit = true
		if push.Defect, err = send(endpoint); !wasUnanswered {
			push.URL = endpoint.URL // An unknown outcome belongs to the first node that did not answer.
		}
		if gitclient.GetStatus(err) == http.StatusBadRequest {
			push.Defect = history.MissingObjectsDefect
			return &history.Operation{Outcome: history.MissingObject}
		}
		attempt.Outcome = classifyError(err)
		if wasUnanswered = wasUnanswered || attempt.Outcome == history.Unknown; attempt.IsTransient() {
			attempt.Outcome = history.Failed // Only push can take effect.
			s.recordOperation(attempt, err)
		}
		return &attempt
	}).Outcome
	switch {
	case err == nil && s.rollback.Load() != nil: // A replay could apply the commit again.
	case err == nil:
		s.replays.addItem(func(later *session) {
			if defect, err := send(later.pickEndpoint()); defect != "" || classifyError(err) == history.NameExists {
				defect = fmt.Sprintf("a replay does not return commit %s; %s", updates[0].New, defect)
				later.recordOperation(history.Operation{Kind: history.Push, Outcome: history.Failed, Name: target.name, Defect: defect}, err)
			}
		})
	case classifyError(err) == history.NameExists:
		push.Outcome, updates[0].IsRejected = history.Stale, true
	case wasUnanswered:
		push.Outcome = history.Unknown
	}
	s.recordOperation(push, err)
}

// describeCommit returns the request from which the server derives expected.
func (s *session) describeCommit(expected *commit) api.CommitRequest {
	file, _ := s.commits.findObject(expected.blob)
	return api.CommitRequest{
		Branch: history.RefNames[mainRef], ExpectedParent: expected.parent.id.String(), Message: commitMessage,
		Author:  api.Signature{Name: authorName, Email: authorEmail, Time: time.Unix(expected.getUnixTime(), 0).UTC()},
		Changes: []api.FileChange{{Path: fmt.Sprint("file-", slices.Index(expected.files[:], expected.blob)), ContentBase64: file.Content}},
	}
}
