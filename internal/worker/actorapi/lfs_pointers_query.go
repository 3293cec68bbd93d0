package actorapi

// MaxMergedLFSObjects bounds the answer to an LFSPointersQuery.
const MaxMergedLFSObjects = 10_000

// LFSPointersQuery is the JSON body of the content handler /lfs-pointers. It lists the pointers to visible objects that
// the history of the commit Tip adds to that of Excluded. With IsSquashed, it omits those that the tree of Tip lacks.
type LFSPointersQuery struct {
	Tip        string
	Excluded   []string
	IsSquashed bool
}
