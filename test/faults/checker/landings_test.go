package checker

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/faults/history"
)

func TestCheckHistory_requiresEachAcknowledgedLandingOnce(t *testing.T) {
	for _, test := range []struct {
		kind                   history.Kind
		messages               string
		expectedViolationCount int
	}{
		{history.ListLanded, "early late", 0},
		{history.ListLanded, "early late unknown", 0},
		{history.ListLanded, "early", 1},
		{history.ListLanded, "early late late", 1},
		{history.ListLanded, "early late refused", 1},
		{history.ListFollowed, "early", 0},
		{history.ListFollowed, "late", 1},
	} {
		violations := CheckHistory([]*history.Operation{
			{Kind: history.Land, Outcome: history.OK, Message: "early", Start: 1, End: 2},
			{Kind: history.Land, Outcome: history.OK, Message: "late", Start: 1, End: 4},
			{Kind: history.Land, Outcome: history.Unknown, Message: "unknown", Start: 1, End: 2},
			{Kind: history.Land, Outcome: history.Failed, Message: "refused", Start: 1, End: 2},
			{Kind: history.Follow, Outcome: history.OK, Start: 3, End: 5},
			{Kind: test.kind, Outcome: history.OK, Messages: strings.Fields(test.messages), Paths: slices.Compact(slices.Sorted(strings.FieldsSeq(test.messages))), Start: 6, End: 7},
		})
		require.Len(t, violations, test.expectedViolationCount, "%+v", test)
	}
}

func TestCheckHistory_requiresTheFilesOfTheLandingsThatWereNotReverted(t *testing.T) {
	for paths, expectedViolationCount := range map[string]int{"kept": 0, "": 1, "kept removed": 1, "kept other": 1} {
		messages := []string{"kept", "removed", history.RevertPrefix + "removed"}
		var operations []*history.Operation
		for _, message := range messages {
			operations = append(operations, &history.Operation{Kind: history.Land, Outcome: history.OK, Message: message, Start: 1, End: 2})
		}
		listing := &history.Operation{Kind: history.ListLanded, Outcome: history.OK, Messages: messages, Paths: strings.Fields(paths), Start: 3, End: 4}
		require.Len(t, CheckHistory(append(operations, listing)), expectedViolationCount, paths)
	}
}
