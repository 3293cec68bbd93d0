package uploadpack

import (
	"strconv"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

const lookupCost revwalk.Cost = 200

// fetch answers one round of negotiation, with a pack if the round is the last.
func (e *exchange) fetch(omitsPack bool) error {
	if len(e.request.Wants) == 0 && !e.request.WaitForDone {
		return nil
	}
	if err := e.resolveWants(); err != nil {
		return err
	}
	if err := e.resolveClientCommits(); err != nil {
		return err
	}
	if sendsPack, err := e.negotiate(); err != nil || !sendsPack {
		return err
	}
	if omitsPack {
		e.response.SideBand = e.request.SideBand
		return nil
	}
	counterparts := &counterpartLog{store: e.Store}
	defer counterparts.release()
	e.encoder = objectEncoder{store: e.Store, walker: e.walker, cache: e.RebuiltEntries}
	e.selection.RecordCounterpart, e.selection.MeasureDelta = counterparts.addPair, e.encoder.measureDelta
	e.shared = sharedSpools{environment: e.environment}
	defer e.shared.release()
	derived, err := e.selectObjects()
	if err != nil {
		return err
	}
	if derived != nil {
		defer derived.release()
	}
	plan, err := e.buildPlan(derived, counterparts)
	if err == nil {
		e.setPlan(plan)
	}
	return err
}

func (e *exchange) setPlan(plan *model.Plan) {
	e.response.Plan, e.response.SideBand = plan, e.request.SideBand
	if e.request.SideBand && !e.request.NoProgress {
		progress := "Enumerating objects: " + strconv.Itoa(int(plan.ObjectCount)) + ", done.\n"
		e.response.Prefix = pktline.AppendBand(e.response.Prefix, pktline.ProgressBand, []byte(progress))
	}
}

// resolveWants accepts any visible object, because a ref may have moved since it was advertised.
func (e *exchange) resolveWants() error {
	hidden, err := e.Visibility.SelectHidden(e.request.Wants)
	if err != nil {
		return err
	}
	var wantedCommits revwalk.Set
	for _, id := range e.request.Wants {
		location, found := e.Store.Find(id)
		if !found || hidden.Contains(location) {
			return newRequestError("upload-pack: not our ref %s", e.request.Format.AppendHex(nil, id))
		}
		location, err := e.walker.Peel(location, &e.wantedTags)
		switch {
		case err != nil:
			return err
		case e.Store.GetType(location) != object.TypeCommit:
			e.wantedObjects.Add(location)
		case len(e.request.Wants) == 1 || wantedCommits.Add(location):
			e.commits.Include = append(e.commits.Include, location)
		}
	}
	return nil
}

// resolveClientCommits records the haves and shallow commits that this repository knows.
func (e *exchange) resolveClientCommits() error {
	hidden, err := e.Visibility.SelectHiddenCommits(e.request.Haves, e.request.Shallows)
	if err != nil {
		return err
	}
	for _, id := range e.request.Haves {
		if commit, found := e.findCommit(id); found && !hidden.Contains(commit) {
			e.common, e.commits.Exclude = append(e.common, id), append(e.commits.Exclude, commit)
		}
	}
	for _, id := range e.request.Shallows {
		if commit, found := e.findCommit(id); found && !hidden.Contains(commit) {
			e.commits.Grafts.Add(commit)
		}
	}
	return nil
}

func (e *exchange) findCommit(id object.ID) (odb.Location, bool) {
	location, found := e.Store.Find(id)
	return location, found && e.Store.GetType(location) == object.TypeCommit
}

// selectObjects fills e.selection. The result, unless nil, holds entries for part of it.
func (e *exchange) selectObjects() (*derivedEntries, error) {
	e.commits.OrdersByPack = len(e.commits.Exclude) > 0
	derived, err := e.selectDerivedObjects()
	if err != nil {
		return nil, err
	}
	if err := e.walker.SelectRange(&e.selection, &e.commits, e.request.Filter); err != nil {
		return nil, err
	}
	if derived != nil && derived.isCopiedWhole {
		e.selection.Objects.AddAll(&derived.objects) // SelectRange removes objects that the client has.
	}
	for location := range e.wantedObjects.All() {
		if err := e.walker.SelectObject(&e.selection, location, e.request.Filter); err != nil {
			return nil, err
		}
	}
	if err := e.pairWantedObjects(); err != nil {
		return nil, err
	}
	e.selection.Objects.AddAll(&e.wantedTags)
	if e.request.IncludeTag {
		err = e.includeTags()
	}
	return derived, err
}

// includeTags selects the annotated tags whose peeled target is selected.
func (e *exchange) includeTags() error {
	for ref := range e.Refs.Iterate(protocol.TagPrefix) {
		if ref.Peeled.IsZero() {
			continue
		}
		if err := e.walker.Spend(lookupCost); err != nil {
			return err
		}
		if target, found := e.Store.Find(ref.Peeled); !found || !e.selection.Objects.Contains(target) {
			continue
		}
		tag, err := e.Store.Locate(ref.ID)
		if err == nil && !e.selection.Objects.Contains(tag) {
			_, err = e.walker.Peel(tag, &e.selection.Objects)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
