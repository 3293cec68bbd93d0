package connlimit

// AddSibling is Limiter.Add on the limiter of e, for a stream that the connection of e carries. It returns nil for a nil e.
func (e *Entry) AddSibling(abort func()) *Entry {
	if e == nil {
		return nil
	}
	return e.limiter.Add(abort)
}
