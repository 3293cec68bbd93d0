package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"

	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// binaryProbeBytes is how much of a file Git searches for a NUL byte to call it binary.
const binaryProbeBytes = 8000

// openContent passes the call's query to the content handler at handlerPath in the repository's actor.
func (s *Server) openContent(c *call, handlerPath string) (*http.Response, error) {
	if _, err := c.parseFlag("lfs"); err != nil {
		return nil, err
	}
	stopPolling := httpserver.CancelOnDisconnect(c.writer)
	defer stopPolling()
	return s.backend.RequestContent(c.ctx, c.Target, handlerPath+"?"+c.query.Encode(), nil)
}

// relayResponse sends and closes the body of response. describe sets the header fields that depend on its first
// bytes, and returns the content type.
func (c *call) relayResponse(response *http.Response, describe func(start []byte) string) error {
	statusCode, _ := strconv.Atoi(response.Header.Get(actorapi.StatusHeader)) // Without the header, it is 0.
	err := c.Reservation.RelayResponse(c.ctx, c.writer, response.Body, func(start []byte) { c.beginResponse(cmp.Or(statusCode, http.StatusOK), describe(start)) })
	if err != nil && !c.hasBegun && status.GetCode(err) != status.Overloaded {
		return newInterruptedError(err)
	}
	return err
}

func (s *Server) relayJSON(handlerPath string) func(*call) error {
	return func(c *call) error {
		response, err := s.openContent(c, handlerPath)
		if err != nil {
			return err
		}
		return c.relayResponse(response, func([]byte) string { return jsonType })
	}
}

func (s *Server) getCommit(c *call) error {
	c.query.Set("ref", c.request.PathValue("ref"))
	return s.relayJSON("/commit")(c)
}

// getRawFile never sends a type that a browser would render or execute.
func (s *Server) getRawFile(c *call) error {
	// An owner of cluster version 4 ignores these and sends the whole file, which HTTP allows.
	for _, name := range [...]string{"Range", "If-Range", "If-None-Match"} {
		if values := c.request.Header.Values(name); len(values) > 0 {
			c.query.Set(name, strings.Join(values, ","))
		}
	}
	response, err := s.openContent(c, "/raw")
	if err != nil {
		return err
	}
	if response.Header.Get(actorapi.StatusHeader) == strconv.Itoa(http.StatusRequestedRangeNotSatisfiable) {
		response.Body.Close()
		c.writer.Header().Set("Content-Range", response.Header.Get("Content-Range"))
		err := status.Errorf(status.Invalid, "Range %.80q selects no byte of the file: the header Content-Range has its size", c.query.Get("Range"))
		return c.sendJSON(http.StatusRequestedRangeNotSatisfiable, newErrorResponse(err))
	}
	return c.relayResponse(response, func(start []byte) string {
		header := c.writer.Header()
		for _, name := range [...]string{"Content-Length", "Content-Range", "ETag"} {
			if value := response.Header.Get(name); value != "" {
				header.Set(name, value)
			}
		}
		header.Set("Accept-Ranges", "bytes")
		header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
		if response.Header.Get(actorapi.StatusHeader) == strconv.Itoa(http.StatusNotModified) {
			header.Del("Content-Length") // It would describe the file.
			return ""
		}
		if header.Get("Content-Range") != "" || bytes.IndexByte(start[:min(len(start), binaryProbeBytes)], 0) >= 0 {
			return "application/octet-stream"
		}
		return plainTextType
	})
}

func (s *Server) getArchive(c *call) error {
	response, err := s.openContent(c, "/archive")
	if err != nil {
		return err
	}
	return c.relayResponse(response, func([]byte) string {
		disposition := mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(c.Subject) + ".tar.gz"})
		c.writer.Header().Set("Content-Disposition", disposition)
		return "application/gzip"
	})
}

// exchangeContent returns the whole response of a content handler. input is its JSON body, or nil.
func (s *Server) exchangeContent(c *call, target shardapi.Target, requestURI string, input any) ([]byte, error) {
	var body bytes.Buffer
	if input != nil {
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false) // Escaping would make a body up to six times as large.
		if err := encoder.Encode(input); err != nil {
			return nil, markInvalid(err)
		}
	}
	// The router repeats a request only until its response begins. A content handler changes nothing.
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		response, err := s.backend.RequestContent(c.ctx, target.AsAuxiliary(), requestURI, body.Bytes())
		if err != nil {
			return nil, err
		}
		output, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil {
			return output, nil
		}
		if attempt == maxAttempts {
			return nil, newInterruptedError(err)
		}
	}
}

// readContent is exchangeContent for a JSON response.
func readContent[T any](s *Server, c *call, target shardapi.Target, requestURI string, input any) (result T, err error) {
	output, err := s.exchangeContent(c, target, requestURI, input)
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	return result, err
}

func (s *Server) getDiff(c *call) error {
	response, err := s.openContent(c, "/diff")
	if err != nil {
		return err
	}
	return c.relayResponse(response, func([]byte) string { return plainTextType })
}
