package content

import (
	"context"
	"errors"
	"io"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actor"
)

// maxCachedArchiveBytes is the largest uncompressed archive that is cached. A response starts only after the whole build.
const maxCachedArchiveBytes = 512 << 20

// WriteCachedArchive is the actor.ArchiveWriter.
func WriteCachedArchive(ctx context.Context, output io.Writer, store *odb.Store, tree object.ID, options actor.ArchiveOptions, checkSpace func(context.Context, int64) error) (isWritten bool, err error) {
	r := &request{ctx: ctx, store: store, account: store.GetAccount(), format: store.GetFormat(), treeIsEmpty: map[object.ID]bool{}}
	if r.account.IsLimited() {
		return false, budget.ErrOverLimit
	}
	size, err := r.measureArchive(tree, options, maxCachedArchiveBytes)
	if errors.Is(err, budget.ErrOverLimit) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := checkSpace(ctx, size); err != nil {
		return false, err
	}
	return true, r.writeArchive(output, tree, options)
}

// sendLargeArchive prefers the cached archive. If that is missing, or is lost while it is read, the remaining bytes are computed.
func (r *request) sendLargeArchive(root object.ID, options actor.ArchiveOptions) error {
	cached, err := r.view.OpenDerivedArchive(r.ctx, root, options)
	if err != nil {
		return err
	}
	output := &resumedWriter{output: r}
	if cached != nil {
		output.skippedBytes, err = io.CopyBuffer(r, cached, make([]byte, archiveBufferBytes))
		cached.Close()
		if err == nil || r.ctx.Err() != nil {
			return err
		}
	}
	return r.writeArchive(output, root, options)
}

// resumedWriter discards the first skippedBytes.
type resumedWriter struct {
	output       io.Writer
	skippedBytes int64
}

func (w *resumedWriter) Write(data []byte) (count int, err error) {
	count = int(min(w.skippedBytes, int64(len(data))))
	if w.skippedBytes -= int64(count); count == len(data) {
		return count, nil
	}
	writtenCount, err := w.output.Write(data[count:])
	return count + writtenCount, err
}
