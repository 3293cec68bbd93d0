package multiraft

// RequestLogErasure is core.Node.RequestLogErasure. It runs no task on the caller's goroutine, so a StateMachine may call it.
func (h *Host) RequestLogErasure() { go h.executor.submit(h.node.RequestLogErasure) }
