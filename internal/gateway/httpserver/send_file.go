package httpserver

import (
	"net/http"
	"os"
)

// CanSendFile implements socket.FileSender. It requires a plain connection and a Content-Length.
func (r *response) CanSendFile() bool {
	s := &r.state
	return s.conn.tlsState == nil && s.statusCode != 0 && s.contentLength >= 0 && s.sendsBody()
}

// SendFile implements socket.FileSender.
func (r *response) SendFile(file *os.File, offset int64, length int) error {
	s := &r.state
	if s.writtenBytes += int64(length); s.writtenBytes > s.contentLength {
		return http.ErrContentLength
	}
	if r.FlushError() == nil {
		if s.err = s.conn.socket.SendFile(file, offset, length); s.err != nil {
			s.cancelRequest()
		}
	}
	return s.err
}
