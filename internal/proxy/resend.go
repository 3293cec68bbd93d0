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
	"gitfleet/internal/proxy/tunnel"
)

// A push can also be duplicated before it reaches the proxy.
//
//   - Git resends one only if a reused connection closes, so each response to a push or its advertisement closes the connection.
//   - JGit resends on any connection, and an HTTP proxy in front hides the close. The cluster's stamps cover both: see package pushdedup.
//   - An HTTP proxy that adds no header cannot be recognized. Against it, a push needs an advertisement after the last identical push.
//     The cluster then checks its stamp, as if it had followed that advertisement on a direct connection.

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
	pushes *simplelru.LRU[clientKey, advertisedPushes]
}

type advertisedPushes struct {
	// advertisement is nil if its node was of release 0.5, or its client could resend.
	advertisement *tunnel.PushAdvertisement
	hashes        []uint64
}

func newPushLog() *pushLog {
	pushes, _ := simplelru.NewLRU[clientKey, advertisedPushes](maxPushLogLength, nil) // It fails only for a size below 1.
	return &pushLog{pushes: pushes}
}

func (l *pushLog) addAdvertisement(key clientKey, advertisement *tunnel.PushAdvertisement) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pushes.Add(key, advertisedPushes{advertisement: advertisement})
}

// addPush reports whether the push in body may be forwarded, and returns the last advertisement. Its start and size stand for it.
func (l *pushLog) addPush(key clientKey, body *spool) (_ *tunnel.PushAdvertisement, isAdmitted bool) {
	if body.getSize() <= int64(len(pktline.FlushPacket)) { // A probe precedes a chunked push.
		return nil, true
	}
	var start [1024]byte
	_, _ = io.ReadFull(body.newReader(), start[:]) // The rest stays zero.
	hash := maphash.Comparable(hashSeed, [2]uint64{uint64(body.getSize()), maphash.Bytes(hashSeed, start[:])})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry, isAdvertised := l.pushes.Peek(key)
	if !isAdvertised || slices.Contains(entry.hashes, hash) || len(entry.hashes) == maxPushesPerAdvertisement {
		return nil, false
	}
	entry.hashes = append(entry.hashes, hash)
	l.pushes.Add(key, entry)
	return entry.advertisement, true
}
