package model

// LaterVersion is a version that only a repository's database has, because a forced recovery has dropped its log entries.
type LaterVersion struct {
	Layer LayerID `msg:"l"`
	// SizeBytes is Repository.SizeBytes at Layer, and Extents lists all its files.
	SizeBytes int64    `msg:"z,omitempty"`
	Extents   []Extent `msg:"a,omitempty"`
	// DefaultBranch is set only if the repository has AdoptsBranch.
	DefaultBranch string `msg:"b,omitempty"`
}
