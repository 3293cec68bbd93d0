package upgrade

import (
	"fmt"
	"os"
	"strings"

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
