package socket

import (
	"cmp"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"
)

// recordBatchBytes of plaintext are encrypted for each write to the socket.
const recordBatchBytes = 256 << 10

var recordBatches = sync.Pool{New: func() any { return new([]byte) }}

// SecureConn is a TLS connection that sends the records of one Write in one system call;
// crypto/tls alone issues one for every 16 KB.
type SecureConn struct {
	*tls.Conn
	records recordWriter
}

// Secure returns the side of a TLS connection that newSide (tls.Client or tls.Server) selects.
func Secure(conn *Conn, config *tls.Config, newSide func(net.Conn, *tls.Config) *tls.Conn) *SecureConn {
	c := &SecureConn{records: recordWriter{Conn: conn}}
	c.Conn = newSide(&c.records, config)
	return c
}

func (c *SecureConn) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, c.writeBatch(nil, false) // TryWrite may have left bytes.
	}
	written := 0
	for part := range slices.Chunk(data, recordBatchBytes) {
		if err := c.writeBatch(part, false); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}

// WriteLast is Conn.WriteLast with a close_notify alert after data.
func (c *SecureConn) WriteLast(data []byte) error { return c.writeBatch(data, true) }

func (c *SecureConn) writeBatch(data []byte, isLast bool) error {
	c.records.beginBatch()
	_, err := c.Conn.Write(data)
	if isLast && err == nil {
		err = c.CloseWrite()
	}
	flushErr := c.records.flushBatch(func(conn *Conn, records []byte) error {
		if isLast {
			return conn.WriteLast(records)
		}
		_, err := conn.Write(records)
		return err
	})
	return cmp.Or(err, flushErr)
}

// Close omits the close_notify alert, which could block. Frames and HTTP detect truncation.
func (c *SecureConn) Close() error { return c.records.Close() }

// SetWriteDeadline implements net.Conn.
func (c *SecureConn) SetWriteDeadline(deadline time.Time) error {
	return c.GetSocket().SetWriteDeadline(deadline)
}

// GetSocket returns the connection that carries the records.
func (c *SecureConn) GetSocket() *Conn { return c.records.Conn }

// recordWriter collects the writes between beginBatch and flushBatch.
type recordWriter struct {
	*Conn
	// mutex is needed because crypto/tls also writes alerts from Read.
	mutex sync.Mutex
	batch *[]byte
}

func (w *recordWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.batch == nil {
		return w.Conn.Write(data)
	}
	*w.batch = append(*w.batch, data...)
	return len(data), nil
}

// SetWriteDeadline ignores the expired deadline that crypto/tls sets after a close_notify alert,
// which is still in the batch then.
func (w *recordWriter) SetWriteDeadline(time.Time) error { return nil }

func (w *recordWriter) beginBatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = recordBatches.Get().(*[]byte)
}

func (w *recordWriter) flushBatch(send func(conn *Conn, records []byte) error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := send(w.Conn, *w.batch)
	*w.batch = (*w.batch)[:0]
	recordBatches.Put(w.batch)
	w.batch = nil
	return err
}
