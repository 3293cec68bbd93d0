package gateway

import (
	"crypto/sha256"
	"fmt"
	"net/http"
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
	return c.sendEmpty(http.StatusOK, c.UploadLFSObject(c.ctx, repository, repository.State.Format, pointer, openBody(c.ctx, c.writer, c.request), false))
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
