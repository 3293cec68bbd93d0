package socket

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// FileSender is a writer that may be able to send from the page cache, without a copy in this process.
type FileSender interface {
	CanSendFile() bool
	// SendFile is Write for length bytes of file at offset. It requires CanSendFile.
	SendFile(file *os.File, offset int64, length int) error
}

// SendFile is Write for length bytes of file at offset.
func (s *Conn) SendFile(file *os.File, offset int64, length int) (sendErr error) {
	s.hasUnansweredInput.Store(false)
	defer s.endStall()
	err := s.writeUntilStalled(func(descriptor uintptr) (done bool) {
		for length > 0 && sendErr == nil {
			// Not a raw system call, because it may wait for the disk.
			switch count, err := unix.Sendfile(int(descriptor), int(file.Fd()), &offset, length); {
			case err == unix.EAGAIN: //nolint:errorlint // Sendfile returns a bare Errno.
				s.beginStall()
				return false
			case err == unix.EINTR: //nolint:errorlint // As above.
			case err != nil:
				sendErr = os.NewSyscallError("sendfile", err)
			case count == 0:
				sendErr = io.ErrUnexpectedEOF
			default:
				length -= count
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	return sendErr
}
