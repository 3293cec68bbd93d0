package gitclient

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"time"
)

var errTruncatedResponse = errors.New("connection closed before the end of the response")

// connection is the HTTP/1.1 transport of one command. It has no goroutines and does not
// allocate per request, which net/http cannot offer. Read reads the current response's body.
type connection struct {
	endpoint *Endpoint
	deadline time.Time
	socket   net.Conn
	input    *bufio.Reader

	status      int
	contentType []byte
	location    string
	// hasChallenge is set if the response offers Basic authentication.
	hasChallenge bool
	mustClose    bool
	// isAnswered is set if the header of the last request's response has been read from socket.
	isAnswered bool
	// chunks is nil unless the rest of the body is chunked.
	chunks io.Reader
	// remaining counts the unread bytes of the body; -1 means up to the end of the connection.
	remaining int64
}

// connect opens a socket unless the previous response left one usable.
func (c *connection) connect() (err error) {
	if c.socket != nil {
		if err := c.discardBody(); err != nil || !c.mustClose {
			return err
		}
		c.disconnect()
	}
	if c.socket, err = c.endpoint.dial(c.deadline); err == nil {
		c.input.Reset(c.socket)
	}
	return err
}

func (c *connection) disconnect() {
	if c.socket != nil {
		c.socket.Close()
	}
	c.socket, c.chunks, c.remaining, c.mustClose, c.isAnswered = nil, nil, 0, false, false
}

// roundTrip sends a complete request and reads the response's header.
func (c *connection) roundTrip(request []byte) error {
	c.isAnswered = false
	if err := c.connect(); err != nil {
		return err
	}
	_, writeErr := c.socket.Write(request)
	// A server that refuses a large request may close early; its response is still readable.
	if err := c.readHeader(); err != nil {
		return errors.Join(writeErr, convertEOF(err))
	}
	c.isAnswered = writeErr == nil
	return nil
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errTruncatedResponse
	}
	return err
}

func (c *connection) readHeader() error {
	line, err := c.input.ReadSlice('\n')
	if err != nil {
		return err
	}
	_, text, _ := bytes.Cut(line, []byte(" "))
	if c.status, err = strconv.Atoi(string(text[:min(3, len(text))])); err != nil {
		return newProtocolError("invalid status line %.80q", line)
	}
	c.contentType, c.hasChallenge, c.remaining = c.contentType[:0], false, -1
	if c.status == http.StatusNoContent {
		c.remaining = 0
	}
	err = c.readFields()
	c.mustClose = c.mustClose || c.chunks == nil && c.remaining < 0
	return err
}

// readFields reads header or trailer fields up to the empty line.
func (c *connection) readFields() error {
	for {
		line, err := c.input.ReadSlice('\n')
		name, value, found := bytes.Cut(line, []byte(":"))
		if err != nil || !found {
			return err
		}
		value = bytes.TrimSpace(value)
		switch {
		case equalsFold(name, "Content-Length"):
			if c.remaining, err = strconv.ParseInt(string(value), 10, 64); err != nil {
				return newProtocolError("invalid Content-Length %q", value)
			}
		case equalsFold(name, "Content-Type"):
			c.contentType = append(c.contentType[:0], value...)
		case equalsFold(name, "Location"):
			c.location = string(value)
		case equalsFold(name, "Transfer-Encoding"):
			c.chunks = httputil.NewChunkedReader(c.input)
		case equalsFold(name, "Connection"):
			c.mustClose = equalsFold(value, "close")
		case equalsFold(name, "WWW-Authenticate"):
			c.hasChallenge = c.hasChallenge || hasPrefix(value, "Basic")
		}
	}
}

func equalsFold(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}

func hasPrefix(text []byte, prefix string) bool { return bytes.HasPrefix(text, []byte(prefix)) }

// Read implements io.Reader. It returns io.EOF only at the end of a complete body.
func (c *connection) Read(buffer []byte) (int, error) {
	switch {
	case c.chunks != nil:
		count, err := c.chunks.Read(buffer)
		if errors.Is(err, io.EOF) {
			c.chunks, c.remaining = nil, 0
			err = c.readFields()
		}
		return count, convertEOF(err)
	case c.remaining < 0:
		return c.input.Read(buffer)
	case c.remaining == 0:
		return 0, io.EOF
	}
	count, err := c.input.Read(buffer[:min(int64(len(buffer)), c.remaining)])
	c.remaining -= int64(count)
	if c.remaining == 0 {
		return count, nil
	}
	return count, convertEOF(err)
}

func (c *connection) discardBody() error {
	_, err := io.Copy(io.Discard, c)
	return err
}

// checkStatus returns an HTTPError unless the response is a success.
func (c *connection) checkStatus() error {
	if c.status/100 == 2 {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(c, 4096)) // The status is meaningful without the body.
	return &HTTPError{Status: c.status, Body: string(bytes.TrimSpace(body))}
}
