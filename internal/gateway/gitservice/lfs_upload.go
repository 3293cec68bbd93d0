package gitservice

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// ProtectLFSObjects reports for each of pointers whether the repository has its object. It protects those from collection.
func (c *Call) ProtectLFSObjects(ctx context.Context, pointers []lfs.Pointer) (isStored []bool, err error) {
	if len(pointers) == 0 {
		return nil, nil
	}
	result, err := c.Backend.Push(ctx, &shardapi.PushRequest{Target: c.Target, LFS: &lfs.Write{Pointers: pointers}})
	if err != nil {
		return nil, err
	}
	if len(result.Rejections) != len(pointers) {
		return nil, status.Errorf(status.Internal, "the owner answered for %d LFS objects, expected %d", len(result.Rejections), len(pointers))
	}
	for _, reason := range result.Rejections {
		isStored = append(isStored, reason == "")
	}
	return isStored, nil
}

// CheckLFSUpload fails if the object of pointer exceeds a limit, after otherBytes of other uploads. The owner checks the quota again.
func (s *Service) CheckLFSUpload(repository *model.Repository, pointer lfs.Pointer, otherBytes int64) error {
	if pointer.Size > lfs.MaxObjectBytes {
		return status.Errorf(status.LimitExceeded, "the LFS object has %d bytes, but the limit is %d", pointer.Size, int64(lfs.MaxObjectBytes))
	}
	return shardapi.CheckQuota(repository, s.MaxRepositoryBytes, repository.SumUsage(0)-repository.GetMaxUncreditedBytes(), otherBytes+pointer.Size)
}

// UploadLFSObject returns once content, which has to be the object of pointer, is durable in repository, the
// record of c.Target. format is the repository's, or the one that it is to adopt. isCopy is lfs.Write.IsCopy. It is safe to repeat.
func (c *Call) UploadLFSObject(ctx context.Context, repository *model.Repository, format object.Format, pointer lfs.Pointer, content io.Reader, isCopy bool) (err error) {
	c.Target.ID = repository.State.ID
	verifier := &lfsVerifier{source: content, pointer: pointer, digest: sha256.New()}
	if pointer.Size == 0 && verifier.verifyEnd() != nil {
		return verifier.err
	}
	request := shardapi.PushRequest{Target: c.Target, LFS: &lfs.Write{Pointers: []lfs.Pointer{pointer}, HasContent: true, Format: format, IsCopy: isCopy}}
	if limitErr := c.CheckLFSUpload(repository, pointer, 0); limitErr != nil {
		// The repetition of an upload needs no space.
		if isStored, err := c.ProtectLFSObjects(ctx, request.LFS.Pointers); err != nil || !isStored[0] {
			return cmp.Or(err, limitErr)
		}
		if err := c.Reservation.BeginTransfer(ctx, fastReadBytes); err != nil {
			return err
		}
		_, err = io.CopyN(io.Discard, verifier, pointer.Size)
		return err
	}
	packReader, packBytes := request.LFS.NewPackReader(verifier)
	var result *model.PushResult
	if packBytes > model.MaxRowPackBytes || packBytes > model.MaxSmallPushBytes && repository.WouldPinRows() {
		result, err = c.pushSpooledLFSPack(ctx, repository, request, packReader)
	} else {
		result, err = c.pushLoggedLFSPack(ctx, request, packReader, packBytes)
	}
	return cmp.Or(verifier.err, convertLFSResult(result, err))
}

// CopySmallLFSObject is UploadLFSObject of a copy of at most model.MaxInlinePackBytes. It does not use
// c.Reservation, so a few can run at once. The owner checks the quota.
func (c *Call) CopySmallLFSObject(ctx context.Context, format object.Format, pointer lfs.Pointer, content io.Reader) (err error) {
	request := shardapi.PushRequest{Target: c.Target, LFS: &lfs.Write{Pointers: []lfs.Pointer{pointer}, HasContent: true, Format: format, IsCopy: true}}
	packReader, packBytes := request.LFS.NewPackReader(&lfsVerifier{source: content, pointer: pointer, digest: sha256.New()})
	request.Pack = make([]byte, packBytes)
	if _, err := io.ReadFull(packReader, request.Pack); err != nil {
		return err
	}
	return convertLFSResult(c.Backend.Push(ctx, &request))
}

