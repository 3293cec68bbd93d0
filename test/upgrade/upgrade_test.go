// Package upgrade checks that this checkout serves what each release stored, and can replace the
// previous one node by node. scenarios_test.go defines the data set, and runScenarios tests one
// change of format.
package upgrade

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// With smallLogFlag, waitWithCheckpoints causes checkpoints. With largeLogFlag, entries stay in the log.
const (
	smallLogFlag = "--checkpoint-bytes=1MiB"
	largeLogFlag = "--checkpoint-bytes=64MiB"
)

// releaseVersions has the highest cluster version of each release.
var releaseVersions = map[string]model.ClusterVersion{
	testcluster.Version1Release: model.ClusterVersion1, testcluster.Version2Release: model.ClusterVersion2,
	testcluster.Version3Release: model.ClusterVersion3, testcluster.Version4Release: model.ClusterVersion4,
	testcluster.Version5Release: model.ClusterVersion5,
}

func startRelease(t *testing.T, release string, options testcluster.Options) *dataSet {
	executable := testcluster.GetReleasedExecutable(t, release)
	options.NodeFlags = append(options.NodeFlags, smallLogFlag)
	options.ConfigureNode = func(node *testcluster.Node) { node.Command[0] = executable }
	d := newDataSet(t, testcluster.Start(t, options))
	d.version = releaseVersions[release]
	return d
}

// startClusterOfRelease has four nodes, so that each shard has a gateway without a replica.
func startClusterOfRelease(t *testing.T, release string) *dataSet {
	return startRelease(t, release, testcluster.Options{NodeCount: 4})
}

// installCurrentBinary takes effect at the next start of node.
func installCurrentBinary(node *testcluster.Node, executable string) {
	node.Command = append([]string{executable}, append(node.Command[1:], smallLogFlag)...)
}

// writeDataSet leaves one copy of the scenarios in databases, and one only in the log. A repository
// of the first copy has effects in its tables, its journal and the log.
func writeDataSet(t *testing.T, release string) *dataSet {
	d := startClusterOfRelease(t, release)
	cluster, scenarios := d.cluster, slices.Concat(scenarios, releaseScenarios[release])
	if release == testcluster.Version2Release {
		writeForcedRecovery(d)
		d.hasLostPack = true
	}
	for _, writeScenario := range scenarios {
		writeScenario(d, "stored")
	}
	if d.version >= model.ClusterVersion3 {
		for _, writeScenario := range []func(*dataSet, string){writeLabels, writeForkUpdate, writeAppendedPages, writeImmediateCollection, writeClonedTip, writeRestoredBackup} {
			writeScenario(d, "version3")
		}
	}
	if d.version >= model.ClusterVersion4 {
		for _, writeScenario := range version4Scenarios {
			writeScenario(d, "version4")
		}
	}
	if d.version >= model.ClusterVersion5 {
		writeVersion5Formats(d, "version5")
	}
	journaled := d.createRepository("stored/journaled", "sha1")
	var previousSizes []int64
	for range 2 {
		d.pushCommit(journaled, smallPushBytes)
		d.waitWithCheckpoints(func() error {
			sizes := d.listDatabaseSizes(journaled)
			if len(sizes) < 3 || previousSizes != nil && slices.Min(sizes) <= slices.Max(previousSizes) {
				return fmt.Errorf("the databases have the sizes %v, expected a checkpoint after the sizes %v", sizes, previousSizes)
			}
			previousSizes = sizes
			return nil
		})
	}
	cluster.KillAll()
	require.Subset(t, listStoredFormats(t, cluster), expectedFormats[release])
	for _, node := range cluster.Nodes {
		node.Command = append(node.Command, largeLogFlag)
	}
	cluster.StartAll()
	cluster.WaitUntilBalanced()
	for _, writeScenario := range scenarios {
		writeScenario(d, "logged")
	}
	if d.version >= model.ClusterVersion3 {
		for _, writeScenario := range []func(*dataSet, string){writeLabels, writeForkUpdate, writeCollections, writeClonedTip, writeRestoredBackup} {
			writeScenario(d, "version3-logged")
		}
	}
	if d.version >= model.ClusterVersion5 {
		writeVersion5Formats(d, "version5-logged")
	}
	d.pushCommit(journaled, smallPushBytes)
	return d
}

// waitForVersion returns once every live node has stored version.
func (d *dataSet) waitForVersion(version model.ClusterVersion) {
	d.cluster.WaitForStatus(func(status *api.Cluster) bool {
		return status.ClusterVersion == int(version) && status.UnderReplicatedShards == 0
	})
	d.version = version
}

// restoreBackups restores each backup that was created since the last call.
func (d *dataSet) restoreBackups() {
	for _, restore := range d.laterRestores {
		restore()
	}
	d.laterRestores = nil
}

// emptyNode replaces the disk of node, and waits until it has copied its shards from its peers.
func emptyNode(cluster *testcluster.Cluster, node *testcluster.Node) {
	node.Kill()
	node.RemoveData()
	node.Start()
	node.WaitUntilReady()
	cluster.WaitUntilBalanced()
}

