package chunkcache

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// Methods between nodes.
var (
	touchMethod   = transport.NewMethod[touchRequest, empty](40)
	discardMethod = transport.NewMethod[model.Extent, empty](41).WithTimeout(transport.ShortTimeout)
	// expireEarlyMethod needs cluster version 3.
	expireEarlyMethod = transport.NewMethod[empty, empty](43).WithTimeout(transport.ShortTimeout)
)

// Methods that a worker calls on its node.
var (
	loadMethod   = transport.NewMethod[loadRequest, loadResponse](50)
	followMethod = transport.NewMethod[followRequest, followResponse](51)
	commitMethod = transport.NewMethod[commitRequest, model.Extent](53)
	// waitForInstallationMethod uses only the ID of its request.
	waitForInstallationMethod = transport.NewMethod[model.Extent, empty](54)
	reserveMethod             = transport.NewMethod[reserveRequest, empty](55)
)

type empty struct{}

// touchRequest counts as a read of each extent.
type touchRequest struct {
	Extents []model.Extent `msg:"Blobs"`
}

// loadRequest makes the chunks [First, End) readable.
type loadRequest struct {
	Extent     model.Extent `msg:"Blob"`
	First, End int
	Readahead  bool
	// Repair is set after a read of the chunks has failed.
	Repair bool
}

type loadResponse struct {
	Path  string
	Inode uint64
	// Loaded is the chunkfile.ChunkSet of the file with that inode.
	Loaded []byte
}

type followRequest struct {
	ID     model.ExtentID
	Offset int64
}

// followResponse is a filestore.Progress.
type followResponse struct {
	Paths    []string
	Inode    uint64
	Size     int64
	Complete bool
}

// reserveRequest precedes the write of Size bytes to the extent ID.
type reserveRequest struct {
	ID   model.ExtentID
	Size int64
}

// commitRequest names a finished file in one of the WriterDirectories.
type commitRequest struct {
	Extent   model.Extent `msg:"Blob"`
	FileName string
}

// RowsRequest asks for the bytes [Start, End) of a row extent. Start is a multiple of chunkfile.ChunkBytes.
type RowsRequest struct {
	Extent     model.Extent `msg:"Blob"`
	Start, End int64
}

// RowsResponse holds the bytes of a RowsRequest, which the replica has verified.
type RowsResponse struct{ Data []byte }
