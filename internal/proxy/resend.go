package proxy

import (
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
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
	// maxStampReordering bounds the time by which a stamp can precede an older one. Beyond it, a forced recovery has lowered the sequence number.
	maxStampReordering = time.Minute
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
	// runningCount is the number of advertisements without a push.
	runningCount int
	// stamps has the newest of each tag since runningCount was last 0. receivedAt is the arrival of the newest of all.
	stamps     []model.PushStamp
	receivedAt time.Time
}

// addStamp replaces e.stamps, because a running push may read the old slice.
func (e *advertisedPushes) addStamp(added model.PushStamp, now time.Time) {
	isNewer := func(stamp model.PushStamp) bool { return stamp.Seq > added.Seq }
	isReordered := now.Sub(e.receivedAt) <= maxStampReordering
	e.stamps = slices.DeleteFunc(slices.Clone(e.stamps), func(stamp model.PushStamp) bool {
		return stamp.Repo != added.Repo || isNewer(stamp) && !isReordered || !isNewer(stamp) && stamp.GetTag() == added.GetTag()
	})
	if !slices.ContainsFunc(e.stamps, isNewer) {
		e.receivedAt = now
	}
	if !slices.ContainsFunc(e.stamps, func(stamp model.PushStamp) bool { return stamp.GetTag() == added.GetTag() }) {
		e.stamps = append(e.stamps, added)
	}
}

func newPushLog() *pushLog {
	pushes, _ := simplelru.NewLRU[clientKey, advertisedPushes](maxPushLogLength, nil) // It fails only for a size below 1.
	return &pushLog{pushes: pushes}
}

func (l *pushLog) addAdvertisement(key clientKey, advertisement *tunnel.PushAdvertisement) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry, _ := l.pushes.Peek(key)
	if entry.runningCount == 0 { // Only a copy could still use an earlier stamp.
		entry.stamps = nil
	}
	entry.advertisement, entry.hashes = advertisement, nil
	entry.runningCount++
	if advertisement != nil && advertisement.IsStamped {
		entry.addStamp(advertisement.Stamp, time.Now())
	}
	l.pushes.Add(key, entry)
}

// addPush reports whether the push in body may be forwarded, and sets the stamps of head. Its start and size stand for it.
func (l *pushLog) addPush(key clientKey, body *spool, head *tunnel.RequestHead) bool {
	if body.getSize() <= int64(len(pktline.FlushPacket)) { // A probe precedes a chunked push.
		return true
	}
	var start [1024]byte
	_, _ = io.ReadFull(body.newReader(), start[:]) // The rest stays zero.
	hash := maphash.Comparable(hashSeed, [2]uint64{uint64(body.getSize()), maphash.Bytes(hashSeed, start[:])})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry, isAdvertised := l.pushes.Peek(key)
	if !isAdvertised || slices.Contains(entry.hashes, hash) || len(entry.hashes) == maxPushesPerAdvertisement {
		return false
	}
	entry.hashes, entry.runningCount = append(entry.hashes, hash), max(0, entry.runningCount-1)
	l.pushes.Add(key, entry)
	head.UsesStamps, head.Advertisement, head.ConcurrentStamps = entry.advertisement != nil, entry.advertisement, entry.stamps
	return true
}
