package diff

// Hunk replaces the lines [OldStart, OldEnd) of the old text by the lines [NewStart, NewEnd) of the new text.
type Hunk struct{ OldStart, OldEnd, NewStart, NewEnd int }

// side is one text of an alignment, with a cursor on its groups. A group is the possibly empty run of
// changed lines between two unchanged ones, so the n-th groups of the two sides form a hunk.
type side struct {
	symbols []int32
	// isChanged has one element per line, and a final false.
	isChanged []bool
	// start and end delimit the current group.
	start, end int
}

func newSide(text *Text) *side {
	return &side{symbols: text.symbols, isChanged: make([]bool, text.Len()+1)}
}

func (s *side) markChanged(start, end int) {
	for line := start; line < end; line++ {
		s.isChanged[line] = true
	}
}

// extendGroup adds the adjacent changed lines to the current group.
func (s *side) extendGroup() {
	for s.start > 0 && s.isChanged[s.start-1] {
		s.start--
	}
	for s.isChanged[s.end] {
		s.end++
	}
}

// seekGroup selects the group that touches the start of line. It returns false beyond the last group.
func (s *side) seekGroup(line int) bool {
	if line > len(s.symbols) {
		return false
	}
	s.start, s.end = line, line
	s.extendGroup()
	return true
}

// slideUp moves the current group up by one line if that describes the same change, and keeps other in step.
func (s *side) slideUp(other *side) bool {
	if s.start == 0 || s.symbols[s.start-1] != s.symbols[s.end-1] {
		return false
	}
	s.start, s.end = s.start-1, s.end-1
	s.isChanged[s.start], s.isChanged[s.end] = true, false
	s.extendGroup()
	return other.seekGroup(other.start - 1)
}

// slideDown is the opposite of slideUp.
func (s *side) slideDown(other *side) bool {
	if s.end == len(s.symbols) || s.symbols[s.start] != s.symbols[s.end] {
		return false
	}
	s.isChanged[s.start], s.isChanged[s.end] = false, true
	s.start, s.end = s.start+1, s.end+1
	s.extendGroup()
	return other.seekGroup(other.end + 1)
}

// normalizeGroup gives the current group the position that Git chooses: joined with every group that
// it can reach, and then opposite the last non-empty group of other, or else as far down as possible.
func (s *side) normalizeGroup(other *side) {
	meetsOtherGroup := false
	for size := 0; size != s.end-s.start; {
		size = s.end - s.start
		for s.slideUp(other) {
		}
		meetsOtherGroup = other.end > other.start
		for s.slideDown(other) {
			meetsOtherGroup = meetsOtherGroup || other.end > other.start
		}
	}
	for meetsOtherGroup && other.end == other.start {
		s.slideUp(other)
	}
}

// visitGroups calls visit with the cursors on each pair of groups.
func visitGroups(first, second *side, visit func()) {
	for found := first.seekGroup(0) && second.seekGroup(0); found; found = first.seekGroup(first.end+1) && second.seekGroup(second.end+1) {
		visit()
	}
}

// listHunks normalizes an alignment and returns its hunks.
func listHunks(oldSide, newSide *side) (hunks []Hunk) {
	visitGroups(oldSide, newSide, func() { oldSide.normalizeGroup(newSide) })
	visitGroups(newSide, oldSide, func() { newSide.normalizeGroup(oldSide) })
	visitGroups(oldSide, newSide, func() {
		if oldSide.end > oldSide.start || newSide.end > newSide.start {
			hunks = append(hunks, Hunk{oldSide.start, oldSide.end, newSide.start, newSide.end})
		}
	})
	return hunks
}
