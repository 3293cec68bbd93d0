package node

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listImports maps each package that matches patterns to the paths in field, which is Imports or
// Deps. All paths are relative to internal.
func listImports(t *testing.T, field string, patterns ...string) map[string][]string {
	command := exec.Command("go", append([]string{"list", "-f", `{{.ImportPath}} {{join .` + field + ` " "}}`}, patterns...)...)
	command.Dir = ".."
	output, err := command.Output()
	require.NoError(t, err)
	imports := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), "gitfleet/internal/", "")) {
		paths := strings.Fields(line)
		imports[paths[0]] = paths[1:]
	}
	require.NotEmpty(t, imports)
	return imports
}

func TestImports_keepObjectWorkInWorkers(t *testing.T) {
	// Package read calls uploadpack.ServeStoredPushes, which copies entries without inflating them.
	// Package backup reads trees for a salvage, and runs only in the command line.
	allowed := map[string]string{"shard/owner/read": "git/uploadpack", "storage/backup": "git/odb"}
	require.NotContains(t, listImports(t, "Deps", "./node")["node"], "storage/backup")
	objectPackages := []string{
		"git/inflate", "git/ingest", "git/odb", "git/repack", "git/revision", "git/revwalk", "git/uploadpack", "git/visibility",
		"worker/actor", "worker/content",
	}
	for name, imports := range listImports(t, "Imports", "./cluster/...", "./gateway/...", "./node/...", "./shard/...", "./layercache", "./storage/...") {
		for _, imported := range imports {
			require.False(t, slices.Contains(objectPackages, imported) && allowed[name] != imported, "%s imports %s", name, imported)
		}
	}
}

func TestImports_pointOneWay(t *testing.T) {
	for pattern, forbidden := range map[string]string{
		"./shard/...": "gateway", "./cluster/...": "gateway", "./worker/...": "gateway", "./limiter": "gateway", "./support/...": "limiter",
	} {
		for name, dependencies := range listImports(t, "Deps", pattern) {
			for _, dependency := range dependencies {
				require.False(t, strings.HasPrefix(dependency, forbidden), "%s depends on %s", name, dependency)
			}
		}
	}
}

func TestImports_separateThePartsOfAShard(t *testing.T) {
	dependencies := listImports(t, "Deps", "./shard/...", "./layercache")
	for name, forbidden := range map[string][]string{
		"shard/catalog": {"cluster/transport", "shard/catalogdb"},
		"shard/replica": {"shard/owner", "layercache", "cluster/router"},
		"shard/owner":   {"layercache"},
		"layercache":    {"shard/owner", "shard/replica", "shard/catalog"},
	} {
		require.NotEmpty(t, dependencies[name], name)
		for _, imported := range forbidden {
			require.NotContains(t, dependencies[name], imported, name)
		}
	}
}

func TestImports_separateTheGitServiceFromItsTransports(t *testing.T) {
	imports := listImports(t, "Imports", "./gateway/...")
	for name, forbidden := range map[string][]string{
		"gateway/gitservice": {"net/http", "gateway/httpserver", "gateway/smarthttp"},
		"gateway/smarthttp":  {"gateway/admission", "gateway/packstream", "storage/filestore"},
	} {
		require.NotEmpty(t, imports[name], name)
		for _, imported := range forbidden {
			require.NotContains(t, imports[name], imported, name)
		}
	}
}

// requireLayering fails if a package that matches pattern imports one of a later layer. A package belongs to the
// layer with the longest prefix of its path, or to none.
func requireLayering(t *testing.T, pattern string, layers [][]string) {
	findLayer := func(path string) int {
		found, longest := -1, 0
		for index, prefixes := range layers {
			for _, prefix := range prefixes {
				if strings.HasPrefix(path+"/", prefix+"/") && len(prefix) > longest {
					found, longest = index, len(prefix)
				}
			}
		}
		return found
	}
	for name, imports := range listImports(t, "Imports", pattern) {
		for _, imported := range imports {
			require.False(t, findLayer(name) >= 0 && findLayer(imported) > findLayer(name), "%s imports %s", name, imported)
		}
	}
}

func TestImports_neverPointToAHigherGroup(t *testing.T) {
	requireLayering(t, "./...", [][]string{
		{"support"}, {"limiter"}, {"git", "model"}, {"storage/durable", "storage/diskspace"}, {"cluster"}, {"storage"},
		{"worker", "housekeeping"},
		// The last three use the messages or the catalog of a shard.
		{"shard", "layercache", "cluster/router", "cluster/simulation", "storage/backup"},
		{"gateway"}, {"node"},
	})
}

func TestImports_orderTheFeaturesOfTheOwner(t *testing.T) {
	var layers [][]string
	for _, name := range []string{"kernel", "extents", "feed", "fork", "records", "recovery", "gc", "read", "push", "backup"} {
		layers = append(layers, []string{"shard/owner/" + name})
	}
	requireLayering(t, "./shard/owner/...", layers)
}
