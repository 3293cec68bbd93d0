package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
)

func TestMergeTargetLists_isUnknownAboveMaxCount(t *testing.T) {
	first, second := object.NewID([]byte("11111111111111111111")), object.NewID([]byte("22222222222222222222"))
	lists, unknown := []*TargetList{{IDs: []object.ID{second}}, nil, {IDs: []object.ID{first, second}}}, &TargetList{IsUnknown: true}
	require.Equal(t, lists[2], MergeTargetLists(2, lists...))
	require.Equal(t, unknown, MergeTargetLists(1, lists...))
	require.Equal(t, unknown, MergeTargetLists(2, lists[0], unknown))
	require.Nil(t, MergeTargetLists(2, nil, new(TargetList)))
}
