package node

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// closeTimeout bounds the wait for components that a faulty disk or a long call keeps from closing.
// The process may exit at any time, because the next start recovers as after a crash.
const closeTimeout = 20 * time.Second

// closeComponents runs the closers in reverse order. After an error, the caller ends the process.
func (n *node) closeComponents() error {
	closed := make(chan error, 1)
	go func() {
		var err error
		for _, closeComponent := range slices.Backward(n.closers) {
			err = errors.Join(err, closeComponent())
		}
		closed <- err
	}()
	select {
	case err := <-closed:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("the components of the node did not close within %v", closeTimeout)
	}
}
