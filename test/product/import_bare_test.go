package product

import (
	"testing"

	"gitfleet/test/testcluster"
)

func TestImportNamesItsBareCloneExplicitly(t *testing.T) {
	f, source := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}), testcluster.NewWorkTree(t)
	cli := commandLine{t, []string{
		"GITFLEET_URL=" + f.Nodes[0].URL, "GITFLEET_TOKEN=" + f.AdminToken,
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=safe.bareRepository", "GIT_CONFIG_VALUE_0=explicit",
	}}
	for _, path := range []string{"imported", "refreshed"} {
		commit := source.CommitFile(path, nil)
		cli.runCommand("repo", "import", "file://"+source.Directory, "team/app")
		f.readCommit("team/app", commit)
	}
}
