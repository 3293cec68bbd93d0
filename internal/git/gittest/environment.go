package gittest

import (
	"os"
	"slices"
	"strings"
)

// BuildEnvironment returns the environment of a process that runs git, followed by variables.
// It excludes the user's Git and gitfleet configuration, prompts and proxies, and the background
// maintenance that would write to a directory while the test removes it.
func BuildEnvironment(variables ...string) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "GIT_") || strings.HasPrefix(variable, "GITFLEET_")
	})
	return slices.Concat(inherited, []string{
		"GIT_CONFIG_GLOBAL=" + os.DevNull, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "LC_ALL=C", "no_proxy=*",
		"GIT_AUTHOR_NAME=Test", "GIT_AUTHOR_EMAIL=test@example.com", "GIT_COMMITTER_NAME=Test", "GIT_COMMITTER_EMAIL=test@example.com",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=maintenance.auto", "GIT_CONFIG_VALUE_0=false",
	}, variables)
}
