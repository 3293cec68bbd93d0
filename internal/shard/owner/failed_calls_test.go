package owner

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// writeCase is a write whose repositories have been prepared.
type writeCase struct {
	send func() error
	// readState returns what clients see. It equals appliedState if the write was applied exactly once.
	readState    func() any
	appliedState any
	// checkApplied, if not nil, runs after all faults, so that the background calls that it causes receive none.
	checkApplied func()
}

// repositoryView is the zero value for a repository that does not exist.
type repositoryView struct {
	exists, isReadOnly bool
	// content is that of the file in the advertised tip of main.
	content        string
	refUpdateCount int
}

func (c *routedCluster) readView(target shardapi.Target) repositoryView {
	repository := c.findRepository(target)
	if repository == nil {
		return repositoryView{}
	}
	view := repositoryView{exists: true, isReadOnly: repository.ReadOnly, refUpdateCount: len(c.listEvents(target).Updates)}
	if refs := c.listRefs(target); len(refs) > 0 {
		view.content = c.readFile(target, refs[0].ID)
	}
	return view
}

func (c *routedCluster) readFile(target shardapi.Target, commit object.ID) string {
	return c.readContent(target, "/raw?path=file&ref="+commit.String())
}

func (c *routedCluster) newWriteCase(target shardapi.Target, applied repositoryView, send func() error) writeCase {
	return writeCase{send: send, readState: func() any { return c.readView(target) }, appliedState: applied}
}

// newCommitPush moves main from parent to a commit whose file has content.
func newCommitPush(target shardapi.Target, parent object.ID, content string) *shardapi.PushRequest {
	var builder gittest.PackBuilder
	update := model.RefUpdate{Name: "refs/heads/main", Old: parent, New: builder.AddCommit([]byte(content), parent)}
	return &shardapi.PushRequest{Target: target, Updates: []model.RefUpdate{update}, Pack: builder.Encode()}
}

// sendPush converts the report of a push with one update to an error.
func (c *routedCluster) sendPush(request *shardapi.PushRequest) error {
	result, err := c.router.Push(c.t.Context(), request)
	if err != nil {
		return err
	}
	switch reason := cmp.Or(result.UnpackError, cmp.Or(result.Rejections...)); reason {
	case "":
		return nil
	case protocol.PossibleCopyReason:
		return status.Errorf(status.OutcomeUnknown, "%s", reason)
	default:
		return status.Errorf(status.Conflict, "%s", reason)
	}
}

func (c *routedCluster) requirePush(request *shardapi.PushRequest) object.ID {
	require.NoError(c.t, c.sendPush(request))
	return request.Updates[0].New
}

// createWithCommit returns a repository in shard 1 whose file has the content "base".
func (c *routedCluster) createWithCommit() (shardapi.Target, object.ID) {
	target := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1)})
	return target, c.requirePush(newCommitPush(target, object.ID{}, "base"))
}

// requireForkSurvivesPurge also checks the pins, because a cached layer would hide the loss of one.
func (c *routedCluster) requireForkSurvivesPurge(fork, parent shardapi.Target) {
	expected := c.readView(fork)
	require.NoError(c.t, c.router.Purge(c.t.Context(), parent, nil))
	for _, ancestor := range c.findRepository(fork).State.Lineage.Ancestors {
		isRetained := queryCatalog(c.t, c.waitForLeader(1), func(state *catalog.Catalog) bool { return state.RetainsVersion(ancestor.Repo, ancestor.Seq) })
		if !isRetained { // Housekeeping may have copied the ancestor's objects to the fork.
			require.NotContains(c.t, c.findRepository(fork).State.Lineage.Ancestors, ancestor)
		}
	}
	require.Equal(c.t, expected, c.readView(fork))
}

func (c *routedCluster) requireRestorable(target shardapi.Target, base object.ID) {
	require.NoError(c.t, getError(c.router.Restore(c.t.Context(), target, 0, nil)))
	require.Equal(c.t, "base", c.readFile(target, base))
}

func getError[R any](_ R, err error) error { return err }

func prepareFork(c *routedCluster, ref string) writeCase {
	parent, _ := c.createWithCommit()
	request := &shardapi.CreateRequest{Target: c.newTarget(2), Parent: &parent, Ref: ref}
	write := c.newWriteCase(request.Target, repositoryView{exists: true, content: "base"}, func() error {
		return getError(c.router.Create(c.t.Context(), request))
	})
	write.checkApplied = func() { c.requireForkSurvivesPurge(request.Target, parent) }
	return write
}

