package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/worker/repodb/pagemap"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

func writeAppendedPages(d *dataSet, namespace string) {
	growing := d.createRepository(namespace+"/appended", "sha1")
	for _, expectedVersion := range []uint32{2, pagemap.MappedVersion} {
		d.pushCommit(growing, rowPushBytes)
		d.waitWithCheckpoints(func() error {
			count := 0
			for _, node := range d.cluster.Nodes {
				for path := range node.ListFiles("repos") {
					if !strings.HasSuffix(path, growing.ID+".db") {
						continue
					}
					if content, _ := os.ReadFile(path); sqlitefile.ReadUserVersion(content) == expectedVersion {
						count++
					}
				}
			}
			if count < 3 {
				return fmt.Errorf("%d databases have version %d, expected 3", count, expectedVersion)
			}
			return nil
		})
	}
}

// writeCollections collects in a fork of a chain that the release has written, and leaves a garbage mark.
func writeCollections(d *dataSet, namespace string) {
	fork := d.forkRepository(d.repositories["logged/chain-4"], api.ForkRequest{Name: namespace + "/collected"})
	for _, isCollected := range []bool{true, false} {
		mistake := d.pushCommit(fork, rowPushBytes)
		fork.RunGit("reset", "--hard", "HEAD~")
		d.pushRefs(fork)
		if isCollected {
			d.node.Call(http.MethodPost, "/v1/repos/"+fork.Name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
			fork.hiddenCommits = append(fork.hiddenCommits, mistake)
		}
	}
}
