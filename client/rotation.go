package client

import (
	"slices"
	"sync"
	"time"
)

// After a timeout, calls try a URL last for silentURLDelay.
const silentURLDelay = time.Minute

// urlRotation has the base URLs of a client. All its calls start with the same one until that fails or another one does better.
type urlRotation struct {
	urls        []string
	mutex       sync.Mutex
	firstIndex  int
	silentUntil map[string]time.Time
}

// listURLs returns the order in which a call tries the URLs.
func (r *urlRotation) listURLs() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var answering, silent []string
	for _, baseURL := range slices.Concat(r.urls[r.firstIndex:], r.urls[:r.firstIndex]) {
		if time.Now().Before(r.silentUntil[baseURL]) {
			silent = append(silent, baseURL)
		} else {
			answering = append(answering, baseURL)
		}
	}
	return append(answering, silent...)
}

// recordFailure makes later calls start after baseURL.
func (r *urlRotation) recordFailure(baseURL string, isSilent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isSilent {
		r.silentUntil[baseURL] = time.Now().Add(silentURLDelay)
	}
	if r.urls[r.firstIndex] == baseURL { // Concurrent calls that fail on one URL advance only once.
		r.firstIndex = (r.firstIndex + 1) % len(r.urls)
	}
}

// recordSuccess makes later calls start with baseURL.
func (r *urlRotation) recordSuccess(baseURL string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.silentUntil, baseURL)
	r.firstIndex = slices.Index(r.urls, baseURL)
}
