package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// MaxHeadBytes limits the request line and the header fields together.
const MaxHeadBytes = 64 << 10

// requestError is the reason why a request does not reach the handler.
type requestError struct {
	statusCode int
	message    string
}

func (e *requestError) Error() string { return e.message }

// formatRefusal returns the last response of a connection.
func formatRefusal(statusCode int, message string) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: nosniff\r\n"+
		"Content-Length: %d\r\nConnection: close\r\n\r\n%s\n", statusCode, http.StatusText(statusCode), len(message)+1, message)
}

// readRequest parses the next head. Its error is a *requestError if the client must be answered.
func (c *connection) readRequest() (*http.Request, error) {
	c.input.N = MaxHeadBytes + inputBufferBytes
	if err := c.skipEmptyLines(); err != nil {
		return nil, err
	}
	request := c.parser.parseRequest(c.reader)
	if request == nil {
		var err error
		if request, err = c.readGeneralRequest(); err != nil {
			return nil, err
		}
	}
	c.input.N = math.MaxInt64
	request.RemoteAddr, request.TLS = c.remoteAddress, c.tlsState
	return request, validateRequest(request)
}

// readGeneralRequest parses any head that simpleParser does not.
func (c *connection) readGeneralRequest() (*http.Request, error) {
	buffered, _ := c.reader.Peek(c.reader.Buffered()) // This reads nothing.
	c.scanner.beginHead(buffered)
	request, err := http.ReadRequest(c.reader)
	if err != nil {
		return nil, c.classifyHeadError(err)
	}
	return request, cmp.Or(validateFieldNames(request), c.scanner.head.checkFraming(request))
}

// skipEmptyLines waits for a request. Some clients send a line end after a body (RFC 9112, 2.2).
func (c *connection) skipEmptyLines() error {
	for {
		next, err := c.reader.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = c.reader.Discard(1) // The byte is buffered.
	}
}

func (c *connection) classifyHeadError(err error) error {
	_, isNetworkError := errors.AsType[*net.OpError](err)
	_, isSystemError := errors.AsType[*os.SyscallError](err)
	switch {
	case c.input.N <= 0:
		return &requestError{http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the request head exceeds %d bytes", MaxHeadBytes)}
	case isNetworkError || isSystemError || errors.Is(err, os.ErrDeadlineExceeded):
		return err
	}
	// The text of err quotes the client's bytes, which may contain a token.
	return &requestError{http.StatusBadRequest, "the request line or a header field is not valid HTTP/1.1"}
}

// validateRequest adds the checks that http.ReadRequest leaves to a server.
func validateRequest(request *http.Request) error {
	switch expectation := request.Header["Expect"]; {
	case request.ProtoMajor != 1:
		return &requestError{http.StatusHTTPVersionNotSupported, "only HTTP/1.0 and HTTP/1.1 are supported"}
	case request.Host == "" && request.ProtoMinor > 0 || !httpguts.ValidHostHeader(request.Host):
		return &requestError{http.StatusBadRequest, "the Host header is missing or invalid"}
	case len(expectation) > 0 && !strings.EqualFold(expectation[0], "100-continue"):
		return &requestError{http.StatusExpectationFailed, "the Expect header must be 100-continue"}
	}
	return nil
}

func validateFieldNames(request *http.Request) error {
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return &requestError{http.StatusBadRequest, "the name of a header field is invalid"}
		}
	}
	return nil
}

// requestBody tracks whether the next request's position is known.
type requestBody struct {
	source io.Reader
	conn   *connection
	// unreadBytes is negative for a chunked body, and 0 after the end of any body.
	unreadBytes int64
	// needsContinue is set until "100 Continue" has been sent to a client that expects it.
	needsContinue bool
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.needsContinue && !b.conn.response.state.isHeadSent {
		b.needsContinue = false
		if _, err := b.conn.stream.Write([]byte("HTTP/1.1 100 Continue\r\n\r\n")); err != nil {
			return 0, err
		}
	}
	count, err := b.source.Read(buffer)
	if b.unreadBytes -= int64(count); err == io.EOF {
		b.unreadBytes = 0
	}
	return count, err
}

// Close leaves the unread bytes to the end of the response.
func (b *requestBody) Close() error { return nil }

// canSkip reports whether the rest of the body is short, and certain to be sent.
func (b *requestBody) canSkip() bool {
	const maxSkippedBytes = 256 << 10
	return b.unreadBytes == 0 || !b.needsContinue && 0 < b.unreadBytes && b.unreadBytes <= maxSkippedBytes
}

// skip reports whether it reached the end of the body.
func (b *requestBody) skip() bool {
	if b.unreadBytes != 0 {
		_, _ = io.Copy(io.Discard, b) // unreadBytes has the outcome.
	}
	return b.unreadBytes == 0
}
