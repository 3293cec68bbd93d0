package owner

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// precedesFirstRewind reports whether the next rewind of a ref would set state.FirstRewindSeq.
func (l leader) precedesFirstRewind(state *model.RepoState) bool {
	return state.FirstRewindSeq == 0 && l.service.config.Directory.GetClusterVersion() >= model.ClusterVersion3
}

func (l leader) newPushStep(state *model.RepoState, target *shardapi.Target) model.PushStep {
	return model.PushStep{Name: target.Name, Token: target.TokenID, Epoch: model.GetRecoveryEpoch(l.term), Repo: state.ID, Seq: state.Seq}
}

// needsLogEntry reports whether the next owner needs a step of the pusher of record to distinguish a copy from a new push.
// A copy takes a proxy, and a new push resembles one only after a rewind or after a push to another repository of its name.
func (l leader) needsLogEntry(state *model.RepoState, record *pusherRecord, isForwarded bool) bool {
	return l.service.config.Directory.GetClusterVersion() >= model.ClusterVersion4 &&
		(isForwarded || state.FirstRewindSeq != 0 || record.hasPushToOtherRepository())
}

// recordPushAdvertisement must follow the listing of the refs. It sets the tag and the log index of response.
func (l leader) recordPushAdvertisement(ctx context.Context, id model.RepoID, call *shardapi.AdvertiseCall, response *shardapi.AdvertiseResponse) error {
	var state *model.RepoState
	var step model.PushStep
	var stored catalog.Pusher
	err := l.viewCatalog(ctx, func(c *catalog.Catalog) error {
		response.Index = c.GetAppliedIndex()
		repository, err := c.GetLiveRepository(id)
		if err == nil {
			state = new(repository.GetActorState())
			step = l.newPushStep(state, &call.Target)
			stored = c.GetPusher(&step)
		}
		return err
	})
	if status.GetCode(err) == status.NotFound {
		return status.Errorf(status.Unavailable, "%v", err) // Another repository may have the name by now.
	} else if err != nil {
		return err
	}
	isLogged, hasPush := false, false
	step.AdvertisementID = cmp.Or(call.AdvertisementID, rand.Uint64()|1)
	l.service.resends.pushers.updateRecord(&step, func(record *pusherRecord) {
		record.enterTerm(l.term, state.Seq)
		record.mergeStored(&stored)
		isLogged = l.needsLogEntry(state, record, call.Client.IsForwarded)
		if call.Client.EchoesTag && state.Format == object.SHA1 {
			step.Tag, step.TagSeq = record.tag, record.tagSeq
			hasPush = (record.hasStoredPush || len(record.pushes) > 0) && record.lastPushSeq >= record.tagSeq
		}
	})
	if hasPush {
		if err := l.advanceTag(ctx, state, &step); err != nil {
			return err
		}
	}
	response.Advertisement.Tag = step.Tag
	if !isLogged {
		l.service.resends.pushers.applyStep(&step)
		return nil
	}
	transport.EndInline(ctx)
	return l.logPushSteps([]model.PushStep{step}, nil)
}

// logPushSteps commits steps that have changed no ref, so no error is status.OutcomeUnknown.
func (l leader) logPushSteps(steps []model.PushStep, landingIndexes []int) error {
	_, err := l.propose(&catalog.Command{PushSteps: steps, ForwardedLandings: landingIndexes})
	if status.GetCode(err) == status.OutcomeUnknown {
		return status.Errorf(status.Unavailable, "log the steps of a push: %v", err)
	}
	return err
}

// addPushStep adds to command what the next owner needs to recognize a copy of the accepted push of origin.
// A landing that left its branch unchanged has no ref event, so it needs a row even without a forwarding header.
func (l leader) addPushStep(command *catalog.Command, origin *pushOrigin, result *model.PushResult) {
	lacksEvent := slices.ContainsFunc(result.Landings, func(landing model.Landing) bool { return landing.Old == landing.New })
	needsRow := (origin.isForwardedLanding || lacksEvent) && l.service.config.Directory.GetClusterVersion() >= model.ClusterVersion4
	if needsRow {
		command.ForwardedLandings = append(command.ForwardedLandings, len(command.PushSteps))
	}
	if needsRow || origin.isLogged {
		command.PushSteps = append(command.PushSteps, origin.step)
	}
}

// logRejectedPush keeps the next owner from giving a copy the advertisement that the push of origin consumed.
// The rejection of a landing is definite only with its row, because its copy has no old id to compare.
// The row's entry stores response under the attempt of call. After a failover the gateway resolves that
// attempt, because the next owner would take a repeated call for a copy. response is nil if the rejection is an error.
func (l leader) logRejectedPush(origin *pushOrigin, call *shardapi.PushCall, response *shardapi.WriteResponse) error {
	step := origin.step
	step.IsRejected = true
	if origin.hasLanding && l.service.config.Directory.GetClusterVersion() >= model.ClusterVersion4 {
		command := &catalog.Command{PushSteps: []model.PushStep{step}, ForwardedLandings: []int{0}}
		if response == nil {
			return l.logPushSteps(command.PushSteps, command.ForwardedLandings)
		}
		command.PutIdempotencyRecord = response.Result
		_, err := l.proposeAttempt(command, call.Attempt, nil)
		return err
	}
	if call.Request.IsForwarded && origin.isLogged && origin.consumed.id != 0 {
		_ = l.logPushSteps([]model.PushStep{step}, nil) // The rejection is definite even if this fails.
	}
	return nil
}

// advanceTag inverts the tag of step if a push with that tag may have been undone, so that its copy matches no later advertisement.
func (l leader) advanceTag(ctx context.Context, state *model.RepoState, step *model.PushStep) error {
	if state.FirstRewindSeq == 0 || step.TagSeq >= state.Seq {
		return nil
	}
	transport.EndInline(ctx) // Another call may be loading the history.
	isUndone, err := l.runCopySearch(ctx, state, step.Token, func(search *copySearch) (bool, error) {
		return search.hasUndoneUpdate(step.TagSeq)
	})
	if isUndone && err == nil {
		step.Tag, step.TagSeq = step.Tag.Invert(), state.Seq
	}
	return err
}
