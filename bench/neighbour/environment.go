package neighbour

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/bench/deployment"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

const (
	mainRef        = "refs/heads/main"
	requestTimeout = 10 * time.Minute
	// setupConcurrency bounds the requests that prepare or remove a tenant.
	setupConcurrency = 4
)

// environment is what the clients of one tenant share.
type environment struct {
	Config
	cluster     *deployment.Deployment
	clientCount int
	// running closes the connections that are opened under it when it ends.
	running          context.Context
	transferredBytes atomic.Int64
	// repositories has the name of each repository that may exist as a key.
	repositories sync.Map
}

func newEnvironment(config Config) (*environment, error) {
	roots, err := deployment.ReadCertificates(config.CertificateFile)
	if err != nil {
		return nil, err
	}
	e := &environment{Config: config, cluster: deployment.NewRemote(config.URLs, config.AdminToken), running: context.Background()}
	return e, e.cluster.Resolve(requestTimeout, roots)
}

func (e *environment) scaleCount(count int) int { return max(int(float64(count)*e.Scale), 1) }

// getEndpoint returns a node, chosen by index, as seen through a link.
func (e *environment) getEndpoint(index int, speed link) *gitclient.Endpoint {
	endpoint := *e.cluster.Nodes[index%len(e.cluster.Nodes)].Endpoint
	endpoint.WrapSocket = func(socket net.Conn) net.Conn { return speed.wrapSocket(e.running, socket, &e.transferredBytes) }
	return &endpoint
}

func (e *environment) getRemote(index int, speed link, name string) gitclient.Remote {
	return gitclient.Remote{Endpoint: e.getEndpoint(index, speed), Name: name, Token: e.AdminToken}
}

func (e *environment) getAPI(index int, speed link) gitclient.API {
	return gitclient.API{Endpoint: e.getEndpoint(index, speed), Token: e.AdminToken}
}

// addName returns the name of a repository that deleteRepositories will delete.
func (e *environment) addName(role string, index int) string {
	name := fmt.Sprintf("%s/%s-%s-%d", e.Namespace, e.Tenant, role, index)
	e.repositories.Store(name, nil)
	return name
}

// prepareEach calls create with count new names, and returns them.
func (e *environment) prepareEach(role string, count int, create func(index int, name string) error) ([]string, error) {
	var tasks errgroup.Group
	tasks.SetLimit(setupConcurrency)
	names := make([]string, count)
	for index := range names {
		names[index] = e.addName(role, index)
		tasks.Go(func() error { return create(index, names[index]) })
	}
	return names, tasks.Wait()
}

// createRepositories creates count unrelated repositories, and pushes content to each unless it is empty.
func (e *environment) createRepositories(count int, content gitclient.PushRequest) ([]string, error) {
	return e.prepareEach("repository", count, func(index int, name string) error {
		if _, err := e.getAPI(index, fastLink).CreateRepository(name); err != nil || len(content.Updates) == 0 {
			return err
		}
		return e.getRemote(index, fastLink, name).Push(content)
	})
}

// createBaseline returns a new repository with generated history, and its content.
func (e *environment) createBaseline(shape workload.Shape) (string, *workload.Baseline, error) {
	baseline := workload.NewBaseline(e.Seed, workload.Shape{FileCount: e.scaleCount(shape.FileCount), CommitCount: e.scaleCount(shape.CommitCount)})
	names, err := e.createRepositories(1, newRefCreation(mainRef, baseline.GetTip(), baseline.Pack))
	return names[0], baseline, err
}

func (e *environment) createForks(parent string, count int) ([]string, error) {
	return e.prepareEach("fork", count, func(index int, name string) error {
		return e.forkRepository(index, parent, api.ForkRequest{Name: name})
	})
}

func (e *environment) forkRepository(index int, parent string, request api.ForkRequest) error {
	_, err := e.getAPI(index, fastLink).Call(http.MethodPost, "/v1/repos/"+parent+"/forks", request)
	return err
}

// createCommit starts a branch, named after serial, with a child of parent.
func (e *environment) createCommit(index int, name string, parent object.ID, serial int, changes []map[string]string) error {
	_, err := e.getAPI(index, fastLink).Call(http.MethodPost, "/v1/repos/"+name+"/commits", map[string]any{
		"branch": fmt.Sprint("commit-", serial), "expected_parent": parent.String(), "create_branch": true, "message": "Add files",
		"author": map[string]string{"name": "Agent", "email": "agent@example.com"}, "changes": changes,
	})
	return err
}

func (e *environment) deleteRepository(index int, name string) error {
	err := e.getAPI(index, fastLink).DeleteRepository(name)
	if err == nil || gitclient.GetStatus(err) == http.StatusNotFound {
		e.repositories.Delete(name)
		return nil
	}
	return err
}

func (e *environment) deleteRepositories() (err error) {
	for name := range e.repositories.Range {
		err = errors.Join(err, e.deleteRepository(0, name.(string)))
	}
	return err
}

func newRefCreation(ref string, tip object.ID, pack []byte) gitclient.PushRequest {
	return gitclient.PushRequest{Updates: []gitclient.Update{{Ref: ref, New: tip}}, Pack: pack}
}
