package gateway

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const (
	lfsObjectPrefix   = "objects/"
	lfsBatchPath      = lfsObjectPrefix + "batch"
	maxLFSBatchBytes  = 256 << 10
	lfsUpload         = "upload"
	lfsDownload       = "download"
	lfsBasicTransfer  = "basic"
	lfsHashAlgorithm  = "sha256"
	lfsAbsentTemplate = "the repository has no LFS object %s of %d bytes"
)

// lfsBatch is one batch request. objects has the element of its response for each of pointers, which are the valid ones.
type lfsBatch struct {
	operation string
	pointers  []lfs.Pointer
	objects   []*api.LFSObject
	action    api.LFSAction
}

func (s *Server) serveLFSBatch(c *call) error {
	input, err := c.decodeLFSBatch()
	if err != nil {
		return err
	}
	response := api.LFSBatchResponse{Transfer: lfsBasicTransfer, HashAlgorithm: lfsHashAlgorithm, Objects: make([]api.LFSObject, len(input.Objects))}
	batch := lfsBatch{operation: input.Operation, action: s.newLFSAction(c)}
	for index, requested := range input.Objects {
		answer := &response.Objects[index]
		answer.OID, answer.Size = requested.OID, requested.Size
		if pointer, err := parseLFSPointer(requested.OID, requested.Size); err != nil {
			answer.Error = newLFSError(err)
		} else {
			batch.pointers, batch.objects = append(batch.pointers, pointer), append(batch.objects, answer)
		}
	}
	if input.Operation == lfsUpload {
		err = s.answerLFSUploads(c, &batch)
	} else {
		err = s.answerLFSDownloads(c, &batch)
	}
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(response)
	if err != nil {
		return err
	}
	return c.Reservation.SendBytes(c.ctx, c.writer, encoded, true, func() { c.beginResponse(http.StatusOK, api.LFSMediaType) })
}

// decodeLFSBatch ignores unknown fields, because the protocol grows by optional ones.
func (c *call) decodeLFSBatch() (input api.LFSBatchRequest, _ error) {
	body, err := c.readBody(maxLFSBatchBytes)
	if err == nil {
		err = cmp.Or(c.ConfirmTokenKey(c.ctx), markInvalid(json.Unmarshal(body, &input)))
	}
	switch {
	case err != nil:
	case input.Operation != lfsUpload && input.Operation != lfsDownload:
		err = status.Errorf(status.Invalid, "operation is %.40q: expected upload or download", input.Operation)
	case len(input.Transfers) > 0 && !slices.Contains(input.Transfers, lfsBasicTransfer):
		err = status.Errorf(status.Invalid, "transfers lacks basic, the only one of this server")
	case cmp.Or(input.HashAlgorithm, lfsHashAlgorithm) != lfsHashAlgorithm:
		err = status.Errorf(status.Conflict, "hash_algo is %.40q: expected sha256", input.HashAlgorithm)
	case len(input.Objects) > lfs.MaxBatchPointers:
		err = status.Errorf(status.LimitExceeded, "objects has %d elements, but the limit is %d", len(input.Objects), lfs.MaxBatchPointers)
	}
	return input, err
}

func parseLFSPointer(oid string, size int64) (pointer lfs.Pointer, err error) {
	if pointer.OID, err = lfs.ParseOID(oid); err == nil && size < 0 {
		err = fmt.Errorf("size is %d: expected 0 or more", size)
	}
	pointer.Size = size
	return pointer, markInvalid(err)
}

func newLFSError(err error) *api.LFSError {
	return &api.LFSError{Code: getLFSStatusCode(err), Message: err.Error()}
}

// newLFSAction returns the action of an object without its id.
func (s *Server) newLFSAction(c *call) api.LFSAction {
	return api.LFSAction{
		URL:    s.getBaseURL(c.request) + "/" + c.Subject + ".git/info/lfs/" + lfsObjectPrefix,
		Header: map[string]string{lfsAuthorizationHeader: "Bearer " + c.Token},
	}
}

func (b *lfsBatch) addAction(index int, query string) {
	action := b.action
	action.URL += b.pointers[index].OID.String() + query
	b.objects[index].Actions, b.objects[index].IsAuthenticated = map[string]api.LFSAction{b.operation: action}, true
}

// readLFSSizes returns the size of the object with the id of each of pointers, or -1 if target lacks it.
func (s *Server) readLFSSizes(c *call, target shardapi.Target, pointers []lfs.Pointer) ([]int64, error) {
	oids := make([]lfs.OID, len(pointers))
	for index, pointer := range pointers {
		oids[index] = pointer.OID
	}
	return readContent[[]int64](s, c, target, "/lfs-sizes", oids)
}

func (s *Server) answerLFSDownloads(c *call, batch *lfsBatch) error {
	sizes, err := s.readLFSSizes(c, c.Target, batch.pointers)
	for index, size := range sizes {
		if pointer := batch.pointers[index]; size == pointer.Size {
			batch.addAction(index, "")
		} else {
			batch.objects[index].Error = newLFSError(status.Errorf(status.NotFound, lfsAbsentTemplate, pointer.OID, pointer.Size))
		}
	}
	return err
}

// answerLFSUploads refuses an object here if it can, because git-lfs repeats a whole transfer after its refusal.
func (s *Server) answerLFSUploads(c *call, batch *lfsBatch) error {
	repository, err := s.getLFSUploadTarget(c)
	if err != nil {
		return err
	}
	c.Target.ID = repository.State.ID
	isStored, err := c.ProtectLFSObjects(c.ctx, batch.pointers)
	var addedBytes int64
	for index := range isStored {
		if pointer := batch.pointers[index]; isStored[index] {
			continue
		} else if err := c.CheckLFSUpload(repository, pointer, addedBytes); err != nil {
			batch.objects[index].Error = newLFSError(err)
		} else {
			addedBytes += pointer.Size
			batch.addAction(index, fmt.Sprint("?size=", pointer.Size))
		}
	}
	return err
}

// getLFSUploadTarget returns the record of a repository to which the token may upload.
func (s *Server) getLFSUploadTarget(c *call) (*model.Repository, error) {
	if err := c.Claims.Authorize(auth.Push, c.Subject); err != nil {
		return nil, err
	}
	if c.Claims.PushRefs != nil && len(c.Claims.PushRefs) == 0 {
		return nil, status.Errorf(status.Forbidden, "the token may not upload LFS objects: its push_refs allow no ref")
	}
	c.Target.TokenRepo = c.Claims.NewTargetFor(auth.Push, c.Subject).TokenRepo // A batch was authorized as a read.
	return s.backend.Get(c.ctx, c.Target.AsAuxiliary())
}
