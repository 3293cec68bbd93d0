package socket

import "golang.org/x/sys/unix"

// Peek returns the prefix of buffer that the arrived bytes of a non-blocking socket fill. It does not consume them.
func Peek(descriptor uintptr, buffer []byte) []byte {
	count, errno := transferBytes(unix.SYS_RECVFROM, descriptor, buffer, unix.MSG_PEEK)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}

// AnswerBeforeClose consumes request, the result of Peek, and queues a response that fits in the empty send
// buffer. Closing the socket then sends it in one packet with the FIN. A failure means that the client is gone.
func AnswerBeforeClose(descriptor uintptr, request, response []byte) {
	if len(request) > 0 {
		_, _ = transferBytes(unix.SYS_RECVFROM, descriptor, request, 0)
	}
	_, _ = transferBytes(unix.SYS_SENDTO, descriptor, response, unix.MSG_NOSIGNAL|unix.MSG_MORE)
}
