package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/test/faults/history"
)

const (
	// targetTemporaryCount is the number of temporary repositories above which some are deleted.
	targetTemporaryCount = 24
	// maxChainDepth is more than twice the depth at which a lineage is flattened.
	maxChainDepth   = 40
	sharedNameCount = 4
	// replayWindow is the number of recent requests that may be replayed.
	replayWindow = 300
)

// repository is a repository whose creation was acknowledged. It may have been deleted since.
type repository struct {
	name, id, token string
	depth           int
	hasTTL          bool
	// isHuge excludes the repository from random forks, which would retain its files.
	isHuge bool
	// relatives are the parent and the forks.
	relatives list[*repository]
	// sent are the commits of all pushes, whatever their outcome.
	sent list[*commit]
}

func (r *repository) getRemote(endpoint *gitclient.Endpoint) gitclient.Remote {
	return gitclient.Remote{Endpoint: endpoint, Name: r.name, Token: r.token}
}

func (s *session) beginOperation(kind history.Kind, target *repository, endpoint *gitclient.Endpoint) history.Operation {
	return history.Operation{Kind: kind, Name: target.name, Repo: target.id, URL: endpoint.URL, Start: s.getTime()}
}

func (s *session) pickRepository() *repository {
	if picked := s.temporary.pickRecent(s.random, math.MaxInt); picked != nil && s.random.IntN(2) == 0 {
		return picked
	}
	return s.permanent[s.random.IntN(len(s.permanent))]
}

func (s *session) forgetRepository(deleted *repository) {
	s.temporary.removeItems(func(candidate *repository) bool { return candidate == deleted })
}

// request is a REST request and the template of its record.
type request struct {
	operation           history.Operation
	method, path, token string
	body                any
}

// sendRequest sends r once to a random node. result receives a returned repository.
func (s *session) sendRequest(r request, result *api.Repository) *history.Operation {
	endpoint, operation := s.pickEndpoint(), r.operation
	operation.URL, operation.Start = endpoint.URL, s.getTime()
	body, err := gitclient.API{Endpoint: endpoint, Token: r.token, IdempotencyKey: operation.Key}.Call(r.method, r.path, r.body)
	if err == nil && r.method != http.MethodDelete {
		if json.Unmarshal(body, result) != nil || result.Name != operation.Name {
			operation.Defect = fmt.Sprintf("the response %.300q does not describe the repository", body)
		}
		operation.Repo, operation.ParentRepo = result.ID, string(result.ParentID)
	}
	return s.recordOperation(operation, err)
}

// sendMutation repeats r under one Idempotency-Key until it is answered.
func (s *session) sendMutation(r request, result *api.Repository) *history.Operation {
	r.operation.Key = s.generateName("key")
	operation := s.repeatUntilAnswered(func() *history.Operation { return s.sendRequest(r, result) })
	if operation.Outcome == history.OK {
		s.replays.addItem(func(later *session) { later.sendRequest(r, new(api.Repository)) })
	}
	return operation
}

func (s *session) replayRequest() {
	if replay := s.replays.pickRecent(s.random, replayWindow); replay != nil {
		replay(s)
	}
}

func (s *session) buildCreation(template history.Operation) request {
	seconds := int64(template.TTL / time.Second)
	r := request{template, http.MethodPost, "/v1/repos", s.config.AdminToken, api.CreateRequest{Name: template.Name, TTLSeconds: seconds}}
	if template.Kind == history.Fork {
		body := api.ForkRequest{Name: template.Name, TTLSeconds: seconds, Commit: template.Commit}
		if template.Ref != nil {
			body.Ref = history.RefNames[*template.Ref]
		}
		r.path, r.body = "/v1/repos/"+template.ParentName+"/forks", body
	}
	return r
}

// createRepository creates or forks a repository. It returns none unless its first refs are known.
func (s *session) createRepository(template history.Operation) (*repository, *history.Operation) {
	var result api.Repository
	operation := s.sendMutation(s.buildCreation(template), &result)
	created := &repository{name: result.Name, id: result.ID, token: result.Token, hasTTL: template.TTL > 0}
	if operation.Outcome == history.OK && template.Kind == history.Fork {
		operation = s.readUntilAnswered(history.Snapshot, created)
	}
	if operation.Outcome != history.OK {
		return nil, operation
	}
	return created, operation
}

// forkRepository returns a new temporary repository, or nil.
func (s *session) forkRepository(parent *repository, template history.Operation) *repository {
	template.Kind, template.ParentName = history.Fork, parent.name
	fork, _ := s.createRepository(template)
	if fork != nil {
		fork.depth, fork.isHuge = parent.depth+1, parent.isHuge
		fork.relatives.addItem(parent)
		parent.relatives.addItem(fork)
	}
	return fork
}

func (s *session) addTemporary(created *repository) {
	if created != nil {
		s.temporary.addItem(created)
	}
}

func (s *session) forkRandomRepository() {
	parent, template := s.pickRepository(), history.Operation{Name: s.generateName("fork")}
	if parent.isHuge {
		return
	}
	switch variant := s.random.IntN(8); variant {
	case 0:
		template.TTL = time.Duration(2+s.random.IntN(8)) * time.Second
	case 1, 2:
		tip := s.readTip(parent, s.pickEndpoint())
		if tip == nil {
			return
		}
		if template.Ref = new(mainRef); variant == 2 {
			template.Commit = tip.getAncestor(s.random.IntN(5)).id.String()
		}
	}
	s.addTemporary(s.forkRepository(parent, template))
}

