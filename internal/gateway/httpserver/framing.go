package httpserver

import (
	"bytes"
	"io"
	"net/http"
)

const (
	contentLengthPrefix    = "content-length:"
	transferEncodingPrefix = "transfer-encoding:"
)

// headScanner is the input of a connection. It records the features of a request head that
// http.ReadRequest normalizes, and with which a proxy may find another end of the request
// (RFC 9112, 11.2).
type headScanner struct {
	source io.Reader
	head   scannedHead
}

type scannedHead struct {
	// lineStart holds the first of the lineLength bytes of the current line.
	lineStart  [len(transferEncodingPrefix)]byte
	lineLength int
	endsWithCR bool

	hasRequestLine, isComplete            bool
	hasContentLength, hasTransferEncoding bool
	hasFoldedLine, hasBareLineFeed        bool
}

// beginHead starts a head at buffered, the bytes that have been read and not consumed.
func (s *headScanner) beginHead(buffered []byte) {
	s.head = scannedHead{}
	s.head.scanBytes(buffered)
}

func (s *headScanner) Read(buffer []byte) (int, error) {
	count, err := s.source.Read(buffer)
	s.head.scanBytes(buffer[:count])
	return count, err
}

func (h *scannedHead) scanBytes(data []byte) {
	for len(data) > 0 && !h.isComplete {
		part, rest, endsLine := bytes.Cut(data, []byte("\n"))
		if len(part) > 0 {
			copy(h.lineStart[min(h.lineLength, len(h.lineStart)):], part)
			h.lineLength += len(part)
			h.endsWithCR = part[len(part)-1] == '\r'
		}
		if endsLine {
			h.endLine()
		}
		data = rest
	}
}

func (h *scannedHead) endLine() {
	line := h.lineStart[:min(h.lineLength, len(h.lineStart))]
	switch {
	case len(line) == 0 || string(line) == "\r":
		h.isComplete = h.hasRequestLine
	case !h.hasRequestLine:
		h.hasRequestLine = true
	case line[0] == ' ' || line[0] == '\t':
		h.hasFoldedLine = true
	case hasPrefixFold(line, contentLengthPrefix):
		h.hasContentLength = true
	case hasPrefixFold(line, transferEncodingPrefix):
		h.hasTransferEncoding = true
	}
	h.hasBareLineFeed = h.hasBareLineFeed || h.hasRequestLine && !h.endsWithCR
	h.lineLength, h.endsWithCR = 0, false
}

func hasPrefixFold(line []byte, prefix string) bool {
	return len(line) >= len(prefix) && bytes.EqualFold(line[:len(prefix)], []byte(prefix))
}

// checkFraming refuses request, or makes it the last of its connection, if its end is ambiguous.
func (h *scannedHead) checkFraming(request *http.Request) error {
	switch {
	case h.hasTransferEncoding && h.hasContentLength:
		return &requestError{http.StatusBadRequest, "the request has both Content-Length and Transfer-Encoding"}
	case h.hasTransferEncoding && request.ProtoMinor == 0:
		return &requestError{http.StatusBadRequest, "Transfer-Encoding requires HTTP/1.1"}
	case h.hasFoldedLine:
		return &requestError{http.StatusBadRequest, "a header line starts with white space"}
	}
	request.Close = request.Close || h.hasBareLineFeed
	return nil
}
