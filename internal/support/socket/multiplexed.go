package socket

// BeginMultiplexing prepares a result of WrapClient for a protocol whose peer does not use Nagle's algorithm, and whose
// reader waits for input while a response is prepared. An early acknowledgment would then cost a packet for each request.
func (s *Conn) BeginMultiplexing() {
	s.delaysAcknowledgments = false
	s.hasUnansweredInput.Store(false)
}