// extendChain forks the newest fork and pushes to the result. The previous one becomes temporary.
func (s *session) extendChain() {
	parent := s.chainTip
	if parent == nil || parent.depth >= maxChainDepth {
		parent = s.permanent[0]
	}
	if fork := s.forkRepository(parent, history.Operation{Name: s.generateName(fmt.Sprint("depth", parent.depth+1))}); fork != nil {
		s.sendPush(fork, s.pickEndpoint(), pushOptions{refs: []int{mainRef}})
		s.addTemporary(s.chainTip)
		s.chainTip = fork
	} else { // A forced recovery has dropped the parent.
		s.addTemporary(s.chainTip)
		s.chainTip = nil
	}
}

// forkHugeRepository leaves a fork that inherits tens of megabytes from a deleted parent.
func (s *session) forkHugeRepository() {
	if parent, _ := s.createRepository(history.Operation{Kind: history.Create, Name: s.generateName("huge")}); parent != nil {
		parent.isHuge = true
		s.sendPush(parent, s.pickEndpoint(), pushOptions{refs: []int{mainRef}, fileBytes: s.pickHugeSize()})
		s.addTemporary(s.forkRepository(parent, history.Operation{Name: s.generateName("huge-fork")}))
		s.deleteRepository(parent)
	}
}

func (s *session) deleteExcessRepository() {
	if candidates := s.temporary.copyItems(); len(candidates) > targetTemporaryCount {
		s.deleteRepository(candidates[s.random.IntN(len(candidates))])
	}
}

// deleteRepository reads the refs first, so that the deletion cannot hide a lost push. It leaves
// a repository that stays unreadable to the audit.
func (s *session) deleteRepository(target *repository) {
	if s.readUntilAnswered(history.Read, target).IsTransient() {
		return
	}
	template := history.Operation{Kind: history.Delete, Name: target.name, Repo: target.id}
	if !s.sendMutation(request{template, http.MethodDelete, "/v1/repos/" + target.name, target.token, nil}, nil).IsTransient() {
		s.forgetRepository(target)
	}
}

func (s *session) lookUpName(name string) *history.Operation {
	template := history.Operation{Kind: history.Lookup, Name: name}
	return s.sendRequest(request{template, http.MethodGet, "/v1/repos/" + name, s.config.AdminToken, nil}, new(api.Repository))
}

func (w *Workload) getSharedName(index int) string {
	return fmt.Sprintf("%s/shared-%d", w.namespace, index)
}

// useSharedName races on a few names that are deleted and reused. Some requests are sent once
// and without a key, so that a refusal is final.
func (s *session) useSharedName() {
	pickName := func() string { return s.getSharedName(s.random.IntN(sharedNameCount)) }
	name, parent := pickName(), s.permanent[s.random.IntN(len(s.permanent))]
	deletion := request{history.Operation{Kind: history.Delete, Name: name}, http.MethodDelete, "/v1/repos/" + name, s.config.AdminToken, nil}
	switch s.random.IntN(8) {
	case 0:
		created, _ := s.createRepository(history.Operation{Kind: history.Create, Name: name})
		s.addTemporary(created)
	case 1:
		s.addTemporary(s.forkRepository(parent, history.Operation{Name: name}))
	case 2:
		s.addTemporary(s.forkRepository(&repository{name: name}, history.Operation{Name: s.generateName("fork")}))
	case 3:
		s.sendRequest(s.buildCreation(history.Operation{Kind: history.Fork, Name: name, ParentName: parent.name}), new(api.Repository))
	case 4:
		s.sendMutation(deletion, nil)
	case 5:
		s.sendRequest(deletion, nil)
	}
	s.lookUpName(name)
}

// revokeToken uses a new token before and after its revocation, and again in later replays. The uses
// of a token that is derived from a namespace token are recorded under the id of the latter.
func (s *session) revokeToken() {
	target := s.pickRepository()
	input := api.TokenRequest{Repo: target.name, Access: api.AccessRead}
	if s.random.IntN(4) == 0 {
		input = api.TokenRequest{Namespace: s.namespace, Access: api.AccessRead}
		if s.random.IntN(2) == 0 {
			input.Access = api.AccessWrite
		}
	}
	token, err := s.mintToken(s.config.AdminToken, input)
	if err != nil {
		return
	}
	secrets := []string{token.Token}
	if input.Access == api.AccessWrite {
		derived, err := s.mintToken(token.Token, api.TokenRequest{Repo: target.name, Access: api.AccessRead})
		if err == nil {
			secrets = append(secrets, derived.Token)
		}
	}
	useToken := func(current *session) {
		for _, secret := range secrets {
			endpoint := current.pickEndpoint()
			operation := current.beginOperation(history.UseToken, target, endpoint)
			operation.TokenID = token.ID
			_, err := gitclient.Remote{Endpoint: endpoint, Name: target.name, Token: secret}.ListRefs()
			current.recordOperation(operation, err)
		}
	}
	useToken(s)
	revocation := request{history.Operation{Kind: history.Revoke, Name: input.Repo, TokenID: token.ID}, http.MethodDelete, "/v1/tokens/" + token.ID, s.config.AdminToken, nil}
	s.repeatUntilAnswered(func() *history.Operation {
		defer useToken(s)
		return s.sendRequest(revocation, nil)
	})
	s.replays.addItem(useToken)
}

func (s *session) mintToken(callerToken string, input api.TokenRequest) (token api.Token, err error) {
	body, err := gitclient.API{Endpoint: s.pickEndpoint(), Token: callerToken}.Call(http.MethodPost, "/v1/tokens", input)
	if err == nil {
		err = json.Unmarshal(body, &token)
	}
	return token, err
}
