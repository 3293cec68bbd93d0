package model

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeID_printsAsRegisteredName(t *testing.T) {
	RegisterNodeName("git-1")
	require.Equal(t, "[git-1 7]", fmt.Sprint([]NodeID{NewNodeID("git-1"), 7}))
	var log strings.Builder
	slog.New(slog.NewJSONHandler(&log, nil)).Info("message", "peer", NewNodeID("git-1"))
	require.Contains(t, log.String(), `"peer":"git-1"`)
}

func TestNodeID_isNotFormattedAsNumberInMessages(t *testing.T) {
	pattern := regexp.MustCompile(`Errorf\(.*\b(node|peer|relay|voter|learner)s? %d.*`)
	require.NoError(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "simulation") {
			return err
		}
		source, err := os.ReadFile(path)
		require.Empty(t, pattern.FindString(string(source)), "%s must format a NodeID with %%v", path)
		return err
	}))
}
