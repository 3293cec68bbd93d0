package uploadpack

import (
	"math"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// responseLimits bounds a plan that crosses the network once.
var responseLimits = planLimits{inlineBytes: 1 << 20, segmentCount: 1024, sharedBytes: math.MaxInt64}

// buildPlan writes each selected object at most once, with the entries of derived where possible.
//
// The base of each delta is either an earlier entry, or an object of the client's that has no entry.
// A pack with this property has no cycle. entryWriter guarantees it for the entries that it writes, and
// addDerivedEntries extends it to the entries that are copied from another writer's result.
func (e *exchange) buildPlan(derived *derivedEntries, counterparts *counterpartLog) (*model.Plan, error) {
	writer := &entryWriter{
		segmentWriter: segmentWriter{
			walker: e.walker, packs: e.Store.ListPacks(), shared: &e.shared, limits: responseLimits, createSpool: e.environment.CreateExtent,
		},
		store:              e.Store,
		derived:            derived,
		encoder:            e.encoder,
		allowsOffsetDeltas: e.request.OffsetDelta,
		isThinBase:         newThinBaseTest(&e.selection, e.allowsThinPack()),
	}
	defer writer.discardSpool()
	remaining, err := e.addDerivedEntries(writer, derived)
	if err != nil {
		return nil, err
	}
	if derived == nil || derived.isCopiedWhole {
		usesOnlyChains := len(e.commits.Include) == 0 || counterparts.isEmpty() && !e.request.Deepen.IsRequested()
		writer.similar = similarBases{objects: remaining, clientObjects: &e.selection.Bases, usesOnlyChains: usesOnlyChains}
		writer.similar.isCompleteHistory = len(e.request.Shallows) == 0 && !e.request.Deepen.IsRequested()
	}
	if err := writer.addObjects(remaining, counterparts); err != nil {
		return nil, err
	}
	spool, err := writer.finishSegments()
	if err != nil {
		return nil, err
	}
	plan := e.resolveSources(writer.segments, spool)
	plan.ObjectCount = writer.entryCount
	return plan, nil
}

// allowsThinPack is false for a partial clone without offset deltas. Given a thin pack, such a client
// fetches by id every REF_DELTA base that it lacked, also one in the pack, with everything that the base reaches.
func (e *exchange) allowsThinPack() bool {
	return e.request.ThinPack && len(e.commits.Exclude) > 0 && (e.request.Filter.Kind == protocol.NoFilter || e.request.OffsetDelta)
}

// newThinBaseTest returns the value of entryWriter.isThinBase.
func newThinBaseTest(selection *revwalk.Selection, allowsThin bool) func(odb.Location) bool {
	if !allowsThin {
		return nil
	}
	return func(base odb.Location) bool { return base != noBase && selection.Bases.Contains(base) }
}

// resolveSources replaces the sources of segments with indexes into the plan's extents.
func (e *exchange) resolveSources(segments []model.Segment, spool model.Extent) *model.Plan {
	plan := &model.Plan{Format: e.request.Format, Segments: segments}
	for index := range segments {
		segment, extent := &segments[index], spool
		switch {
		case segment.Inline != nil:
			continue
		case segment.ExtentIndex <= firstSharedSource:
			extent = e.shared.getSpool(segment.ExtentIndex).extent
		case segment.ExtentIndex != spoolSource:
			extent = e.environment.GetPackExtent(e.Store.ListPacks()[segment.ExtentIndex])
		}
		if segment.ExtentIndex = slices.Index(plan.Extents, extent); segment.ExtentIndex < 0 {
			segment.ExtentIndex, plan.Extents = len(plan.Extents), append(plan.Extents, extent)
		}
	}
	return plan
}

// addDerivedEntries prepares writer to use derived, and returns the objects that it still has to write.
func (e *exchange) addDerivedEntries(writer *entryWriter, derived *derivedEntries) (*revwalk.Set, error) {
	switch {
	case derived == nil:
		return &e.selection.Objects, nil
	case !derived.isCopiedWhole:
		return &e.selection.Objects, derived.loadEntryRows(e.Store)
	}
	var thinBases revwalk.Set
	if err := thinBases.UnmarshalBinary(derived.ThinBases); err != nil {
		return nil, err
	}
	remaining := &revwalk.Set{}
	remaining.AddAll(&e.selection.Objects)
	remaining.RemoveAll(&derived.objects)
	remaining.RemoveAll(&thinBases)
	e.selection.Bases.AddAll(&thinBases)
	writer.entryCount = uint32(derived.objects.Len())
	return remaining, derived.copyRange(&writer.segmentWriter, 0, derived.Size)
}
