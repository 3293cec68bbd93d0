package proxy

import (
	"hash/maphash"
	"net/http"
	"sync"
	"time"
	"unique"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/api"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/proxy/tunnel"
)

// maxCapabilityCount is the number of pairs of a repository and a token whose capabilities are remembered.
const maxCapabilityCount = 1 << 16

var (
	challengeBody   = smarthttp.ErrNoCredentials.Error() + "\n"
	challengeFields = []httpserver.Field{{Name: "Content-Type", Value: "text/plain; charset=utf-8"}, {Name: "Www-Authenticate", Value: `Basic realm="gitfleet"`}}
)

// clientKey is the hash of a repository name and the credentials for it.
type clientKey uint64

func newClientKey(name string, request *http.Request) clientKey {
	return clientKey(maphash.Comparable(hashSeed, [2]string{name, request.Header.Get("Authorization")}))
}

// capabilityCache holds the answers to the first request of a fetch in protocol v2, which contain only constants and
// the object format. A use removes the entry until the cluster has accepted the next request of that fetch.
// So once a token is refused, its client gets the cluster's own answers again.
type capabilityCache struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[clientKey, unique.Handle[string]]
}

func newCapabilityCache() *capabilityCache {
	entries, _ := simplelru.NewLRU[clientKey, unique.Handle[string]](maxCapabilityCount, nil) // It fails only for a size below 1.
	return &capabilityCache{entries: entries}
}

func (c *capabilityCache) addEntry(key clientKey, capabilities unique.Handle[string]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Add(key, capabilities)
}

func (c *capabilityCache) takeEntry(key clientKey) (capabilities unique.Handle[string], found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	capabilities, found = c.entries.Peek(key)
	c.entries.Remove(key)
	return capabilities, found
}

// startedFetch is the state of a client connection between an entry of capabilityCache and the next request.
type startedFetch struct {
	key          clientKey
	capabilities unique.Handle[string]
}

func (p *proxy) serveGit(writer http.ResponseWriter, request *http.Request, operation smarthttp.Operation, name string) {
	isPost := operation == smarthttp.Fetch || operation == smarthttp.Push
	// Git sends a flush packet before a chunked request, in some versions without credentials. The node accepts that.
	if request.Header.Get("Authorization") == "" && (!isPost || request.ContentLength != int64(len(pktline.FlushPacket))) {
		fields := challengeFields
		if operation == smarthttp.Push { // See resend.go.
			fields = append([]httpserver.Field{{Name: "Connection", Value: "close"}}, fields...)
		}
		sendLocalResponse(writer, http.StatusUnauthorized, fields, challengeBody)
		return
	}
	defer observeDuration(p.metrics.gitDurations[operation], time.Now())
	key, started := newClientKey(name, request), httpserver.GetConnectionState[startedFetch](writer)
	mayReuse := operation == smarthttp.AdvertiseFetch && request.Header.Get("Git-Protocol") == "version=2" && request.Header.Get(api.RepositoryIDHeader) == ""
	if mayReuse {
		if capabilities, found := p.capabilities.takeEntry(key); found {
			*started = startedFetch{key, capabilities}
			fields := []httpserver.Field{{Name: "Content-Type", Value: "application/x-git-upload-pack-advertisement"}, {Name: "Cache-Control", Value: "no-cache"}}
			sendLocalResponse(writer, http.StatusOK, fields, capabilities.Value())
			return
		}
	}
	c := p.newCall(writer, request, name, true)
	defer c.release()
	c.relay.closesConnection = operation == smarthttp.Push || operation == smarthttp.AdvertisePush
	c.head.HasPackCache = operation == smarthttp.Fetch && p.packs != nil
	c.head.MayBeResent = c.relay.closesConnection && mayResendPush(request)
	c.head.UsesStamps = operation == smarthttp.AdvertisePush && !c.head.MayBeResent
	c.head.StartsCommand, started.key = operation == smarthttp.Fetch && started.key == key, 0
	if operation == smarthttp.Push {
		defer c.startTicketRequest()()
	}
	if err := c.receiveBody(); err != nil {
		c.sendError(err)
		return
	}
	if operation == smarthttp.Push {
		c.forwardPush(key)
		return
	}
	if !c.obtainResponse() {
		return
	}
	switch response := &c.relay; {
	case response.head.StatusCode != http.StatusOK:
	case operation == smarthttp.AdvertisePush:
		p.pushLog.addAdvertisement(key, response.head.Advertisement)
	case c.head.StartsCommand:
		p.capabilities.addEntry(key, started.capabilities)
	case mayReuse && findField(response.head, tunnel.ReusableField) != "" && response.held.file == nil && response.sentHead == nil:
		p.capabilities.addEntry(key, unique.Make(string(response.held.memory)))
	}
	c.sendResponse()
}

func sendLocalResponse(writer http.ResponseWriter, statusCode int, fields []httpserver.Field, body string) {
	httpserver.WriteHead(writer, statusCode, int64(len(body)), fields)
	_, _ = writer.Write([]byte(body)) // The client is gone if this fails.
}
