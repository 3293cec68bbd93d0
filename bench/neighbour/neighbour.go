// Package neighbour holds the abusive tenants of the neighbours benchmark. To add one, write its
// prepare function and list it in Tenants.
package neighbour

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/support/wait"
)

// retryDelay is the pause of a client after an unsuccessful request, as Retry-After asks.
const retryDelay = time.Second

// Tenant is a set of clients that each repeat one request without a pause.
type Tenant struct {
	Name, Description string
	// ClientCount is 0 for as many clients as this process can have sockets.
	ClientCount int
	// prepare creates the tenant's repositories.
	prepare func(*environment) (step, error)
}

// step sends one request of a client. serial is unique among all requests of the tenant.
type step func(client, serial int) error

// FindTenant returns the element of Tenants with the given name.
func FindTenant(name string) (Tenant, error) {
	index := slices.IndexFunc(Tenants, func(tenant Tenant) bool { return tenant.Name == name })
	if index < 0 {
		return Tenant{}, fmt.Errorf("there is no tenant %q: expected one of %v", name, ListNames())
	}
	return Tenants[index], nil
}

// ListNames returns the names of Tenants.
func ListNames() (names []string) {
	for _, tenant := range Tenants {
		names = append(names, tenant.Name)
	}
	return names
}

// Config describes a tenant and the cluster that it uses.
type Config struct {
	Tenant, Namespace string
	URLs              []string
	AdminToken        string
	// CertificateFile holds the certificate authorities of URLs, or is empty.
	CertificateFile string
	Seed            uint64
	// Scale multiplies the numbers of clients, repositories, files, commits and refs.
	Scale float64
}

// Progress is what a tenant achieved. Requests that were running at its end are not counted.
type Progress struct {
	CompletedCount, RefusedCount, FailedCount int
	// TransferredBytes counts both directions, and includes unfinished requests.
	TransferredBytes int64
	SlowestRefusal   time.Duration
	FirstFailure     string
}

func (p *Progress) addRequest(err error, latency time.Duration) {
	switch {
	case err == nil:
		p.CompletedCount++
	case gitclient.IsRefusal(err):
		p.RefusedCount, p.SlowestRefusal = p.RefusedCount+1, max(p.SlowestRefusal, latency)
	default:
		p.FailedCount, p.FirstFailure = p.FailedCount+1, cmp.Or(p.FirstFailure, err.Error())
	}
}

// Prepared is a tenant whose repositories exist.
type Prepared struct {
	environment *environment
	clientCount int
	step        step
}

// Prepare creates the repositories of a tenant.
func Prepare(config Config) (*Prepared, error) {
	tenant, err := FindTenant(config.Tenant)
	if err != nil {
		return nil, err
	}
	e, err := newEnvironment(config)
	if err != nil {
		return nil, err
	}
	e.clientCount = e.scaleCount(cmp.Or(tenant.ClientCount, countAvailableSockets()))
	step, err := tenant.prepare(e)
	return &Prepared{environment: e, clientCount: e.clientCount, step: step}, err
}

// Run runs the clients until ctx ends, which closes their connections.
func (p *Prepared) Run(ctx context.Context) (progress Progress) {
	e := p.environment
	e.transferredBytes.Store(0)
	e.running = ctx
	var mutex sync.Mutex
	var clients sync.WaitGroup
	for client := range p.clientCount {
		clients.Go(func() {
			for serial := client; ; serial += p.clientCount {
				start := time.Now()
				err := p.step(client, serial)
				if ctx.Err() != nil {
					return
				}
				mutex.Lock()
				progress.addRequest(err, time.Since(start))
				mutex.Unlock()
				if err != nil {
					wait.Sleep(ctx, retryDelay)
				}
			}
		})
	}
	clients.Wait()
	e.running = context.Background()
	progress.TransferredBytes = e.transferredBytes.Load()
	return progress
}

// DeleteRepositories removes what the tenant has created.
func (p *Prepared) DeleteRepositories() error { return p.environment.deleteRepositories() }
