package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"gitfleet/test/faults/history"
)

// checkRegisters requires each register to be linearizable, if a swap takes effect once when it
// is acknowledged, at most once when its outcome is unknown, and otherwise never.
func (c *checker) checkRegisters() {
	registers := map[string][]*history.Operation{}
	for _, operation := range c.operations {
		if name := operation.Register.Name; name != "" {
			registers[name] = append(registers[name], operation)
		}
	}
	overlapsRollback := func(operation *history.Operation) bool { return c.findRollback(operation.Name, operation) != nil }
	for _, name := range slices.Sorted(maps.Keys(registers)) {
		if slices.ContainsFunc(registers[name], overlapsRollback) {
			continue
		}
		var p partition
		var listing strings.Builder
		for _, operation := range registers[name] {
			if operation.MayBeApplied() || operation.Outcome == history.Stale {
				p.addStep(operation, accessRegister(operation))
			}
			fmt.Fprintln(&listing, operation)
		}
		if failure := findNonlinearizableStep(p.steps); failure != "" {
			c.reportf(AtMostOnce, "ref %s is %s\nall requests:\n%s", name, failure, &listing)
		}
	}
}

// accessRegister keeps the register in the first ref of a state.
func accessRegister(operation *history.Operation) transition {
	access := operation.Register
	return func(s state) (state, bool) {
		value := s.refs[0]
		if operation.Outcome == history.Stale {
			return s, value != access.Old
		}
		s.refs[0] = access.New
		// Git succeeds without a POST if the ref already has the new value.
		return s, value == access.Old || value == access.New
	}
}

// checkRepeatedProbes requires another probe of the same commit for each that the owner took for a resent push.
// It needs the whole history, because that probe may end later.
func checkRepeatedProbes(operations []*history.Operation) []Violation {
	var c checker
	for _, probe := range operations {
		mayBeOriginal := func(other *history.Operation) bool {
			return other.Kind == history.Probe && other.Repo == probe.Repo && other.Commit == probe.Commit && other.Start < probe.End && !other.IsRepeatedProbe()
		}
		if probe.IsRepeatedProbe() && !slices.ContainsFunc(operations, mayBeOriginal) {
			c.reportf(AtMostOnce, "the first push of a commit was taken for a copy: %s", probe)
		}
	}
	return c.violations
}