func convertLFSResult(result *model.PushResult, err error) error {
	if err == nil && result.UnpackError != "" {
		return status.Errorf(status.Unavailable, "%s", result.UnpackError)
	}
	return err
}

func (c *Call) pushLoggedLFSPack(ctx context.Context, request shardapi.PushRequest, packReader io.Reader, packBytes int64) (_ *model.PushResult, err error) {
	if request.Pack, err = c.Reservation.ReadBody(ctx, packReader, packBytes, model.MaxRowPackBytes); err != nil {
		return nil, err
	}
	if err := c.finishInput(ctx); err != nil {
		return nil, err
	}
	if packBytes > model.MaxSmallPushBytes {
		if err := c.Reservation.EnterUpload(ctx, false); err != nil {
			return nil, err
		}
		endUpload, err := c.Reservation.EnterLoggedUpload(ctx, packBytes)
		if err != nil {
			return nil, err
		}
		defer endUpload()
	}
	return c.Backend.Push(ctx, &request)
}

// pushSpooledLFSPack lets the replicas copy the pack while it arrives. None can complete a copy unless the content matches its pointer.
func (c *Call) pushSpooledLFSPack(ctx context.Context, repository *model.Repository, request shardapi.PushRequest, packReader io.Reader) (_ *model.PushResult, err error) {
	if err := c.Reservation.BeginTransfer(ctx, fastReadBytes); err != nil {
		return nil, err
	}
	p := &spooledPush{pushExchange: &pushExchange{exchange: exchange{Call: c}}, repository: repository}
	if p.spool, err = c.Extents.CreateSpool(); err != nil {
		return nil, newSpoolError(err)
	}
	defer p.spool.Remove()
	request.Spool = new(p.spool.Extent())
	p.start = func(ctx context.Context, isLong bool) *pendingPush { return c.startLFSPush(ctx, request, isLong) }
	defer p.cancelPush()
	if err = p.receivePack(ctx, packReader); err == nil {
		err = c.ConfirmTokenKey(ctx)
	}
	if p.spool.Finish(err); err != nil && !errors.Is(err, errPushEnded) {
		return nil, err
	}
	if p.push == nil {
		p.startPush(ctx, false)
	}
	c.Reservation.WaitForBackend()
	<-p.push.done
	return p.push.result, p.push.err
}

func (c *Call) startLFSPush(ctx context.Context, request shardapi.PushRequest, isLong bool) *pendingPush {
	push := &pendingPush{done: make(chan struct{})}
	ctx, push.cancel = context.WithCancel(ctx)
	go func() {
		defer close(push.done)
		defer push.cancel()
		defer panics.Recover(&push.err, status.OutcomeUnknown)
		reservation := c.Admission.NewReservation(context.Background(), c.Target.Name)
		defer reservation.Release()
		if push.err = reservation.EnterUpload(ctx, isLong); push.err == nil {
			push.result, push.err = c.Backend.Push(ctx, &request)
		}
	}()
	return push
}

// lfsVerifier reads the content of pointer from source. It withholds the last bytes unless size and hash match.
type lfsVerifier struct {
	source    io.Reader
	pointer   lfs.Pointer
	digest    hash.Hash
	readBytes int64
	// err is a mismatch.
	err error
}

// Read takes a buffer that ends with the content at the latest.
func (v *lfsVerifier) Read(buffer []byte) (int, error) {
	if v.err != nil {
		return 0, v.err
	}
	count, err := v.source.Read(buffer)
	v.digest.Write(buffer[:count])
	if v.readBytes += int64(count); v.readBytes == v.pointer.Size {
		if err := v.verifyEnd(); err != nil {
			return 0, err
		}
		return count, nil
	}
	if errors.Is(err, io.EOF) {
		v.err = status.Errorf(status.Invalid, "the content has %d bytes, but size is %d; nothing was stored", v.readBytes, v.pointer.Size)
		return 0, v.err
	}
	return count, err
}

func (v *lfsVerifier) verifyEnd() error {
	if count, _ := io.ReadFull(v.source, make([]byte, 1)); count > 0 {
		v.err = status.Errorf(status.Invalid, "the content is longer than its size of %d bytes; nothing was stored", v.pointer.Size)
	} else if oid := lfs.OID(v.digest.Sum(nil)); oid != v.pointer.OID {
		v.err = status.Errorf(status.Invalid, "the content has the SHA-256 %s, but oid is %s; nothing was stored", oid, v.pointer.OID)
	}
	return v.err
}
