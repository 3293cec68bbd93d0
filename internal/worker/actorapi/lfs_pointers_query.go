package actorapi

import "gitfleet/internal/git/lfs"

// LFSPointersPageSize bounds the answer to an LFSPointersQuery. An owner of release 0.5 ignores After, and never fills a page.
const LFSPointersPageSize = 10_001

// LFSPointersQuery is the JSON body of the content handler /lfs-pointers. It lists the pointers to visible objects that
// the history of the commit Tip adds to that of Excluded, in the order of their ids. With IsSquashed, it omits those that
// the tree of Tip lacks. The answer is null if the repository has no LFS object.
type LFSPointersQuery struct {
	Tip        string
	Excluded   []string
	IsSquashed bool
	// After is nil, or the last id of the previous page.
	After *lfs.OID
}
