package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// The releases before Version3Release have no backups. TestUpgrade_afterCleanStopAndAfterCrash backs
// up their data after the upgrade.
func TestBackup_ofEachReleaseIsRestoredIntoANewClusterAndContinued(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testcluster.Version3Release, testcluster.Version4Release, testcluster.Version5Release} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			source, store := startSingleNode(t, release), t.TempDir()
			for _, writeScenario := range []scenario{writeSmallPacks, writeForkChain, writeRestrictedForks, writeSHA256, writeKeptTags} {
				writeScenario(source, "stored")
			}
			require.NoError(t, source.runBackupCommand("create", store))
			requireRestore(source, store)

			restartWithCurrentBinary(source)
			source.pushCommit(source.repositories["stored/small"], smallPushBytes)
			require.NoError(t, source.runBackupCommand("create", store))
			requireRestore(source, store)
		})
	}
}

// requireRestore restores the newest backup in store into a new cluster of this checkout, and
// expects the repositories of source.
func requireRestore(source *dataSet, store string) {
	d := newDataSet(source.t, testcluster.Start(source.t, testcluster.Options{NodeCount: 1}))
	require.NoError(d.t, d.runBackupCommand("verify", store))
	require.NoError(d.t, d.runBackupCommand("restore", store, "stored"))
	for _, stored := range source.listRepositories() {
		restored := *stored
		restored.Token = d.cluster.AdminToken
		d.verifyRepository(&restored, d.node)
	}
	d.requireUsageOfListedRepositories()
	d.cluster.KillAll()
}
