package checker

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"gitfleet/test/faults/history"
)

const (
	maxListedErrors       = 25
	maxViolationsPerCheck = 3
)

// variablePattern matches the ids, names and numbers in an error message, but not a status.
var variablePattern = regexp.MustCompile(`(HTTP \d+)|\(request \w+\)|[\w./-]*\d[\w./-]*`)

// SummarizeHistory returns the number of operations by kind and outcome, and the most frequent
// transient errors.
func SummarizeHistory(operations []*history.Operation) string {
	counts, errorCounts := map[history.Kind]map[history.Outcome]int{}, map[string]int{}
	for _, operation := range operations {
		if counts[operation.Kind] == nil {
			counts[operation.Kind] = map[history.Outcome]int{}
		}
		if counts[operation.Kind][operation.Outcome]++; operation.IsTransient() {
			errorCounts[strings.Join(strings.Fields(variablePattern.ReplaceAllString(operation.Error, "$1")), " ")]++
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d operations\n", len(operations))
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "  %-9s %s\n", kind, strings.TrimPrefix(fmt.Sprint(counts[kind]), "map"))
	}
	messages := slices.SortedFunc(maps.Keys(errorCounts), func(a, b string) int { return cmp.Compare(errorCounts[b], errorCounts[a]) })
	for _, message := range messages[:min(len(messages), maxListedErrors)] {
		fmt.Fprintf(&text, "  %6d x %.200s\n", errorCounts[message], message)
	}
	return text.String()
}

// SummarizeViolations returns the first violations of each check, and their numbers.
func SummarizeViolations(violations []Violation) string {
	var text strings.Builder
	counts := map[string]int{}
	for _, violation := range violations {
		if counts[violation.Check]++; counts[violation.Check] <= maxViolationsPerCheck {
			fmt.Fprintf(&text, "VIOLATION of %s\n", violation)
		}
	}
	fmt.Fprintf(&text, "%d violations %s\n", len(violations), strings.TrimPrefix(fmt.Sprint(counts), "map"))
	return text.String()
}
