package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

func TestComputeRetirements(t *testing.T) {
	for name, test := range map[string]struct {
		// The first node has the keys "abc". The second has secondKeys, and sends no report if that is empty.
		secondKeys       string
		secondLiveness   plan.Liveness
		stored, expected keyring.Retirements
	}{
		"every node has the key":     {secondKeys: "bc", expected: keyring.Retirements{"a": 6000, "b": 6000}},
		"a node lacks the key":       {secondKeys: "ab"},
		"the nodes have other keys":  {secondKeys: "abd"},
		"a node is down":             {secondLiveness: plan.Down},
		"a node is dead":             {secondLiveness: plan.Dead, expected: keyring.Retirements{"a": 6000, "b": 6000}},
		"a dead node has returned":   {secondKeys: "ab", secondLiveness: plan.Dead},
		"an overlap only shrinks":    {secondKeys: "abc", stored: keyring.Retirements{"a": 0, "b": 9000}, expected: keyring.Retirements{"b": 6000}},
		"the newest key was retired": {secondKeys: "abc", stored: keyring.Retirements{"c": 9000}},
	} {
		newReport := func(keys string) *report {
			lists := map[string]keyList{api.KeyKindSecret: {IDs: strings.Split(keys, ""), OverlapSeconds: slices.Repeat([]int64{5}, len(keys))}}
			return &report{CallerInfo: callerInfo{Keys: nodeKeys{Lists: lists}}}
		}
		reports := map[model.NodeID]*report{1: newReport("abc")}
		if test.secondKeys != "" {
			reports[2] = newReport(test.secondKeys)
		}
		current := &plan.Map{Retirements: test.stored, Nodes: []plan.Node{{ID: 1}, {ID: 2, Liveness: test.secondLiveness}}}
		require.Equal(t, test.expected, computeRetirements(current, reports, time.Unix(1, 0)), name)
	}
}

func TestComputeRetirements_laterRotationDoesNotExtendPendingOverlap(t *testing.T) {
	lists := map[string]keyList{api.KeyKindSecret: {IDs: []string{"leaked", "second", "third"}, OverlapSeconds: []int64{9, 0, 5}}}
	reports := map[model.NodeID]*report{1: {CallerInfo: callerInfo{Keys: nodeKeys{Lists: lists}}}}
	current := &plan.Map{Nodes: []plan.Node{{ID: 1}}}
	require.Equal(t, keyring.Retirements{"leaked": 0, "second": 6000}, computeRetirements(current, reports, time.Unix(1, 0)))
}

func TestComputeRetirements_restoresThoseOfReports(t *testing.T) {
	current := &plan.Map{Nodes: []plan.Node{{ID: 1}, {ID: 2}}}
	reports := map[model.NodeID]*report{1: {Retirements: keyring.Retirements{"a": 500}}}
	require.Equal(t, keyring.Retirements{"a": 500}, computeRetirements(current, reports, time.Unix(1, 0)))
}

func TestExpireUnrecordedKeys(t *testing.T) {
	for name, test := range map[string]struct {
		secondKeys      string
		known, expected keyring.Retirements
	}{
		"no rotation is recorded":  {secondKeys: "bc", expected: keyring.Retirements{"a": 0, "b": 0}},
		"the last one is pending":  {secondKeys: "ab", expected: keyring.Retirements{"a": 0}},
		"the last one is unknown":  {secondKeys: "abc", known: keyring.Retirements{"a": 9}, expected: keyring.Retirements{"a": 0, "b": 0}},
		"the overlaps are running": {secondKeys: "abc", known: keyring.Retirements{"a": 9, "b": 9}},
		"a node reports no keys":   {},
	} {
		describeKeys := func(keys string) callerInfo {
			return callerInfo{Keys: nodeKeys{Lists: map[string]keyList{api.KeyKindSecret: {IDs: strings.Split(keys, "")}}}}
		}
		descriptions := []*description{{CallerInfo: describeKeys("abc")}, {CallerInfo: describeKeys(test.secondKeys), Retirements: test.known}}
		require.Equal(t, test.expected, expireUnrecordedKeys(descriptions), name)
	}
}
