package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
)

const (
	// lockTimeout lets a killed predecessor finish exiting.
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// LockDirectory creates the directory at path if necessary and locks it against other
// processes until the result is closed or this process exits.
func LockDirectory(path string) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(lockRetryInterval) {
		if err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return directory, nil
		}
	}
	directory.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("directory %s is in use by another gitfleet process", path)
	}
	return nil, fmt.Errorf("lock directory %s: %w", path, err)
}
