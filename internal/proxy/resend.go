package proxy

import (
	"errors"
	"hash/maphash"
	"io"
	"net/http"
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

// maxPushLogLength is the number of remembered advertisements and pushes.
const maxPushLogLength = 1 << 15

var errResentPush = errors.New("this push may have arrived twice, because no advertisement has preceded it; fetch, and push again if needed")

// mayResendPush reports whether the client of request can send a push twice although its connection is closed.
func mayResendPush(request *http.Request) bool {
	return smarthttp.IsForwarded(request.Header) || strings.HasPrefix(request.UserAgent(), "JGit/")
}

// isGitClient is false for a program that posts a push without an advertisement.
func isGitClient(request *http.Request) bool {
	return strings.Contains(request.Header.Get("Accept"), smarthttp.PushResultType)
}

// pushLog orders the push advertisements and the pushes that this process has served.
type pushLog struct {
	mutex sync.Mutex
	// positions has the last position of the advertisement of a clientKey, and of the hash of a push.
	positions    *simplelru.LRU[uint64, uint64]
	lastPosition uint64
}

func newPushLog() *pushLog {
	positions, _ := simplelru.NewLRU[uint64, uint64](maxPushLogLength, nil) // It fails only for a size below 1.
	return &pushLog{positions: positions}
}

func (l *pushLog) addAdvertisement(key clientKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastPosition++
	l.positions.Add(uint64(key), l.lastPosition)
}

// addPush reports whether the push in body may be forwarded. Its start and size stand for it.
func (l *pushLog) addPush(key clientKey, body *spool) bool {
	if body.getSize() <= int64(len(pktline.FlushPacket)) { // A probe precedes a chunked push.
		return true
	}
	var start [1024]byte
	_, _ = io.ReadFull(body.newReader(), start[:]) // The rest stays zero.
	hash := maphash.Comparable(hashSeed, [3]uint64{uint64(key), uint64(body.getSize()), maphash.Bytes(hashSeed, start[:])})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	advertised, _ := l.positions.Peek(uint64(key))
	if pushed, _ := l.positions.Peek(hash); advertised <= pushed {
		return false
	}
	l.lastPosition++
	l.positions.Add(hash, l.lastPosition)
	return true
}
