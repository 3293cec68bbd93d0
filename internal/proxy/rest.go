package proxy

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/proxy/tunnel"
)

// serveREST serves every path of the cluster that is not one of Git's protocol.
func (p *proxy) serveREST(writer http.ResponseWriter, request *http.Request) {
	defer observeDuration(p.metrics.restDuration, time.Now())
	c := p.newCall(writer, request, findRepositoryName(request.URL.Path), false)
	defer c.release()
	if client, err := netip.ParseAddrPort(request.RemoteAddr); err == nil && !client.Addr().IsLoopback() {
		c.head.Fields = append(c.head.Fields, tunnel.Field{Name: "X-Forwarded-For", Value: client.Addr().String()})
	}
	if err := c.receiveBody(); err != nil {
		c.sendError(err)
	} else if request.Method != http.MethodGet && request.Method != http.MethodHead {
		c.name = cmp.Or(findCreatedName(request, c.body.memory), c.name)
		c.forwardWrite()
	} else if c.obtainResponse() {
		c.sendResponse()
	}
}

// findRepositoryName returns the repository in a REST path, or an empty string.
func findRepositoryName(path string) string {
	rest, hasPrefix := strings.CutPrefix(path, "/v1/repos/")
	namespace, rest, hasName := strings.Cut(rest, "/")
	if !hasPrefix || !hasName {
		return ""
	}
	name, _, _ := strings.Cut(rest, "/")
	return namespace + "/" + strings.TrimSuffix(name, ".git")
}

// findCreatedName returns the repository that request creates or forks into, or an empty string. Its owner does most of
// the work, and the owner of a parent would receive the forks of all proxies.
func findCreatedName(request *http.Request, body []byte) string {
	path := strings.TrimRight(request.URL.Path, "/")
	if request.Method != http.MethodPost || path != "/v1/repos" && !strings.HasSuffix(path, "/forks") {
		return ""
	}
	var input struct {
		Name string `json:"name"`
	}
	_ = json.Unmarshal(body, &input) // The node reports an invalid body.
	return input.Name
}

// forwardWrite relies on the Idempotency-Key, under which the cluster records a success. A failure is not
// recorded, so after an interrupted transmission it does not show that the request will not be applied.
func (c *call) forwardWrite() {
	c.isRepeatable = !strings.HasPrefix(c.request.URL.Path, "/v1/backup/") // These calls take no key.
	if _, hasKey := c.request.Header[api.IdempotencyKeyHeader]; !hasKey && c.isRepeatable {
		c.head.Fields = append(c.head.Fields, tunnel.Field{Name: api.IdempotencyKeyHeader, Value: rand.Text()})
	}
	var interruption error
	for {
		result, err := c.transmitRequest()
		if result == interrupted || result == abandoned {
			interruption = err
		}
		switch {
		case result == answered && (interruption == nil || c.relay.head.StatusCode < http.StatusMultipleChoices):
			c.sendResponse()
		case result == answered:
			c.sendUnknownOutcome(errors.Join(c.relay.describeResponse(), interruption))
		case (c.isRepeatable || interruption == nil) && c.waitToRetry(result):
			continue
		case interruption != nil:
			c.sendUnknownOutcome(interruption)
		default:
			c.sendRefusal(result, err)
		}
		return
	}
}
