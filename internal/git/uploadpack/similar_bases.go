package uploadpack

import (
	"cmp"
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// A renamed or copied file has no counterpart, so its base is searched among the objects of
// about its size. See journal/design/new-deltas.md.
const (
	// An entry gets a search if it has minSearchedBytes, and 1/searchedSizeDivisor of the stored size of all entries.
	minSearchedBytes    = 128
	searchedSizeDivisor = 256
	// For a complete history, or in a pack of up to maxSmallPackCount objects, a commit or a reused delta needs
	// minImprovedBytes. The search would otherwise take several times as long as the rest of an agent's fetch.
	maxSmallPackCount, minImprovedBytes = 32, 1024
	// Other paths are searched unless a delta has under 1/dissimilarSizeDivisor of its object's size.
	dissimilarSizeDivisor = 16
	// A search tries triedBaseCount objects of each group, among the examinedCandidateCount of the nearest sizes.
	triedBaseCount         = 4
	examinedCandidateCount = 64
	// maxCandidateCount applies to the entries of a pack and to its client's objects, and maxSearchCost to all its searches.
	maxCandidateCount              = 1 << 15
	maxSearchCost     revwalk.Cost = 100_000_000
	candidateCost     revwalk.Cost = 1000
)

// Each object is a candidate in two groups: that of its type, and that of the whole object in which its stored deltas end.
type candidateGroup struct {
	objectType object.Type
	chainEnd   uint64
}

type baseCandidate struct {
	size     int64
	location uint64
}

func compareCandidates(first, second baseCandidate) int {
	return cmp.Or(cmp.Compare(first.size, second.size), cmp.Compare(first.location, second.location))
}

// similarBases holds the objects of a pack and those that its client is known to have. The zero value finds none.
type similarBases struct {
	objects, clientObjects *revwalk.Set
	// usesOnlyChains limits the search to the group of a stored delta that cannot be reused.
	usesOnlyChains bool
	// isCompleteHistory is set if the client neither is nor becomes shallow.
	isCompleteHistory bool
	// groups is nil until the first search. Each of its lists is sorted by size.
	groups   map[candidateGroup][]baseCandidate
	minBytes int64
	// spent does not depend on caches, because a request that is planned again must yield the same bytes.
	spent revwalk.Cost
}

// getMinBytes returns the size from which an entry gets a search.
func (s *similarBases) getMinBytes(store *odb.Store) int64 {
	if s.minBytes > 0 {
		return s.minBytes
	}
	s.minBytes = math.MaxInt64
	if s.objects != nil && s.objects.Len() <= maxCandidateCount {
		var storedBytes int64
		for location := range s.objects.All() {
			storedBytes += store.GetEntry(location).Length
		}
		s.minBytes = max(minSearchedBytes, storedBytes/searchedSizeDivisor)
	}
	return s.minBytes
}

func listGroups(store *odb.Store, location odb.Location) (groups [2]candidateGroup, err error) {
	objectType := store.GetType(location)
	for err == nil && store.GetEntry(location).Kind.IsDelta() {
		location, err = store.FindBase(location)
	}
	return [...]candidateGroup{{objectType, encodeLocation(location)}, {objectType, encodeLocation(noBase)}}, err
}

func (s *similarBases) buildGroups(store *odb.Store, walker *revwalk.Walker) error {
	var candidates revwalk.Set
	candidates.AddAll(s.objects)
	if s.clientObjects.Len() <= maxCandidateCount {
		candidates.AddAll(s.clientObjects)
	}
	if err := walker.Spend(candidateCost * revwalk.Cost(candidates.Len())); err != nil {
		return err
	}
	s.groups = map[candidateGroup][]baseCandidate{}
	for location := range candidates.All() {
		size := store.GetEntry(location).Size
		if size < s.minBytes/2 {
			continue
		}
		groups, err := listGroups(store, location)
		if err != nil {
			return err
		}
		for _, group := range groups {
			s.groups[group] = append(s.groups[group], baseCandidate{size, encodeLocation(location)})
		}
	}
	for _, group := range s.groups {
		slices.SortFunc(group, compareCandidates)
	}
	return nil
}

// improveDelta returns best, or a smaller new delta of the object at ordinal.
// Even a stored delta can be many times larger than one on a counterpart.
func (w *entryWriter) improveDelta(ordinal int, best chosenDelta) (_ chosenDelta, err error) {
	s, target := &w.similar, w.table.getLocation(ordinal)
	isWhole := best.dataSize == 0
	if !isWhole && (s.usesOnlyChains || best.length < minSearchedBytes) {
		return best, nil
	}
	stored := w.store.GetEntry(target)
	isReused := !isWhole && best.stream == nil
	if (isReused || stored.Type == object.TypeCommit) && stored.Length < minImprovedBytes && (s.isCompleteHistory || w.table.countEntries() <= maxSmallPackCount) {
		return best, nil
	}
	isFinished := func() bool {
		return cmp.Or(best.length, stored.Size) < s.getMinBytes(w.store) || s.spent > maxSearchCost
	}
	if s.usesOnlyChains && !stored.Kind.IsDelta() || isFinished() {
		return best, nil
	}
	counterpart, origin := w.counterparts.getLinks(ordinal)
	bases, err := w.appendUsableBases([]deltaBase{best.base}, counterpart, origin)
	if err == nil && (isWhole || best.dataSize > stored.Size/dissimilarSizeDivisor) {
		bases, err = w.appendSimilarBases(bases, target)
	}
	for index := 1; index < len(bases) && err == nil && !isFinished(); index++ {
		s.spent += w.encoder.estimateDeltaCost(target, bases[index].location)
		best, err = w.tryNewDelta(target, bases[index], best)
	}
	return best, err
}

// appendUsableBases appends the first triedBaseCount of candidates that can be a base and are not in bases.
func (w *entryWriter) appendUsableBases(bases []deltaBase, candidates ...odb.Location) ([]deltaBase, error) {
	maxCount := len(bases) + triedBaseCount
	for index := 0; index < len(candidates) && len(bases) < maxCount; index++ {
		base, err := w.describeBase(candidates[index], w.table.findOrdinal(candidates[index], 0))
		if err != nil {
			return nil, err
		}
		if w.acceptsNewDelta(base) && !slices.Contains(bases, base) {
			bases = append(bases, base)
		}
	}
	return bases, nil
}

func (w *entryWriter) appendSimilarBases(bases []deltaBase, target odb.Location) ([]deltaBase, error) {
	s := &w.similar
	groups, err := listGroups(w.store, target)
	if err == nil && s.groups == nil {
		err = s.buildGroups(w.store, w.walker)
	}
	for index, group := range groups {
		if err == nil && (index == 0 || !s.usesOnlyChains) {
			bases, err = w.appendUsableBases(bases, w.listNearestCandidates(s.groups[group], target)...)
		}
	}
	return bases, err
}

// listNearestCandidates orders part of group by the difference to the size of target.
func (w *entryWriter) listNearestCandidates(group []baseCandidate, target odb.Location) (locations []odb.Location) {
	stored := w.store.GetEntry(target)
	middle, _ := slices.BinarySearchFunc(group, baseCandidate{stored.Size, encodeLocation(target)}, compareCandidates)
	nearest := slices.Clone(group[max(middle-examinedCandidateCount/2, 0):min(middle+examinedCandidateCount/2, len(group))])
	getDistance := func(candidate baseCandidate) int64 {
		return max(candidate.size-stored.Size, stored.Size-candidate.size)
	}
	slices.SortStableFunc(nearest, func(first, second baseCandidate) int { return cmp.Compare(getDistance(first), getDistance(second)) })
	for _, candidate := range nearest {
		location := decodeLocation(candidate.location)
		// Whoever stored two objects whole in one pack has compared them.
		wasCompared := location.Pack == target.Pack && w.isThinBase == nil && !stored.Kind.IsDelta() && !w.store.GetEntry(location).Kind.IsDelta()
		if !wasCompared {
			locations = append(locations, location)
		}
	}
	return locations
}
