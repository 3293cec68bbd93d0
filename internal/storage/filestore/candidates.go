package filestore

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
)

const (
	digestPath = "/blobs/v1/digests/"
	// digestFormat has chunkfile.File.GetDigest and IsVerified.
	digestFormat         = "%x %t"
	verifyBytesPerSecond = 64 << 20
)

// Candidate is a file that may have the content of an extent. Its reads are verified and rate-limited.
type Candidate struct {
	*chunkfile.File
	store *Store
	// ctx bounds the waits of ReadAt.
	ctx context.Context
	// isCurrent is set for the file that this node stores as the extent.
	isCurrent   bool
	isMisplaced bool
	readErr     error
}

// IsMisplaced reports whether the candidate is one of Candidates.AddMisplaced.
func (c *Candidate) IsMisplaced() bool { return c.isMisplaced }

// GetReadError returns the last failure of ReadAt, other than the end of the file.
func (c *Candidate) GetReadError() error { return c.readErr }

// ReadAt implements io.ReaderAt.
func (c *Candidate) ReadAt(output []byte, offset int64) (count int, err error) {
	threads.RequestAll()
	for part := range slices.Chunk(output[:max(min(int64(len(output)), c.Size()-offset), 0)], chunkfile.ChunkBytes) {
		if err = c.store.verifyLimiter.WaitN(c.ctx, len(part)); err == nil {
			_, err = c.VerifyRange(part, offset+int64(count))
		}
		if err != nil {
			c.readErr = err
			return count, err
		}
		count += len(part)
	}
	if count < len(output) {
		return count, io.EOF
	}
	return count, nil
}

// Candidates are the different files that the replicas store as one extent.
type Candidates struct {
	Files []*Candidate
	// IsVerified is set if a replica has verified its file. Files then has only that content.
	IsVerified bool

	store  *Store
	extent model.Extent
}

// OpenCandidates downloads the files of extent that differ from the local one. It skips the replicas
// that do not answer. The caller closes the result.
func (s *Store) OpenCandidates(ctx context.Context, extent model.Extent) (*Candidates, error) {
	file, err := s.openFile(extent.ID, false)
	if err != nil {
		return nil, err
	}
	local := &Candidate{File: file, store: s, ctx: ctx, isCurrent: true}
	c := &Candidates{Files: []*Candidate{local}, IsVerified: file.IsVerified(), store: s, extent: extent}
	for _, node := range s.ListOtherReplicas(extent.ID, 0) {
		if c.IsVerified {
			break
		}
		digest, isVerified, err := s.fetchDigest(ctx, node, extent.ID)
		if err != nil {
			continue
		}
		if c.findDigest(digest) < 0 {
			// Without this file, the others could look like the only ones that fit.
			if err := c.addDownload(ctx, node, digest); err != nil {
				c.Close()
				return nil, err
			}
		}
		if isVerified {
			index := c.findDigest(digest)
			verified := c.Files[index]
			c.Files = slices.Delete(c.Files, index, index+1)
			c.Close()
			c.Files, c.IsVerified = []*Candidate{verified}, true
		}
	}
	return c, nil
}

func (c *Candidates) findDigest(digest uint64) int {
	return slices.IndexFunc(c.Files, func(file *Candidate) bool { return file.GetDigest() == digest })
}

// createWriter starts another file of the extent, if that leaves minFreeBytes free.
func (c *Candidates) createWriter(minFreeBytes int64) (*chunkfile.Writer, error) {
	disk := c.store.space.disk
	if err := disk.Reserve(0, minFreeBytes+c.extent.Size); err != nil {
		return nil, err
	}
	writer, err := chunkfile.NewWriter(c.store.GetTemporaryDirectory(), chunkfile.DurableDirtyBytes)
	if err == nil {
		writer.SetReserver(func(size int64) error { return disk.Reserve(size, minFreeBytes) })
	}
	return writer, err
}

func (c *Candidates) addDownload(ctx context.Context, node model.NodeID, expectedDigest uint64) error {
	writer, err := c.createWriter(diskspace.MinForTemporaryFiles)
	if err != nil {
		return err
	}
	defer writer.Close() // The candidate keeps the removed file open.
	request := chunkfile.Request{Extent: model.Extent{ID: c.extent.ID}, Count: chunkfile.AllChunks}
	err = request.Fetch(ctx, c.store.network, node, chunksPath, func(chunk chunkfile.Chunk) error {
		_, err := writer.Write(chunk.Data)
		return err
	})
	if err == nil {
		err = writer.Finish()
	}
	if err != nil {
		return err
	}
	file, err := chunkfile.Open(writer.Path(), nil)
	if err != nil {
		return err
	}
	c.Files = append(c.Files, &Candidate{File: file, store: c.store, ctx: ctx})
	if file.GetDigest() != expectedDigest {
		return fmt.Errorf("node %v has replaced extent %s during the download", node, c.extent.ID)
	}
	return nil
}

