package gateway

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// A merge from another repository copies the LFS objects that its branch gains, as git-lfs does before a push. The
// copies precede the merge and would outlast its refusal, so nothing is written until a dry run has passed every check.

const (
	// maxCopiedLFSObjects bounds the objects that one merge copies.
	maxCopiedLFSObjects = 10_000
	// maxConcurrentLFSCopies is the number of small objects that are copied at once, and so can share a log entry.
	maxConcurrentLFSCopies = 8
)

// lfsTransfer divides the objects of the source that a branch gains into those that the target has and lacks.
type lfsTransfer struct{ stored, missing []lfs.Pointer }

// planLFSTransfer changes nothing. It stops once more than maxCopiedLFSObjects are missing.
func (s *Server) planLFSTransfer(c *call, record *model.Repository, source mergeSource, request *shardapi.PushRequest) (transfer lfsTransfer, err error) {
	query := actorapi.LFSPointersQuery{Tip: source.commit, Excluded: []string{source.commit}}
	if page, err := readContent[[]lfs.Pointer](s, c, source.target, "/lfs-pointers", query); page == nil || err != nil {
		return transfer, err
	}
	query.IsSquashed = request.Landing.Strategy == model.StrategySquash
	// A commit that the target has elsewhere may have arrived without its objects. A new branch is compared with the default branch.
	for _, branch := range []string{strings.TrimPrefix(request.Updates[0].Name, protocol.LandingPrefix), protocol.BranchPrefix + record.State.DefaultBranch} {
		if query.Excluded = nil; source.format == record.State.Format {
			query.Excluded, _, err = s.findCommonCommits(c, mergeSource{target: request.Target, commit: branch}, source.target)
		}
		if status.GetCode(err) != status.NotFound {
			break
		}
		err = nil
	}
	for isComplete := false; !isComplete && err == nil && len(transfer.missing) <= maxCopiedLFSObjects; {
		var page []lfs.Pointer
		if page, err = readContent[[]lfs.Pointer](s, c, source.target, "/lfs-pointers", query); len(page) > 0 {
			err, query.After = s.addToTransfer(c, &transfer, request.Target, page), &page[len(page)-1].OID
		}
		isComplete = len(page) < actorapi.LFSPointersPageSize
	}
	return transfer, err
}

func (s *Server) addToTransfer(c *call, transfer *lfsTransfer, target shardapi.Target, pointers []lfs.Pointer) error {
	for batch := range slices.Chunk(pointers, lfs.MaxBatchPointers) {
		sizes, err := s.readLFSSizes(c, target, batch)
		if err != nil {
			return err
		}
		for index, size := range sizes {
			if size == batch[index].Size {
				transfer.stored = append(transfer.stored, batch[index])
			} else {
				transfer.missing = append(transfer.missing, batch[index])
			}
		}
	}
	return nil
}

// measureCopies returns the size of the packs of the missing objects.
func (t *lfsTransfer) measureCopies(source mergeSource) (size int64) {
	for index := range t.missing {
		_, packBytes := (&lfs.Write{Pointers: t.missing[index : index+1], HasContent: true, Format: source.format}).NewPackReader(nil)
		size += packBytes
	}
	return size
}

// measureProtections bounds the size of the packs that protect the stored objects.
func (t *lfsTransfer) measureProtections(source mergeSource) (size int64) {
	for batch := range slices.Chunk(t.stored, lfs.MaxBatchPointers) {
		_, packBytes := (&lfs.Write{Pointers: batch, Format: source.format}).NewPackReader(nil)
		size += packBytes
	}
	return size
}

