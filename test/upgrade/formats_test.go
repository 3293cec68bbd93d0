package upgrade

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

var version1Formats = []string{"inline pack", "pack file", "restricted lineage"}

var version3Formats = []string{
	"row V", "table d", "tag list", "row extent", "inline index beside a file", "table j", "table m", "cloned tips", "first rewind", "collected versions", "backup origin",
}

var version4Formats = []string{
	"table P", "table y", "table z", "charged record", "landed commit", "fork branch", "collected gaps", "eventless count", "token key",
	"table D", "table L", "separate ref credit", "dropped target", "removed ids", "extent file with id", "expected id",
}

var version5Formats = []string{
	"table A", "table S", "table U", "table W", "root id", "adoptions", "landing setting", "LFS setting", "default max_forks", "live index", "verified extent file",
}

// version6Formats must not be stored before the rise.
var version6Formats = []string{"table T"}

// expectedFormats lists what the data set of each release must contain.
var expectedFormats = map[string][]string{
	testcluster.Version1Release: append([]string{"index file"}, version1Formats...),
	testcluster.Version2Release: append([]string{
		"row V", "table d", "finished recovery", "epochs", "pinned ancestors", "lost extent", "tag list", "row extent", "inline index beside a file",
	}, version1Formats...),
	testcluster.Version3Release: slices.Concat(version1Formats, version3Formats),
	testcluster.Version4Release: slices.Concat(version1Formats, version3Formats, version4Formats),
	// Only release 0.4 wrote removed ids, and an extent file with an id that is not verified.
	testcluster.Version5Release: slices.DeleteFunc(slices.Concat(version1Formats, version3Formats, version4Formats, version5Formats), func(format string) bool {
		return format == "removed ids" || format == "extent file with id"
	}),
}

// formatSet holds the names of stored formats.
type formatSet map[string]bool

func (s formatSet) addIf(isPresent bool, name string) {
	if isPresent {
		s[name] = true
	}
}

// visitCatalogs reads the checkpoints of a stopped node, without changing them.
func visitCatalogs(t *testing.T, node *testcluster.Node, visit func(rows catalog.Store)) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "catalog"), os.DirFS(filepath.Join(node.DataDirectory, "catalog"))))
	catalogs, err := catalogdb.Open(directory)
	require.NoError(t, err)
	for _, shard := range catalogs.ListShards() {
		visit(catalogs.GetShard(shard))
	}
	require.NoError(t, catalogs.Close())
}

func listStoredFormats(t *testing.T, cluster *testcluster.Cluster) []string {
	formats := formatSet{}
	for _, node := range cluster.Nodes {
		formats.addExtentFiles(t, node)
		visitCatalogs(t, node, func(rows catalog.Store) {
			formats.addCatalog(rows)
			for key, value := range rows.Scan("r", "r") {
				formats.addRepository(t, node.DataDirectory, catalog.DecodeRepositoryRow(key, value))
			}
		})
	}
	return slices.Sorted(maps.Keys(formats))
}

// requireEqualCatalogRecords compares "stored/small" and the repositories whose name has prefix.
// Every node must have every shard.
func requireEqualCatalogRecords(t *testing.T, cluster *testcluster.Cluster, prefix string) {
	records := make([][]*model.Repository, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		visitCatalogs(t, node, func(rows catalog.Store) {
			for key, value := range rows.Scan("r", "r") {
				record := catalog.DecodeRepositoryRow(key, value)
				if record.Name == "stored/small" || strings.HasPrefix(record.Name, prefix) {
					records[index] = append(records[index], record)
				}
			}
		})
		require.NotEmpty(t, records[index])
		require.Equal(t, records[0], records[index], "records of %s", node.ID)
	}
}

func (s formatSet) addExtentFiles(t *testing.T, node *testcluster.Node) {
	for path := range node.ListFiles("blobs") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		s.addIf(bytes.HasSuffix(content, []byte("GFBLOB\x00\x02")), "extent file with id")
		s.addIf(bytes.HasSuffix(content, []byte(verifiedFileSuffix)), "verified extent file")
	}
}