func preparePush(c *routedCluster, configure func(*shardapi.PushRequest)) writeCase {
	target, base := c.createWithCommit()
	request := newCommitPush(target, base, "pushed")
	configure(request)
	return c.newWriteCase(target, repositoryView{exists: true, content: "pushed", refUpdateCount: 2}, func() error { return c.sendPush(request) })
}

func prepareRevocation(c *routedCluster, tokenShard, observedShard model.ShardID) writeCase {
	token := model.NewTokenID(tokenShard)
	return writeCase{
		send: func() error {
			return c.router.RevokeTokenAndDerived(c.t.Context(), token, time.Now().Add(time.Hour).UnixMilli(), nil, nil)
		},
		readState: func() any {
			return status.GetCode(getError(c.router.Get(c.t.Context(), shardapi.Target{Name: c.newTarget(observedShard).Name, TokenID: token})))
		},
		appliedState: status.Unauthenticated,
	}
}

var writeCases = map[string]func(*routedCluster) writeCase{
	"create": func(c *routedCluster) writeCase {
		request := &shardapi.CreateRequest{Target: c.newTarget(1), DefaultBranch: "main"}
		return c.newWriteCase(request.Target, repositoryView{exists: true}, func() error { return getError(c.router.Create(c.t.Context(), request)) })
	},
	"update": func(c *routedCluster) writeCase {
		target := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1)})
		return c.newWriteCase(target, repositoryView{exists: true, isReadOnly: true}, func() error {
			return getError(c.router.Update(c.t.Context(), target, model.RepoSettings{ReadOnly: new(true)}, nil))
		})
	},
	"fork":          func(c *routedCluster) writeCase { return prepareFork(c, "") },
	"fork of a ref": func(c *routedCluster) writeCase { return prepareFork(c, "main") },
	"push": func(c *routedCluster) writeCase {
		return preparePush(c, func(request *shardapi.PushRequest) { request.FollowsAdvertisement = true })
	},
	"large push": func(c *routedCluster) writeCase {
		return preparePush(c, func(request *shardapi.PushRequest) {
			*request = c.nodes[1].spoolPack(&shardapi.PushCall{Request: *request}).Request
		})
	},
	"landing": func(c *routedCluster) writeCase {
		return preparePush(c, func(request *shardapi.PushRequest) {
			request.Updates[0].Name, request.Updates[0].Old = protocol.LandingPrefix+"main", object.ID{}
			request.Landing = newLandingOptions(model.StrategySquash)
		})
	},
	"landing from the parent": func(c *routedCluster) writeCase {
		parent, base := c.createWithCommit()
		fork := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(2), Parent: &parent})
		update := model.RefUpdate{Name: protocol.LandingPrefix + "main", New: c.requirePush(newCommitPush(parent, base, "pushed"))}
		request := &shardapi.PushRequest{Target: fork, Updates: []model.RefUpdate{update}, Landing: &model.LandingOptions{ParentRef: "refs/heads/main"}}
		write := c.newWriteCase(fork, repositoryView{exists: true, content: "pushed", refUpdateCount: 1}, func() error { return c.sendPush(request) })
		write.checkApplied = func() { c.requireForkSurvivesPurge(fork, parent) }
		return write
	},
	"delete": func(c *routedCluster) writeCase {
		target, base := c.createWithCommit()
		write := c.newWriteCase(target, repositoryView{}, func() error { return c.router.Delete(c.t.Context(), target, nil) })
		write.checkApplied = func() { c.requireRestorable(target, base) }
		return write
	},
	// A second application would purge the earlier holder of the name.
	"purge": func(c *routedCluster) writeCase {
		target, base := c.createWithCommit()
		require.NoError(c.t, c.router.Delete(c.t.Context(), target, nil))
		c.createRepository(shardapi.CreateRequest{Target: target})
		write := c.newWriteCase(target, repositoryView{}, func() error { return c.router.Purge(c.t.Context(), target, nil) })
		write.checkApplied = func() { c.requireRestorable(target, base) }
		return write
	},
	"restore": func(c *routedCluster) writeCase {
		target, _ := c.createWithCommit()
		expected := c.readView(target)
		require.NoError(c.t, c.router.Delete(c.t.Context(), target, nil))
		return c.newWriteCase(target, expected, func() error { return getError(c.router.Restore(c.t.Context(), target, 0, nil)) })
	},
	"revoke a repository token":                  func(c *routedCluster) writeCase { return prepareRevocation(c, 1, 1) },
	"revoke a namespace token in a remote shard": func(c *routedCluster) writeCase { return prepareRevocation(c, model.SystemShard, 1) },
	"revoke a namespace token in a local shard":  func(c *routedCluster) writeCase { return prepareRevocation(c, model.SystemShard, 2) },
	"collect garbage": func(c *routedCluster) writeCase {
		target, base := c.createWithCommit()
		garbage := c.requirePush(newCommitPush(target, base, "garbage"))
		c.requirePush(&shardapi.PushRequest{Target: target, Updates: []model.RefUpdate{{Name: "refs/heads/main", Old: garbage, New: base}}})
		return writeCase{
			send: func() error {
				return getError(c.router.CollectGarbage(c.t.Context(), shardapi.CollectCall{Target: target, IsImmediate: true}))
			},
			readState:    func() any { return []string{c.readView(target).content, c.readFile(target, garbage)} },
			appliedState: []string{"base", ""},
		}
	},
}

