package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"mime"
	"net/http"
	"path"
	"strconv"
)

const (
	// binaryProbeBytes is how much of a file Git searches for a NUL byte to call it binary.
	binaryProbeBytes = 8000
	// bulkContentBytes is the size from which a raw file holds a download slot.
	bulkContentBytes = 1 << 20
)

// openContent passes the call's query to the content handler at handlerPath in the repository's actor.
func (s *Server) openContent(c *call, handlerPath string) (*http.Response, error) {
	return s.backend.Browse(c.ctx, c.getTarget(), handlerPath+"?"+c.query.Encode(), nil)
}

func (c *call) sendStream(contentType string, body io.Reader) error {
	c.beginResponse(http.StatusOK, contentType)
	_, err := io.Copy(c.writer, body)
	return err
}

func (s *Server) relayJSON(handlerPath string) func(*call) error {
	return func(c *call) error {
		response, err := s.openContent(c, handlerPath)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return c.sendStream(jsonType, response.Body)
	}
}

func (s *Server) getCommit(c *call) error {
	c.query.Set("ref", c.request.PathValue("ref"))
	return s.relayJSON("/commit")(c)
}

// getRawFile never sends a type that a browser would render or execute.
func (s *Server) getRawFile(c *call) error {
	response, err := s.openContent(c, "/raw")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.ContentLength >= bulkContentBytes {
		if err := c.ticket.Enter(c.ctx, s.admission.Download); err != nil {
			return err
		}
	}
	body := bufio.NewReaderSize(response.Body, binaryProbeBytes)
	start, err := body.Peek(binaryProbeBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return newInterruptedError(err)
	}
	contentType := plainTextType
	if bytes.IndexByte(start, 0) >= 0 {
		contentType = "application/octet-stream"
	}
	if response.ContentLength >= 0 {
		c.writer.Header().Set("Content-Length", strconv.FormatInt(response.ContentLength, 10))
	}
	c.writer.Header().Set("Content-Security-Policy", "default-src 'none'; sandbox")
	return c.sendStream(contentType, body)
}

func (s *Server) getArchive(c *call) error {
	response, err := s.openContent(c, "/archive")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	disposition := mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(c.subject) + ".tar.gz"})
	c.writer.Header().Set("Content-Disposition", disposition)
	return c.sendStream("application/gzip", response.Body)
}
