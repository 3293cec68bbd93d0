package proxy

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
)

const (
	// Beyond maxLinkCount connections, requests for further owners are forwarded by connected nodes.
	maxLinkCount = 400
	maxPeerCount = 4096
	// fallbackDialCount peers are dialed together when no connection is usable.
	fallbackDialCount = 3
	// maxBaseAge leaves an attempt most of the time for which its shard can resolve it.
	maxBaseAge = 10 * time.Second
)

// pool connects to nodes on demand, and learns from their responses which one owns each shard.
// It never loads the placement map, so its cost to the cluster does not depend on the number of nodes.
type pool struct {
	roots    *x509.CertPool
	isDirect bool
	pin      *pin
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	// started is closed once the first seeds have answered or failed. Any of them may know a forced recovery.
	started chan struct{}

	mutex sync.Mutex
	seeds []*peer
	peers map[string]*peer
	// links has every connection that is not closed, including those that a newer one of their peer has replaced.
	links      []*link
	dialCount  int
	shardCount int
	routes     map[model.ShardID]*route
	// dialEnded is closed and replaced when a dial or a survey ends.
	dialEnded chan struct{}
	// dialError is the last failure of a seed.
	dialError error
	// checkedPin is the pin with which the monitor has last probed every link.
	checkedPin *pinnedCluster
}

// route is what the last response for a shard has said.
type route struct {
	ownerURL string
	// owner is nil if ownerURL may not be dialed.
	owner     *peer
	baseIndex uint64
	updatedAt time.Time
}

func startPool(seeds []*url.URL, roots *x509.CertPool, isDirect bool, pinned *pin) *pool {
	p := &pool{
		roots: roots, isDirect: isDirect, pin: pinned, started: make(chan struct{}),
		peers: map[string]*peer{}, routes: map[model.ShardID]*route{}, dialEnded: make(chan struct{}),
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	for _, seed := range seeds {
		if p.peers[seed.String()] == nil {
			p.peers[seed.String()] = newPeer(seed, true)
			p.seeds = append(p.seeds, p.peers[seed.String()])
		}
	}
	p.tasks.Go(p.runMonitor)
	return p
}

func (p *pool) stop() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.tasks.Wait()
	for _, link := range p.links {
		link.Close()
	}
}

// selectLink returns a connection for a request to the repository name, which may be empty. It prefers the owner,
// and then any ready node other than avoided. It waits for a dial only if there is none. A withdrawn node comes last
// of those even if it is the presumed owner, because it is about to transfer its shards, and would be slow to say so.
func (p *pool) selectLink(ctx context.Context, name string, avoided *link) (*link, error) {
	select {
	case <-p.started:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	isPreferred := func(l *link) bool { return l != nil && l != avoided && l.isReady.Load() && l.isUsable() }
	isFast := func(l *link) bool { return isPreferred(l) && !l.isWithdrawn.Load() }
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if route := p.routes[p.findShard(name)]; route != nil && route.owner != nil {
		if owner := route.owner; isFast(owner.link) {
			return owner.link, nil
		} else if !owner.isConnected() && len(p.links)+p.dialCount < maxLinkCount {
			p.startDial(owner)
		}
	}
	if selected := p.findLink(isFast); selected != nil {
		return selected, nil
	}
	selected, candidates := p.findLink(isPreferred), p.dialFallbacks()
	for selected == nil && ctx.Err() == nil && slices.ContainsFunc(candidates, func(candidate *peer) bool { return candidate.isDialing }) {
		p.waitForDial(ctx)
		selected = p.findLink(isPreferred)
	}
	if selected = cmp.Or(selected, p.findLink((*link).isUsable)); selected == nil {
		return nil, fmt.Errorf("no node is reachable: %w", cmp.Or(ctx.Err(), p.dialError, errors.New("the connections have failed")))
	}
	return selected, nil
}

// findShard returns 0 if it is unknown. The caller holds mutex.
func (p *pool) findShard(name string) model.ShardID {
	if name == "" || p.shardCount == 0 {
		return 0
	}
	return model.FindShard(name, p.shardCount)
}

// findLink starts at a random link. The caller holds mutex.
func (p *pool) findLink(isSuitable func(*link) bool) *link {
	start := rand.Uint()
	for offset := range uint(len(p.links)) {
		if link := p.links[(start+offset)%uint(len(p.links))]; isSuitable(link) {
			return link
		}
	}
	return nil
}

// dialFallbacks dials a few seeds and one other peer. It also replaces a connection to a seed,
// because a load balancer may select another node. The caller holds mutex.
func (p *pool) dialFallbacks() (dialing []*peer) {
	for _, index := range rand.Perm(len(p.seeds)) {
		if seed := p.seeds[index]; len(dialing) < fallbackDialCount && (len(p.seeds) == 1 || !seed.isConnected() || !seed.link.isReady.Load()) && p.startDial(seed) {
			dialing = append(dialing, seed)
		}
	}
	for _, other := range p.peers {
		if !other.isSeed && !other.isConnected() && p.startDial(other) {
			return append(dialing, other)
		}
	}
	return dialing
}

// waitForDial releases mutex until a dial ends.
func (p *pool) waitForDial(ctx context.Context) {
	dialEnded := p.dialEnded
	p.mutex.Unlock()
	defer p.mutex.Lock()
	select {
	case <-dialEnded:
	case <-ctx.Done():
	}
}

// getBaseIndex returns 0 if no recent response has supplied one.
func (p *pool) getBaseIndex(shard model.ShardID) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if route := p.routes[shard]; route != nil && time.Since(route.updatedAt) < maxBaseAge {
		return route.baseIndex
	}
	return 0
}

// updateRoute records head, which the node of link has sent for a request to shard.
func (p *pool) updateRoute(shard model.ShardID, link *link, head *tunnel.ResponseHead) {
	link.isWithdrawn.Store(head.IsWithdrawn)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.routes[shard]
	if current == nil {
		current = new(route)
		p.routes[shard] = current
	}
	if ownerURL := cmp.Or(head.OwnerURL, link.nodeURL); ownerURL != current.ownerURL {
		current.ownerURL, current.owner = ownerURL, p.addPeer(ownerURL)
	}
	current.baseIndex, current.updatedAt = head.BaseIndex, time.Now()
}

// addPeer returns nil if nodeURL may not be dialed. Tokens that the seeds receive by TLS are never
// sent without it. The caller holds mutex.
func (p *pool) addPeer(nodeURL string) *peer {
	if known := p.peers[nodeURL]; known != nil || !p.isDirect {
		return known
	}
	parsed, err := url.Parse(nodeURL)
	if err != nil || parsed.Scheme != "https" && slices.ContainsFunc(p.seeds, func(seed *peer) bool { return seed.url.Scheme != parsed.Scheme }) {
		return nil
	}
	for key, other := range p.peers {
		if len(p.peers) < maxPeerCount {
			break
		}
		if !other.isSeed && !other.isConnected() {
			delete(p.peers, key)
		}
	}
	p.peers[nodeURL] = newPeer(parsed, false)
	return p.peers[nodeURL]
}

func (p *pool) countLinks() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.links)
}
