package socket

import "cmp"

// TryWriter is a connection that can be written by a goroutine that must not block.
type TryWriter interface {
	// TryWrite is Write, but keeps a copy of the bytes that the kernel does not accept at once. Unless
	// isSent, the next call must be Write, possibly of no data, which sends them first.
	TryWrite(data []byte) (isSent bool, err error)
}

// TryWrite implements TryWriter.
func (s *Conn) TryWrite(data []byte) (isSent bool, err error) {
	s.keepsUnsent = true
	_, err = s.Write(data)
	s.keepsUnsent = false
	return s.unsent == nil, err
}

// TryWrite implements TryWriter.
func (c *SecureConn) TryWrite(data []byte) (isSent bool, err error) {
	c.records.beginBatch()
	_, err = c.Conn.Write(data)
	flushErr := c.records.flushBatch(func(conn *Conn, records []byte) (err error) {
		isSent, err = conn.TryWrite(records)
		return err
	})
	return isSent, cmp.Or(err, flushErr)
}
