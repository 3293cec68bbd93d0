package chunkcache

import (
	"context"
	"path/filepath"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// localDirtyBytes bounds the dirty pages of a node-local extent, which are charged to the
// worker's cgroup and cannot be reclaimed before their writeback.
const localDirtyBytes = 12 << 20

// Client gives a worker access to extents. Only control messages go through the node.
type Client struct {
	node        transport.Endpoint
	directories WriterDirectories
	unverified  mappedReads
}

// WriterDirectories locates the unfinished files of node-local and of durable extents.
type WriterDirectories struct{ Local, Durable string }

func (d WriterDirectories) selectDirectory(id model.ExtentID) string {
	if isNodeLocal(id) {
		return d.Local
	}
	return d.Durable
}

// NewClient returns a client of the node that called RegisterWorkerMethods. directories is
// the result of that node's GetWriterDirectories.
func NewClient(node transport.Endpoint, directories WriterDirectories) *Client {
	return &Client{node: node, directories: directories}
}

// Writer writes a new extent without buffering. If its process ends before Commit, the
// node removes the file.
type Writer struct {
	ctx  context.Context
	node transport.Endpoint
	id   model.ExtentID
	file *chunkfile.Writer
}

// Create starts an extent that Commit makes durable in this node's store, replacing an
// earlier extent with that id. Commit also uses ctx.
func (c *Client) Create(ctx context.Context, id model.ExtentID) (*Writer, error) {
	return c.createWriter(ctx, id, chunkfile.DurableDirtyBytes)
}

// CreateLocal starts a node-local extent. A shared one is cached by other nodes and expires
// when unused; any other is removed once a packstream.Stream has sent it.
func (c *Client) CreateLocal(ctx context.Context, shared bool) (*Writer, error) {
	if shared {
		// It outlives the call. The dirty pages of several would fill the worker's cgroup, and the kernel
		// would then stall the worker and flush every file of the machine in one burst.
		return c.createWriter(ctx, newLocalID(true), chunkfile.DurableDirtyBytes)
	}
	return c.createWriter(ctx, newLocalID(false), localDirtyBytes)
}

// CreateLongLived is CreateLocal for a shared extent that is small and costly to compute. It must not hold
// the content of any object, because it outlasts a garbage collection.
func (c *Client) CreateLongLived(ctx context.Context) (*Writer, error) {
	id := newLocalID(true)
	id[len(id)-1] |= longLivedBit
	return c.createWriter(ctx, id, chunkfile.DurableDirtyBytes)
}

func (c *Client) createWriter(ctx context.Context, id model.ExtentID, dirtyBytes int64) (*Writer, error) {
	file, err := chunkfile.NewWriter(c.directories.selectDirectory(id), dirtyBytes)
	if err != nil {
		return nil, err
	}
	file.SetReserver(func(size int64) error { return c.reserveBytes(ctx, id, size) })
	return &Writer{ctx: ctx, node: c.node, id: id, file: file}, nil
}

// CheckSharedSpace fails if the cache would now refuse a shared extent of size bytes.
func (c *Client) CheckSharedSpace(ctx context.Context, size int64) error {
	return c.reserveBytes(ctx, newLocalID(true), size)
}

func (c *Client) reserveBytes(ctx context.Context, id model.ExtentID, size int64) error {
	_, err := reserveMethod.Call(ctx, c.node, &reserveRequest{ID: id, Size: size})
	return err
}

func (w *Writer) Write(data []byte) (int, error) { return w.file.Write(data) }

// Commit ends the extent and makes it readable on every node.
func (w *Writer) Commit() (model.Extent, error) {
	defer w.file.Close()
	if err := w.file.Finish(); err != nil {
		return model.Extent{}, err
	}
	request := &commitRequest{Extent: model.Extent{ID: w.id, Size: w.file.Size()}, FileName: filepath.Base(w.file.Path())}
	extent, err := commitMethod.Call(w.ctx, w.node, request)
	if err != nil {
		return model.Extent{}, err
	}
	return *extent, nil
}

// Abort removes the file. It has no effect after Commit.
func (w *Writer) Abort() { w.file.Close() }
