package socket

// Peek returns the bytes that have arrived, without waiting or consuming them. They are valid
// until the next Read or Discard.
func (s *Conn) Peek() []byte {
	if s.input == nil {
		_ = s.raw.Control(func(descriptor uintptr) { s.tryRead(descriptor) }) // The next Read fails too if this does.
	}
	return s.unread
}

// Discard consumes the result of Peek.
func (s *Conn) Discard() {
	if s.input != nil {
		readBuffers.Put(s.input)
		s.input, s.unread = nil, nil
	}
}
