package model

import "gitfleet/internal/git/object"

const (
	// MaxInlinePackBytes is the largest pack that is stored as one row and that an actor keeps in memory.
	MaxInlinePackBytes = 64 << 10
	// MaxSmallPushBytes is the largest request that a gateway does not admit as an upload.
	MaxSmallPushBytes = 256 << 10
	// MaxRowPackBytes is the largest pushed pack that travels in the log and is stored as chunk rows.
	// A larger one costs less as a file. See journal/design/chunked-rows.md.
	MaxRowPackBytes = 1 << 20
	// MaxRowMergeBytes is the same limit for the result of a compaction, and the largest row extent.
	MaxRowMergeBytes = 3 << 20
)

// UnknownSize is the Size of a spool that is still being written.
const UnknownSize = -1

// Extent locates immutable bytes: a pack that is not inline, an index, a derived pack or a spool.
type Extent struct {
	ID   ExtentID `msg:"i"`
	Size int64    `msg:"z"`
	// Node holds a node-local extent. It is 0 for a replicated extent, which the replicas of
	// ID.Stage().Shard hold.
	Node NodeID `msg:"n,omitempty"`
	// Repo is the repository whose database holds a row extent. It is zero for a file.
	Repo RepoID `msg:"r,omitzero"`
}

// Segment is a part of a pack: Inline bytes, or Length bytes of Plan.Extents[ExtentIndex] from Offset.
//
//msgp:tuple Segment
type Segment struct {
	Inline      []byte
	ExtentIndex int
	Offset      int64
	Length      int64
}

// Plan describes the entries of a pack. Whoever streams it adds the header and the checksum.
type Plan struct {
	Format      object.Format
	ObjectCount uint32
	Extents     []Extent `msg:"Blobs"`
	Segments    []Segment
}

// Ref is a named object id. Peeled is the target of an annotated tag, otherwise zero.
//
//msgp:tuple Ref
type Ref struct {
	Name   string
	ID     object.ID
	Peeled object.ID
}

// RefList is the content of a ref advertisement.
type RefList struct {
	// Refs is in byte order and does not contain HEAD.
	Refs []Ref
	// Haves lists fork-point tips and recent former tips, for `.have` lines.
	Haves []object.ID
	// Omitted is set, and Refs is empty, if there are more refs than the requested limit.
	Omitted bool
	// Runs describes the omitted refs, oldest run first.
	Runs []RefRun `msg:",omitempty"`
}

// RefUpdate is a compare-and-swap on one ref. A zero Old creates it and a zero New deletes it.
//
//msgp:tuple RefUpdate
type RefUpdate struct {
	Name string
	Old  object.ID
	New  object.ID
}

// PushResult is the report of one push.
type PushResult struct {
	// UnpackError is the reason why the pack, and so every update, was rejected.
	UnpackError string `msg:"u,omitempty"`
	// Rejections has one reason per update, empty for an accepted one. It is nil if all
	// updates were accepted or if UnpackError is set.
	Rejections []string `msg:"r,omitempty"`
	// Landings is ordered by UpdateIndex. It is nil if UnpackError is set.
	Landings []Landing `msg:"l,omitempty"`
}