// AddMisplaced adds this node's other unverified files of the extent's size, and the displaced ones.
// If every replica has the wrong file, the right one has or had the name of another extent.
func (c *Candidates) AddMisplaced(ctx context.Context) {
	if c.IsVerified {
		return
	}
	paths := c.store.listDisplaced()[c.extent.Size]
	for id, size := range c.store.ListUnverified() {
		if size == c.extent.Size {
			paths = append(paths, c.store.getPath(id))
		}
	}
	for _, path := range paths {
		file, err := chunkfile.Open(path, nil)
		if err != nil {
			continue
		}
		if c.findDigest(file.GetDigest()) >= 0 {
			file.Release()
			continue
		}
		c.Files = append(c.Files, &Candidate{File: file, store: c.store, ctx: ctx, isMisplaced: true})
	}
}

// Accept durably makes chosen, which is one of Files, the verified local file of the extent.
// After a crash, the extent has its earlier content or that of chosen. With mayBeMapped it never
// writes to the existing file, because a worker exits if a file that it has mapped is modified.
func (c *Candidates) Accept(chosen *Candidate, mayBeMapped bool) error {
	s, id := c.store, c.extent.ID
	if chosen.isCurrent && chosen.HasID(id) && !mayBeMapped {
		if err := chosen.MarkVerified(id); err != nil {
			return err
		}
		if !chosen.IsLinked() {
			return fmt.Errorf("extent %s was replaced during its verification", id)
		}
		s.recordVerification(id, chosen.Size(), true)
		return nil
	}
	// The file is rewritten, because a power loss could leave a part of an appended id.
	minFreeBytes := int64(diskspace.MinForExtents)
	if !chosen.isCurrent {
		minFreeBytes = diskspace.MinForHousekeeping
	}
	writer, err := c.createWriter(minFreeBytes)
	if err != nil {
		return err
	}
	defer writer.Close()
	if _, err := io.CopyBuffer(writer, io.NewSectionReader(chosen, 0, chosen.Size()), make([]byte, chunkfile.ChunkBytes)); err != nil {
		return err
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	if !chosen.isCurrent {
		slog.Warn("replacing an extent file that has the content of another extent", "extent", id.String())
		if err := s.keepDisplaced(c.extent); err != nil {
			return err
		}
	}
	failpoint.WaitIfHeld(failpoint.ExtentRewrite)
	return s.Install(id, writer.Path())
}

// Close releases Files.
func (c *Candidates) Close() {
	for _, file := range c.Files {
		file.Release()
	}
}

// equalsVerifiedFile reports whether node has a verified file of id with the content of the file at path.
func (s *Store) equalsVerifiedFile(ctx context.Context, node model.NodeID, id model.ExtentID, path string) bool {
	digest, isVerified, err := s.fetchDigest(ctx, node, id)
	if err != nil || !isVerified {
		return false
	}
	file, err := chunkfile.Open(path, nil)
	if err != nil {
		return false
	}
	defer file.Release()
	return file.GetDigest() == digest
}

func (s *Store) fetchDigest(ctx context.Context, node model.NodeID, id model.ExtentID) (digest uint64, isVerified bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, ChunkTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, digestPath+id.String(), nil)
	if err != nil {
		return 0, false, err
	}
	response, err := s.network.DoHTTP(node, request)
	if err != nil {
		return 0, false, err
	}
	defer response.Body.Close()
	_, err = fmt.Fscanf(response.Body, digestFormat, &digest, &isVerified)
	return digest, isVerified, err
}

func (s *Store) serveDigest(w http.ResponseWriter, request *http.Request) error {
	id, err := hex.DecodeString(request.PathValue("id"))
	if err != nil || len(id) != len(model.ExtentID{}) {
		return status.Errorf(status.Invalid, "extent id %.100q is malformed", request.PathValue("id"))
	}
	file, err := s.openFile(model.ExtentID(id), false)
	if err != nil {
		return err
	}
	defer file.Release()
	_, err = fmt.Fprintf(w, digestFormat, file.GetDigest(), file.IsVerified())
	return err
}
