package catalog

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestCommand_SetVersion_isTheFirstByte(t *testing.T) {
	for _, version := range []model.ClusterVersion{model.MinClusterVersion, model.SupportedClusterVersion} {
		command := &Command{Commit: &Commit{ExpectedSeq: 1, Pushes: []Push{{Result: []byte{1}}}}}
		require.NoError(t, command.SetVersion(version))
		require.EqualValues(t, version, command.Encode()[0])
		decoded, err := DecodeCommand(command.Encode())
		require.NoError(t, err)
		require.Equal(t, version, decoded.Version)
	}
}

func TestFindUnknownKey_findsNestedKeyOnlyIfSet(t *testing.T) {
	type push struct {
		Result []byte `msg:"r"`
		Added  int    `msg:"added,omitempty"`
	}
	type commit struct {
		Pushes []push `msg:"p"`
	}
	command := struct {
		Commit *commit `msg:"co"`
	}{&commit{[]push{{Result: []byte{1}}, {}}}}
	require.Empty(t, findUnknownKey(reflect.ValueOf(command), "", minVersionKeys))
	command.Commit.Pushes[1].Added = 1
	require.Equal(t, "co.p.added", findUnknownKey(reflect.ValueOf(command), "", minVersionKeys))
}

func TestCommand_SetVersion_checksTheKeysOfThePreviousRelease(t *testing.T) {
	const previous = model.MinClusterVersion
	require.True(t, slices.IsSorted(minVersionKeys))
	command := &Command{Tokens: []model.TokenID{{1}}}
	require.NoError(t, command.SetVersion(previous))

	releasedKeys := minVersionKeys
	t.Cleanup(func() { minVersionKeys = releasedKeys })
	minVersionKeys = slices.DeleteFunc(slices.Clone(releasedKeys), func(key string) bool { return key == "tk" })
	require.ErrorContains(t, command.SetVersion(previous), `key "tk"`)
	require.NoError(t, command.SetVersion(model.SupportedClusterVersion))
}