func (s formatSet) addCatalog(rows catalog.Store) {
	s.addIf(rows.Get("V") != nil, "row V")
	for _, row := range rows.Scan("i", "i") {
		s.addIdempotencyRecord(row)
	}
	for _, table := range []string{"A", "D", "L", "P", "R", "S", "T", "U", "W", "d", "j", "m", "y", "z"} {
		s.addIf(len(maps.Collect(rows.Scan(table, table))) > 0, "table "+table)
	}
	stored := catalog.New(rows, 0, nil)
	s.addIf(stored.GetPinRebuild().Epoch != 0 && stored.GetPinRebuild().Phase == catalog.Recovered, "finished recovery")
	for _, extent := range stored.ListExtents(catalog.ExtentKey{}, 1000) {
		s.addIf(extent.IsLost, "lost extent")
	}
}

func (s formatSet) addIdempotencyRecord(row []byte) {
	s.addIf(len(msgp.Locate("t", row)) > 0, "charged record")
	s.addIf(len(msgp.Locate("x", row)) > 0, "expected id")
	data, _, err := msgp.ReadBytesZC(msgp.Locate("d", row))
	var result model.PushResult
	if err == nil {
		_, err = result.UnmarshalMsg(data) // Only the record of a landing has this type.
	}
	s.addIf(err == nil && len(result.Landings) > 0 && result.Landings[0].Commit != nil, "landed commit")
}

func (s formatSet) addRepository(t *testing.T, dataDirectory string, record *model.Repository) {
	if catalog.IsReleased(record) {
		return
	}
	state := &record.State
	s.addIf(!record.RootID.IsZero(), "root id")
	s.addIf(state.Adoptions != 0, "adoptions")
	s.addIf(state.Landing != model.LandingUnset, "landing setting")
	s.addIf(state.LFSMode != model.LFSUnset, "LFS setting")
	s.addIf(record.HasDefaultMaxForks, "default max_forks")
	s.addIf(record.LiveIndex > 0, "live index")
	s.addIf(record.HasClonedTips, "cloned tips")
	s.addIf(state.FirstRewindSeq > 0, "first rewind")
	s.addIf(!state.Collected.IsZero(), "collected versions")
	s.addIf(record.Origin != nil, "backup origin")
	s.addIf(len(state.Epochs) > 0, "epochs")
	s.addIf(len(record.PinnedAncestors) > 0, "pinned ancestors")
	s.addIf(state.Lineage.RestrictedCount > 0, "restricted lineage")
	s.addIf(state.Lineage.TagList != nil, "tag list")
	s.addIf(len(state.ForkBranches) > 0, "fork branch")
	s.addIf(len(state.Collected.Gaps) > 0, "collected gaps")
	s.addIf(record.EventlessCount > 0, "eventless count")
	s.addIf(record.TokenKeyID != 0, "token key")
	s.addIf(len(record.RemovedIDs) > 0, "removed ids")
	s.addIf(record.HasSeparateRefCredit, "separate ref credit")
	if _, err := os.Stat(repodb.GetPath(dataDirectory, state.ID)); err != nil || state.Seq == 0 {
		return // An interrupted checkpoint may have removed the database of a deleted repository.
	}
	droppedTargets, _, err := repodb.ReadDroppedTargets(nil, dataDirectory, state.ID, 0)
	require.NoError(t, err)
	s.addIf(len(droppedTargets) > 0, "dropped target")
	own, err := repodb.Load(nil, dataDirectory, state.GetLayerID(), state.Seq)
	require.NoError(t, err)
	for _, pack := range own.Packs {
		isFile := !pack.IsInline() && !pack.IsRows()
		s.addIf(pack.IsInline(), "inline pack")
		s.addIf(pack.IsRows(), "row extent")
		s.addIf(isFile, "pack file")
		s.addIf(pack.IndexExtent != nil, "index file")
		s.addIf(isFile && pack.IndexExtent == nil, "inline index beside a file")
	}
}
