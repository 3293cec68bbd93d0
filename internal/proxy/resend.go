package proxy

import (
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/git/pktline"
)

// A push can also be duplicated before it reaches the proxy.
//
//   - Git resends one only if a reused connection closes, so each response to a push or its advertisement closes the connection.
//   - JGit resends on any connection, and an HTTP proxy in front hides the close. The cluster's stamps cover both: see package pushdedup.
//   - An HTTP proxy that adds no header cannot be recognized. Against it, a push needs an advertisement after the last identical push.

const (
	// maxPushLogLength is the number of remembered pairs of a repository and a token.
	maxPushLogLength = 1 << 15
	// maxPushesPerAdvertisement bounds the commands of one pair that can all push after the last of their advertisements.
	maxPushesPerAdvertisement = 4096
)

var errResentPush = errors.New("this push may have arrived twice, because no advertisement has preceded it; fetch, and push again if needed")

// mayResendPush reports whether the client of request can send a push twice although its connection is closed.
func mayResendPush(request *http.Request) bool {
	return smarthttp.IsForwarded(request.Header) || strings.HasPrefix(request.UserAgent(), "JGit/")
}

// isGitClient is false for a program that posts a push without an advertisement.
func isGitClient(request *http.Request) bool {
	return strings.Contains(request.Header.Get("Accept"), smarthttp.PushResultType)
}

// pushLog has the hashes of the pushes of a clientKey since its last advertisement. Other pushes add
// no entry, because a pre-push hook can run for many minutes between an advertisement and its push.
type pushLog struct {
	mutex  sync.Mutex
	pushes *simplelru.LRU[clientKey, []uint64]
}

func newPushLog() *pushLog {
	pushes, _ := simplelru.NewLRU[clientKey, []uint64](maxPushLogLength, nil) // It fails only for a size below 1.
	return &pushLog{pushes: pushes}
}

func (l *pushLog) addAdvertisement(key clientKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pushes.Add(key, nil)
}

// addPush reports whether the push in body may be forwarded. Its start and size stand for it.
func (l *pushLog) addPush(key clientKey, body *spool) bool {
	if body.getSize() <= int64(len(pktline.FlushPacket)) { // A probe precedes a chunked push.
		return true
	}
	var start [1024]byte
	_, _ = io.ReadFull(body.newReader(), start[:]) // The rest stays zero.
	hash := maphash.Comparable(hashSeed, [2]uint64{uint64(body.getSize()), maphash.Bytes(hashSeed, start[:])})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hashes, isAdvertised := l.pushes.Peek(key)
	if !isAdvertised || slices.Contains(hashes, hash) || len(hashes) == maxPushesPerAdvertisement {
		return false
	}
	l.pushes.Add(key, append(hashes, hash))
	return true
}