// pushWithLFSObjects calls push with request, after it has carried out transfer.
func (s *Server) pushWithLFSObjects(c *call, record *model.Repository, source mergeSource, request shardapi.PushRequest, transfer lfsTransfer,
	push func(shardapi.PushRequest) (*model.PushResult, error)) (*model.PushResult, error) {
	if len(transfer.missing) > maxCopiedLFSObjects {
		return nil, status.Errorf(status.LimitExceeded, "the merge would copy over %d LFS objects; push the commits with git", maxCopiedLFSObjects)
	}
	if len(transfer.stored)+len(transfer.missing) == 0 {
		return push(request)
	}
	dryRun := request
	dryRun.Landing = new(*request.Landing)
	dryRun.Landing.IsDryRun = true
	for _, pointer := range transfer.missing {
		dryRun.Landing.CopiedLFSObjects = append(dryRun.Landing.CopiedLFSObjects, pointer.OID)
	}
	result, err := push(dryRun)
	if err != nil || cmp.Or(result.Rejections...) != protocol.DryRunReason {
		return result, markRefsUnchanged(err)
	}
	if landing := result.Landings[0]; landing.PackBytes > 0 || len(transfer.missing) > 0 {
		usedBytes := record.SumUsage(landing.RefBytes) - record.GetMaxUncreditedBytes()
		addedBytes := landing.PackBytes + transfer.measureCopies(source) + transfer.measureProtections(source)
		if err := shardapi.CheckQuota(record, s.git.MaxRepositoryBytes, usedBytes, addedBytes); err != nil {
			return nil, err
		}
	}
	if err := s.runLFSTransfer(c, record, source, transfer); err != nil {
		return nil, markRefsUnchanged(err)
	}
	return push(request)
}

// runLFSTransfer protects the stored objects, and copies the others. A collection may have removed one since the plan.
func (s *Server) runLFSTransfer(c *call, record *model.Repository, source mergeSource, transfer lfsTransfer) error {
	for batch := range slices.Chunk(transfer.stored, lfs.MaxBatchPointers) {
		isStored, err := c.ProtectLFSObjects(c.ctx, batch)
		if err != nil {
			return err
		}
		for index, pointer := range batch {
			if !isStored[index] {
				transfer.missing = append(transfer.missing, pointer)
			}
		}
	}
	c.Target.ID = record.State.ID
	smallCopies, smallContext := errgroup.WithContext(c.ctx)
	smallCopies.SetLimit(maxConcurrentLFSCopies)
	var largeObjects []lfs.Pointer
	for _, pointer := range transfer.missing {
		if pointer.Size > model.MaxInlinePackBytes {
			largeObjects = append(largeObjects, pointer)
		} else if smallContext.Err() == nil {
			smallCopies.Go(func() (err error) {
				defer panics.Recover(&err, status.Internal)
				return s.copyLFSObject(c, source, pointer, func(content io.Reader) error { return c.CopySmallLFSObject(c.ctx, source.format, pointer, content) })
			})
		}
	}
	if err := cmp.Or(smallCopies.Wait(), c.ctx.Err()); err != nil {
		return err
	}
	for _, pointer := range largeObjects {
		upload := func(content io.Reader) error {
			return c.UploadLFSObject(c.ctx, record, source.format, pointer, content, true)
		}
		if err := s.copyLFSObject(c, source, pointer, upload); err != nil {
			return err
		}
	}
	return nil
}

// markRefsUnchanged converts the unknown outcome of a step that precedes a merge.
func markRefsUnchanged(err error) error {
	if status.GetCode(err) == status.OutcomeUnknown {
		return status.Errorf(status.Unavailable, "copy the LFS objects of the source: %v; no ref was changed", err)
	}
	return err
}

func (s *Server) copyLFSObject(c *call, source mergeSource, pointer lfs.Pointer, upload func(io.Reader) error) error {
	content, err := s.findLFSContent(c, source.target, pointer.OID)
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	sent := make(chan error, 1)
	go func() {
		err := content.SendRange(c.ctx, writer, 0, content.Size, nil)
		writer.CloseWithError(err)
		sent <- err
	}()
	err = upload(reader)
	reader.Close()
	if sendErr := <-sent; status.GetCode(err) == status.Invalid && sendErr != nil {
		return newInterruptedError(sendErr)
	}
	return err
}
