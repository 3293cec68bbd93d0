package clock

import "slices"

// toleranceMilliseconds is the difference up to which two clocks agree.
const toleranceMilliseconds = 50

// Add returns r shifted by milliseconds.
func (r Range) Add(milliseconds int64) Range {
	return Range{r.Earliest + milliseconds, r.Latest + milliseconds}
}

// countAgreeing returns the number of offsets whose clock agrees with the local one.
func countAgreeing(offsets []Range) (count int) {
	for _, offset := range offsets {
		if offset.Earliest <= toleranceMilliseconds && offset.Latest >= -toleranceMilliseconds {
			count++
		}
	}
	return count
}

// EstimateOffset bounds the true time minus the local wall clock. wallOffsets has the wall clock of each node that
// answered minus the local one, including the local node's own zero. The result is right if at most half of those
// nodes are wrong: it is the median, or spans the two middle values.
//
// previousOffsets is empty, or has the previous estimate of each of those nodes, advanced by its monotonic clock.
// A step of a wall clock does not change those, so they tell which of two disagreeing clocks has stepped.
// A suspension stops both clocks of a node, so the result covers the previous estimates of all nodes.
func EstimateOffset(wallOffsets, previousOffsets []Range) Range {
	if 2*countAgreeing(wallOffsets) > len(wallOffsets) {
		return Range{}
	}
	lows, highs := sortBounds(wallOffsets)
	offset := Range{lows[(len(lows)-1)/2], highs[len(highs)/2]}
	if len(previousOffsets) < len(wallOffsets) {
		return offset
	}
	lows, highs = sortBounds(previousOffsets)
	previous := Range{lows[0] - toleranceMilliseconds, highs[len(highs)-1] + toleranceMilliseconds}
	// The right clock is among those that the estimates admit. Without this step, each round trip would widen them further.
	admitted := slices.DeleteFunc(slices.Clone(wallOffsets), func(wall Range) bool { return wall.Latest < previous.Earliest || wall.Earliest > previous.Latest })
	if len(admitted) == 1 {
		return admitted[0]
	}
	clamp := func(value int64) int64 { return min(max(value, offset.Earliest), offset.Latest) }
	return Range{clamp(lows[0]), clamp(highs[len(highs)-1])}
}

func sortBounds(ranges []Range) (lows, highs []int64) {
	for _, bounds := range ranges {
		lows, highs = append(lows, bounds.Earliest), append(highs, bounds.Latest)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return lows, highs
}
