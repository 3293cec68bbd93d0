package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A search that exceeds searchTimeout counts as a violation.
const searchTimeout = time.Minute

// final is the state after every answered step. Unanswered steps that had no effect are placed there.
var final = state{repo: "final"}

var nameModel = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(current, input, _ any) (bool, any) {
		if current.(state) == final {
			return true, current
		}
		next, isPossible := input.(step).apply(current.(state))
		if !isPossible {
			return false, current
		}
		return true, next
	},
}

func (c *checker) checkLinearizability() {
	names := c.buildPartitions()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if failure := findNonlinearizableStep(c.listSteps(names[name])); failure != "" {
			c.reportf(Linearizability, "name %s is %s", name, failure)
		}
	}
}

// findNonlinearizableStep returns the empty string if steps are linearizable, and otherwise the reason.
func findNonlinearizableStep(steps []step) string {
	steps = append(steps, step{start: never - 1, end: never - 1, apply: func(state) (state, bool) { return final, true }})
	operations := make([]porcupine.Operation, len(steps))
	for index, current := range steps {
		operations[index] = porcupine.Operation{Input: current, Call: int64(current.start), Return: int64(current.end)}
	}
	result := porcupine.CheckOperationsTimeout(nameModel, operations, searchTimeout)
	if result == porcupine.Ok {
		return ""
	}
	_, info := porcupine.CheckOperationsVerbose(nameModel, operations, searchTimeout/10)
	return fmt.Sprintf("%s; %s", result, describeFailure(steps, info.PartialLinearizations()[0]))
}

// describeFailure names the step that cannot follow the longest partial linearization.
func describeFailure(steps []step, linearizations [][]int) string {
	var longest []int
	for _, candidate := range linearizations {
		if len(candidate) > len(longest) {
			longest = candidate
		}
	}
	var current state
	lastWrite, isPlaced := "none", make([]bool, len(steps))
	for _, index := range longest {
		if next, _ := steps[index].apply(current); next != current && next != final {
			current, lastWrite = next, steps[index].source.String()
		}
		isPlaced[index] = true
	}
	blocked, blockedEnd := "none", never-1
	for index, candidate := range steps {
		if !isPlaced[index] && candidate.end < blockedEnd {
			blocked, blockedEnd = candidate.source.String(), candidate.end
		}
	}
	return fmt.Sprintf("state %+v\nlast write: %s\nimpossible: %s", current, lastWrite, blocked)
}
