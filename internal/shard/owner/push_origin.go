package owner

import (
	"hash/fnv"
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// pushOrigin is what a pusherRecord shows about one push of a Git client.
type pushOrigin struct {
	step     model.PushStep
	isLogged bool
	// consumed is the advertisement that the push took from the record. Its id is 0 if there was none.
	consumed pushAdvertisement
	// advertisedSeq is the newest sequence number at which the refs may have been advertised to the push, or 0.
	advertisedSeq uint64
	// isCopy is set if the record alone forbids the push.
	isCopy bool
	// hasPrevious is set if the repository has received the same updates with the same token.
	hasPrevious bool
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
func (l leader) beginPush(state *model.RepoState, request *shardapi.PushRequest) *pushOrigin {
	origin := &pushOrigin{step: l.newPushStep(state, &request.Target), requiredSeq: state.Seq}
	origin.step.UpdatesHash = hashUpdates(request.Updates)
	l.service.resends.pushers.updateRecord(&origin.step, func(record *pusherRecord) {
		record.enterTerm(l.term, state.Seq)
		origin.isLogged = l.needsLogEntry(state, record, request.IsForwarded)
		origin.readRecord(record, request)
		if !origin.isCopy && !origin.hasPrevious {
			record.putPush(&origin.step)
		}
		record.pushes[record.findPush(origin.step.UpdatesHash)].advertisedSeq = origin.advertisedSeq
	})
	return origin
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
		o.hasPrevious = previous.repository == record.repository
		o.isCopy = previous.repository.repo != o.step.Repo && previous.hasAdvertisement && lacksAdvertisement
	}
	switch {
	case request.HasMarker: // No rewind preceded its advertisement, so advertisedSeq stays 0.
	case request.IsForwarded:
		o.advertisedSeq = o.consumed.seq
	case hasUnused || !o.hasPrevious || request.Tag == model.NoTag: // Git sends one push for each advertisement.
		o.advertisedSeq = record.findNewestSeq(request.Tag)
	}
	if o.hasPrevious && !request.HasMarker {
		o.advertisedSeq = max(o.advertisedSeq, previous.advertisedSeq)
	}
	o.landedAfterSeq, o.landedUntilSeq = o.advertisedSeq, record.completeSeq
	switch {
	case o.hasPrevious:
		o.requiredSeq, o.landedAfterSeq, o.landedUntilSeq = previous.seq, previous.seq, ^uint64(0)
		// A proxy's copy can overtake the original, and the client has then been told of the rejection.
		o.isCopy = request.IsForwarded && previous.isRejected && (lacksAdvertisement || o.consumed.seq < previous.seq)
	case request.HasMarker || request.IsForwarded && lacksAdvertisement:
		o.requiredSeq = 0
	}
}

// recordOutcome records the definite outcome of a push, in which rejectedCount of its updateCount updates failed.
func (c *pusherCache) recordOutcome(origin *pushOrigin, rejectedCount, updateCount int) {
	if rejectedCount == 0 && !origin.hasPrevious {
		return
	}
	c.updateRecord(&origin.step, func(record *pusherRecord) {
		index := record.findPush(origin.step.UpdatesHash)
		if index < 0 || rejectedCount < updateCount {
			record.putPush(&origin.step)
			index = len(record.pushes) - 1
		}
		record.pushes[index].isRejected = rejectedCount > 0
	})
}

// restoreAdvertisement undoes the consumption by a copy, or by a call that the gateway may repeat.
func (c *pusherCache) restoreAdvertisement(origin *pushOrigin) {
	if origin.consumed.id != 0 {
		c.updateRecord(&origin.step, func(record *pusherRecord) { record.addAdvertisement(origin.consumed) })
	}
}
