package actor

import (
	"log/slog"
	"os"
	"runtime"
	"time"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/storage/chunkcache"
)

// verifyIndexes checks the mapped indexes of packs after a use whose result will be stored.
func verifyIndexes(packs []*odb.Pack) { checkIndexes(packs, (*chunkcache.File).VerifyMapping) }

// verifyDueIndexes checks, before a use, the mapped indexes that were not checked recently.
func (a *actor) verifyDueIndexes(used *version) {
	if now := time.Now().Unix(); a.verifiedSecond.Load() != now {
		checkIndexes(used.store.ListPacks(), (*chunkcache.File).VerifyMappingIfDue)
		a.verifiedSecond.Store(now)
	}
}

// checkIndexes ends the process if verify fails, because any of its caches may hold values from
// the damaged index. The node repeats the running calls in a new worker, which repairs the index.
func checkIndexes(packs []*odb.Pack, verify func(*chunkcache.File) error) {
	for _, opened := range packs {
		reader, isExtent := opened.Data.(*extentReader)
		if !isExtent || reader.indexFile == nil {
			continue
		}
		if err := verify(reader.indexFile); err != nil {
			slog.Error("worker exits because a pack index in use is damaged", "error", err)
			os.Exit(1)
		}
		runtime.KeepAlive(opened)
	}
}
