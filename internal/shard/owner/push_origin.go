package owner

import (
	"hash/fnv"
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
)

// pushOrigin is what a pusherRecord shows about one push of a Git client.
type pushOrigin struct {
	step     model.PushStep
	isLogged bool
	// hasLanding is set if an update is a landing, and isForwardedLanding if it also came through an HTTP proxy.
	hasLanding, isForwardedLanding bool
	// consumed is the advertisement that the push took from the record. Its id is 0 if there was none.
	consumed pushAdvertisement
	// advertisedSeq is the newest sequence number at which the refs may have been advertised to the push, or 0.
	advertisedSeq uint64
	// isCopy is set if the record alone forbids the push.
	isCopy bool
	// isUnrecorded is set for such a copy if the record has no receivedPush that counts it.
	isUnrecorded bool
	// hasPrevious is set if an earlier push of the same updates with the same token may have been applied.
	hasPrevious bool
	// hasLanded is set if that push is known to have been applied, and its only update is a landing.
	hasLanded bool
	// wasRejected is set if the last push of the same updates with the same token was rejected, at or after rejectedSeq.
	wasRejected bool
	rejectedSeq uint64
	// If there is a sign of an original, a search must cover the effects after requiredSeq. Otherwise it is step.Seq.
	requiredSeq uint64
	// The original of a landing is in (landedAfterSeq, landedUntilSeq].
	landedAfterSeq, landedUntilSeq uint64
}

// isGitPush reports whether request follows an advertisement, which a REST write does not.
func isGitPush(request *shardapi.PushRequest) bool {
	return request.Landing == nil && (request.FollowsAdvertisement || slices.ContainsFunc(request.Updates, protocol.IsLanding))
}

// hashUpdates is equal on every node, and never 0.
func hashUpdates(updates []model.RefUpdate) uint64 {
	hash := fnv.New64a()
	var buffer []byte
	for index := range updates {
		update := &updates[index]
		buffer = append(append(append(buffer[:0], update.Old.Bytes()...), update.New.Bytes()...), update.Name...)
		_, _ = hash.Write(append(buffer, 0))
	}
	return max(hash.Sum64(), 1)
}

// beginPush records that request is about to be decided on state.
func (l leader) beginPush(state *model.RepoState, request *shardapi.PushRequest) (*pushOrigin, error) {
	origin := &pushOrigin{step: l.newPushStep(state, &request.Target), requiredSeq: state.Seq}
	origin.step.UpdatesHash, origin.step.AppliedAfterSeq = hashUpdates(request.Updates), state.Seq
	origin.hasLanding = slices.ContainsFunc(request.Updates, protocol.IsLanding)
	origin.isForwardedLanding = request.IsForwarded && origin.hasLanding
	var stored catalog.Pusher
	var landing *catalog.ForwardedLanding
	err := l.replica.ViewCatalog(func(c *catalog.Catalog) error {
		stored = c.GetPusher(&origin.step)
		if origin.hasLanding {
			landing = c.GetForwardedLanding(&origin.step)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.service.resends.pushers.updateRecord(&origin.step, func(record *pusherRecord) {
		record.enterTerm(l.term, state.Seq)
		record.mergeStored(&stored)
		record.restoreLanding(origin.step, landing)
		origin.isLogged = l.needsLogEntry(state, record, request.IsForwarded)
		origin.readRecord(record, request)
		if !origin.isCopy && !origin.hasPrevious {
			record.putPush(&origin.step)
		}
		if index := record.findPush(origin.step.UpdatesHash); index >= 0 {
			record.pushes[index].advertisedSeq = origin.advertisedSeq
			record.pushes[index].undecidedCount++
		} else {
			origin.isUnrecorded = true
		}
	})
	return origin, nil
}

// readRecord consumes an advertisement of record for request, and sets the fields that follow o.isLogged.
func (o *pushOrigin) readRecord(record *pusherRecord, request *shardapi.PushRequest) {
	hasUnused := len(record.unused) > 0
	o.consumed = record.takeAdvertisement(request.Tag)
	o.step.AdvertisementID = o.consumed.id
	lacksAdvertisement := o.consumed.id == 0
	var previous receivedPush
	if index := record.findPush(o.step.UpdatesHash); index >= 0 {
		previous = record.pushes[index]
	}
	isRepeated := previous.repository == record.repository
	o.hasPrevious = isRepeated && (previous.isApplied || previous.undecidedCount != 0)
	o.wasRejected, o.rejectedSeq = previous.isRejected && isRepeated, previous.seq
	switch {
	case isRepeated: // A proxy's copy can overtake the original, and the client has then been told of the rejection.
		o.isCopy = request.IsForwarded && previous.isRejected && (lacksAdvertisement || o.consumed.seq < previous.seq)
	case previous.updatesHash == 0: // The record may have lost the original, and the events of its repository are out of reach.
		o.isCopy = request.IsForwarded && lacksAdvertisement && record.hasStoredOtherPush
	default:
		o.isCopy = previous.repository.repo != o.step.Repo && lacksAdvertisement && (previous.hasAdvertisement || previous.isApplied && request.IsForwarded)
	}
	switch {
	case request.HasMarker: // No rewind preceded its advertisement, so advertisedSeq stays 0.
	case request.IsForwarded:
		o.advertisedSeq = o.consumed.seq
	case hasUnused || !o.hasPrevious || request.Tag == model.NoTag: // Git sends one push for each advertisement.
		o.advertisedSeq = record.findNewestSeq(request.Tag)
	}
	if isRepeated && !request.HasMarker {
		o.advertisedSeq = max(o.advertisedSeq, previous.advertisedSeq)
	}
	o.landedUntilSeq = record.completeSeq
	// Without a catalog.ForwardedLanding, an original that record lacks can precede the advertisement of another command.
	if request.IsForwarded && o.isLogged {
		o.landedAfterSeq = o.advertisedSeq
	}
	switch {
	case o.hasPrevious:
		o.requiredSeq, o.landedAfterSeq, o.landedUntilSeq = previous.seq, previous.seq, ^uint64(0)
		if slices.ContainsFunc(request.Updates, protocol.IsLanding) {
			o.step.AppliedAfterSeq, o.hasLanded = previous.seq, previous.isApplied && len(request.Updates) == 1
		}
	case request.HasMarker || request.IsForwarded && lacksAdvertisement && o.isLogged: // Without the log, every failover loses the advertisement.
		o.requiredSeq = 0
	case o.wasRejected && o.hasLanding && len(request.Updates) == 1:
		o.requiredSeq = previous.seq
	}
}

// recordOutcome records the definite outcome of a push, in which rejectedCount of its updateCount updates failed.
func (c *pusherCache) recordOutcome(origin *pushOrigin, rejectedCount, updateCount int) {
	c.updateRecord(&origin.step, func(record *pusherRecord) {
		if rejectedCount < updateCount {
			record.putPush(&origin.step).isApplied = true
		}
		if index := record.findPush(origin.step.UpdatesHash); index >= 0 {
			record.pushes[index].isRejected = rejectedCount > 0
			record.pushes[index].undecidedCount--
		}
	})
}

// cancelPush undoes beginPush for a copy, or for a call that the gateway may repeat.
func (c *pusherCache) cancelPush(origin *pushOrigin, mayBeApplied bool) {
	c.updateRecord(&origin.step, func(record *pusherRecord) {
		if origin.consumed.id != 0 {
			record.addAdvertisement(origin.consumed)
		}
		if index := record.findPush(origin.step.UpdatesHash); index >= 0 && !mayBeApplied && !origin.isUnrecorded {
			record.pushes[index].undecidedCount--
		}
	})
}
