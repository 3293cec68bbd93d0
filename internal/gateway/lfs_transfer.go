package gateway

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/httprange"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// minOfferedLFSBytes is the size from which a proxy's cache saves more than the round trip of an offer.
const minOfferedLFSBytes = 256 << 10

func (s *Server) uploadLFSObject(c *call) error {
	size, err := strconv.ParseInt(c.request.URL.Query().Get("size"), 10, 64)
	if err != nil {
		return status.Errorf(status.Invalid, "the URL lacks the parameter size: use the href of a batch response")
	}
	pointer, err := parseLFSPointer(c.request.PathValue("oid"), size)
	if err != nil {
		return err
	}
	repository, err := s.getLFSUploadTarget(c)
	if err != nil {
		return err
	}
	return c.sendEmpty(http.StatusOK, c.UploadLFSObject(c.ctx, repository, repository.State.Format, pointer, openBody(c.ctx, c.writer, c.request)))
}

func (s *Server) findLFSContent(c *call, target shardapi.Target, oid lfs.OID) (*gitservice.LFSContent, error) {
	return s.git.FindLFSContent(func() (*model.Plan, error) {
		encoded, err := s.exchangeContent(c, target, "/lfs-plan", oid)
		plan := new(model.Plan)
		if err == nil {
			_, err = plan.UnmarshalMsg(encoded)
		}
		return plan, err
	})
}

func (s *Server) downloadLFSObject(c *call) error {
	oid, err := lfs.ParseOID(c.request.PathValue("oid"))
	if err != nil {
		return markInvalid(err)
	}
	content, err := s.findLFSContent(c, c.Target, oid)
	if err != nil {
		return err
	}
	header, statusCode := c.writer.Header(), http.StatusOK
	start, end, isPartial := httprange.ParseHeader(c.request.Header.Get("Range"), content.Size)
	if isPartial && start >= end {
		header.Set("Content-Range", fmt.Sprint("bytes */", content.Size))
		return c.sendEmpty(http.StatusRequestedRangeNotSatisfiable, nil)
	}
	if end-start > admission.SmallResponseBytes {
		limiter.FindSlot(c.writer).BeginUnpaidTransfer(c.Target.Name)
		if err := c.Reservation.BeginTransfer(c.ctx, content.EstimateMemory()); err != nil {
			return err
		}
	}
	return content.SendRange(c.ctx, c.writer, start, end, func() (bool, error) {
		c.Reservation.Leave()
		if isPartial {
			statusCode = http.StatusPartialContent
			header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, content.Size))
		}
		header.Set("Accept-Ranges", "bytes")
		header.Set("Content-Length", strconv.FormatInt(end-start, 10))
		c.beginResponse(statusCode, "application/octet-stream")
		exchange, isTunneled := c.writer.(*tunnel.Exchange)
		if !isTunneled || !exchange.Head.HasPackCache || end-start < max(content.Size, minOfferedLFSBytes) {
			return true, nil
		}
		isCached, err := exchange.OfferPack(sha256.Sum256(append([]byte("lfs"), oid[:]...)), content.Size)
		return !isCached, err
	})
}

// listMissingLFSObjects precedes a merge that copies the commits of source after common. It returns the LFS objects that those
// point to and that the target lacks, and protects the others, as git-lfs does before a push. An object that source lacks too is left out.
func (s *Server) listMissingLFSObjects(c *call, source mergeSource, common []string, isSquashed bool) (missing []lfs.Pointer, _ error) {
	if s.requireLFSVersion("") != nil {
		return nil, nil // No repository has an object yet.
	}
	query := actorapi.LFSPointersQuery{Tip: source.commit, Excluded: common, IsSquashed: isSquashed}
	pointers, err := readContent[[]lfs.Pointer](s, c, source.target, "/lfs-pointers", query)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(pointers, lfs.MaxBatchPointers) {
		isStored, err := c.ProtectLFSObjects(c.ctx, batch)
		if err != nil {
			return nil, markRefsUnchanged(err)
		}
		for index, pointer := range batch {
			if !isStored[index] {
				missing = append(missing, pointer)
			}
		}
	}
	return missing, nil
}

// markRefsUnchanged converts the unknown outcome of a step that precedes a merge.
func markRefsUnchanged(err error) error {
	if status.GetCode(err) == status.OutcomeUnknown {
		return status.Errorf(status.Unavailable, "copy the LFS objects of the source: %v; no ref was changed", err)
	}
	return err
}

func (s *Server) copyLFSObject(c *call, record *model.Repository, source mergeSource, pointer lfs.Pointer) error {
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
	err = c.UploadLFSObject(c.ctx, record, source.format, pointer, reader)
	reader.Close()
	if sendErr := <-sent; status.GetCode(err) == status.Invalid && sendErr != nil {
		return newInterruptedError(sendErr)
	}
	return err
}