// writeChecker repeats one kind of write on new repositories.
type writeChecker struct {
	*routedCluster
	prepare       func(*routedCluster) writeCase
	injectedCount int
	finalChecks   []func()
}

// CheckWrite sends a new write with the faults of plan, and compares its report with its effect.
func (c *writeChecker) checkWrite(plan faultPlan) *faultRun {
	write := c.prepare(c.routedCluster)
	initialState := write.readState()
	require.NotEqual(c.t, write.appliedState, initialState)
	c.resetRouter()
	run, err := c.runWithFaults(plan, write.send)
	c.injectedCount += run.injectedCount
	description := fmt.Sprintf("plan: %v\ncalls: %v\nerror: %v", plan, run.calls, err)
	state := write.readState()
	switch {
	case err == nil || plan.isTransient():
		require.NoError(c.t, err, description)
		require.Equal(c.t, write.appliedState, state, "a success was not applied exactly once\n%s", description)
	case status.GetCode(err) == status.OutcomeUnknown:
		require.Contains(c.t, []any{initialState, write.appliedState}, state, description)
		return run
	default:
		require.Equal(c.t, initialState, state, "a refusal changed the state\n%s", description)
		require.NoError(c.t, write.send(), "a refused write cannot be repeated\n%s", description)
	}
	for _, deliverAttempt := range run.lostAttempts {
		_ = deliverAttempt(c.t.Context()) // No caller waits for the response to a delayed request.
	}
	require.Equal(c.t, write.appliedState, write.readState(), description)
	if write.checkApplied != nil {
		c.finalChecks = append(c.finalChecks, write.checkApplied)
	}
	return run
}

// checkFaults fails each of calls in mode. A call that only such a fault causes, such as Resolve, then fails too, in every mode.
func (c *writeChecker) checkFaults(calls []callID, mode faultMode) {
	isCovered := map[string]bool{}
	for _, call := range calls {
		isCovered[call.name] = true
	}
	for _, first := range calls {
		for _, second := range c.checkWrite(faultPlan{first: mode}).calls {
			if isCovered[second.name] {
				continue
			}
			isCovered[second.name] = true
			for _, secondMode := range faultModes {
				c.checkWrite(faultPlan{first: mode, second: secondMode})
			}
		}
	}
}

// The invariants also hold if a fault hits a background task or is not reached.
func TestWrites_reportTheirOutcomeWhicheverCallFails(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, prepare := range writeCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &writeChecker{routedCluster: startRoutedCluster(t), prepare: prepare}
			calls := c.checkWrite(nil).calls
			for _, mode := range faultModes {
				c.checkFaults(calls, mode)
			}
			for _, check := range c.finalChecks {
				check()
			}
			require.GreaterOrEqual(t, c.injectedCount, 2*len(faultModes), "every write has a call to its owner and a proposal")
			t.Logf("injected %d faults; calls without a fault: %v", c.injectedCount, calls)
		})
	}
}
