package backup

import "sync"

// keyedMutex is one mutex for each key. The zero value is ready for use.
type keyedMutex struct {
	held sync.Map // key -> chan struct{}, closed by unlock
}

func (m *keyedMutex) lock(key any) (unlock func()) {
	released := make(chan struct{})
	for {
		other, isHeld := m.held.LoadOrStore(key, released)
		if !isHeld {
			return func() {
				m.held.Delete(key)
				close(released)
			}
		}
		<-other.(chan struct{})
	}
}