// modifyAndCollect checks that the upgraded data accepts pushes, forks and compaction, can be
// copied to an empty node, and leaves no file and no usage once it is deleted.
func modifyAndCollect(d *dataSet) {
	d.requireUsageOfListedRepositories()
	d.restoreBackups()
	for index, stored := range d.listRepositories() {
		if stored.ReadOnly {
			continue
		}
		fork := d.forkRepository(stored, api.ForkRequest{Name: stored.Name + "-new"})
		fork.hiddenCommits = append(fork.hiddenCommits, d.pushCommit(stored, []int{smallPushBytes, rowPushBytes, smallPushBytes, largePushBytes}[index%4]))
		if index%3 != 0 {
			d.pushCommit(fork, smallPushBytes)
		}
	}
	for _, writeScenario := range version3Scenarios {
		writeScenario(d, "upgraded")
	}
	for _, name := range []string{"stored/compacted", "stored/small", "logged/chain-4"} {
		d.compactRepository(d.repositories[name])
	}
	// A database of the release gains the chunks table.
	extended := d.repositories["stored/journaled"]
	d.pushCommit(extended, rowPushBytes)
	d.waitWithCheckpoints(func() error {
		if sizes := d.listDatabaseSizes(extended); slices.Min(sizes) < rowPushBytes {
			return fmt.Errorf("the databases have the sizes %v, expected a pack of %d bytes in each", sizes, rowPushBytes)
		}
		return nil
	})
	d.cluster.KillAll()
	d.cluster.StartAll()
	d.cluster.WaitUntilHealthy()
	emptyNode(d.cluster, d.cluster.Nodes[1])
	d.verify(d.cluster.Nodes...)

	namespaces := d.requireUsageOfListedRepositories()
	var list api.RepositoryList
	d.node.Call(http.MethodGet, "/v1/repos?limit=1000", nil, &list)
	for _, listed := range list.Repos {
		d.node.DeleteRepository(listed.Name)
	}
	checkRemoval := func(subdirectory string) error {
		for _, node := range d.cluster.Nodes {
			for path := range node.ListFiles(subdirectory) {
				if !slices.ContainsFunc(d.fillerIDs, func(id string) bool { return strings.Contains(path, id) }) {
					return fmt.Errorf("%s was not removed", path)
				}
			}
		}
		return nil
	}
	d.waitWithCheckpoints(func() error { return checkRemoval("repos") })
	testcluster.WaitUntil(d.t, func() error { return checkRemoval("blobs") })
	d.waitForZeroUsage(namespaces...)
}

// startUpgradedCluster starts this checkout on every node of a stopped cluster, and verifies d.
func startUpgradedCluster(d *dataSet) {
	for _, node := range d.cluster.Nodes {
		installCurrentBinary(node, testcluster.GetExecutable(d.t))
	}
	d.cluster.StartAll()
	d.verify(d.cluster.Nodes...)
	d.waitForVersion(model.SupportedClusterVersion)
}

func TestUpgrade_afterCleanStopAndAfterCrash(t *testing.T) {
	t.Parallel()
	for release := range releaseVersions {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			d := writeDataSet(t, release)
			cluster, last := d.cluster, d.createRepository("logged/last", "sha1")
			d.pushCommit(last, smallPushBytes)
			cluster.KillAll()
			require.Empty(t, d.listDatabaseSizes(last), "the last push is no longer only in the log")
			var crashedDirectories []string
			for _, node := range cluster.Nodes {
				crashedDirectories = append(crashedDirectories, node.CopyData())
			}

			cluster.StartAll()
			for _, node := range cluster.Nodes {
				node.Stop()
			}
			startUpgradedCluster(d)

			cluster.KillAll()
			for _, node := range cluster.Nodes {
				node.RestoreData(crashedDirectories[node.Index])
			}
			startUpgradedCluster(d)
			d.waitForVerifiedFiles()
			writeRestoredBackup(d, "upgraded")
			modifyAndCollect(d)
		})
	}
}

func TestUpgrade_rollingUnderLoadFailsNoRequest(t *testing.T) {
	t.Parallel()
	executable, d := testcluster.GetExecutable(t), writeDataSet(t, testcluster.PreviousRelease)
	cluster := d.cluster
	load, stopLoad := startLoad(d)
	for _, node := range cluster.Nodes {
		load.waitForRounds()
		if node.Index > 0 {
			require.EqualValues(t, d.version, cluster.Nodes[0].GetStatus().ClusterVersion)
		}
		if node.Index == len(cluster.Nodes)/2 {
			d.verify(cluster.Nodes...)
		}
		load.setGateways(slices.Delete(slices.Clone(cluster.Nodes), node.Index, node.Index+1))
		installCurrentBinary(node, executable)
		node.Restart()
		load.setGateways(cluster.Nodes)
		cluster.WaitUntilBalanced()
	}
	d.waitForVersion(model.SupportedClusterVersion)
	load.waitForRounds()
	stopLoad()
	d.waitForVerifiedFiles()
	d.verify(cluster.Nodes...)
	modifyAndCollect(d)
}

func TestUpgrade_eachReleaseReadsAndCopiesWhatTheOtherWrites(t *testing.T) {
	t.Parallel()
	executable, d := testcluster.GetExecutable(t), startClusterOfRelease(t, testcluster.PreviousRelease)
	cluster := d.cluster
	upgraded, released := cluster.Nodes[:2], cluster.Nodes[2:]
	for _, node := range upgraded {
		installCurrentBinary(node, executable)
		node.Restart()
		cluster.WaitUntilBalanced()
	}
	for _, d.node = range []*testcluster.Node{upgraded[0], released[0]} {
		for _, writeScenario := range scenarios {
			writeScenario(d, "through-"+d.node.ID)
		}
	}
	d.verify(cluster.Nodes...)
	// The first node also returns to the release.
	upgraded[0].Command[0] = released[0].Command[0]
	for _, node := range []*testcluster.Node{released[1], upgraded[1], upgraded[0]} {
		emptyNode(cluster, node)
	}
	require.EqualValues(t, d.version, upgraded[1].GetStatus().ClusterVersion)
	d.verify(cluster.Nodes...)
}
