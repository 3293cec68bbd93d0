package model

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepoID_isLoggedInHexadecimal(t *testing.T) {
	var log strings.Builder
	slog.New(slog.NewJSONHandler(&log, nil)).Info("message", "repository_id", RepoID{3: 0x3a, 15: 0xff})
	require.Contains(t, log.String(), `"repository_id":"0000003a0000000000000000000000ff"`)
}
