// Package gitservice is what every transport of a gateway shares: authorization, admission, and Git's
// advertisement, upload-pack and receive-pack. Smart HTTP and the REST API are adapters on it.
//
// An adapter passes an empty Call to Service.Authorize, calls Admit and defers Release. It then runs one
// operation of the Call. If that fails before Output.Begin, the adapter sends the error. If it fails later,
// the adapter must abort the stream: a truncated push response that ends cleanly hangs the client.
package gitservice

import (
	"cmp"
	"context"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

// Service serves the requests of one gateway.
type Service struct {
	Backend   shardapi.Backend
	Directory model.Directory
	Authority *auth.Authority
	Admission *admission.Controller
	Extents   *filestore.Store
	Streamer  *packstream.Streamer
	// GetFault, which may be nil, returns why the node has fenced itself.
	GetFault func() error
	// MaxRepositoryBytes limits the repositories that have no MaxBytes.
	MaxRepositoryBytes int64
}

// Request is what an adapter knows before it reads a body.
type Request struct {
	Class      *WorkClass
	Token      string
	Permission auth.Permission
	// Subject is the unvalidated name of a repository or a namespace, as Scope says. With auth.AdminScope there
	// is none, and the adapter authorizes the subject that the body names.
	Subject string
	Scope   auth.Scope
	// ExpectedID is the value of api.RepositoryIDHeader.
	ExpectedID string
	// Endpoint separates the accounts of requests that no repository pays for.
	Endpoint string
}

// Call is one request. One goroutine uses it.
type Call struct {
	*Service
	Request
	// Claims describes the principal. Its Scope is 0 unless the token is authentic.
	Claims auth.Claims
	// Target is the repository of Subject.
	Target      shardapi.Target
	Reservation admission.Reservation
	// Rejection is the reason of a failure that an operation has reported within Git's protocol.
	Rejection string
}

// Authorize initializes call, and fails unless the token of request has its permission on its subject.
func (s *Service) Authorize(ctx context.Context, request Request, call *Call) error {
	*call = Call{Service: s, Request: request}
	err := call.authenticateToken(ctx)
	if err == nil {
		err = call.authorizeSubject()
	}
	return s.PaceError(ctx, err)
}

// PaceError returns err, which may be nil. It delays a request that fails before Admit, if many do.
func (s *Service) PaceError(ctx context.Context, err error) error {
	if err != nil {
		s.Admission.PaceRejection(ctx)
	}
	return err
}

func (c *Call) authenticateToken(ctx context.Context) (err error) {
	if c.Claims, err = c.Authority.AuthenticateToken(ctx, c.Token); err != nil || c.Class.servesLastNode {
		return err
	}
	return c.Authority.ConfirmToken(ctx, c.Token)
}

func (c *Call) authorizeSubject() (err error) {
	switch c.Scope {
	case auth.AdminScope:
		return c.Claims.CheckPermission(c.Permission)
	case auth.NamespaceScope:
		err = api.ValidateNamespace(c.Subject)
	default:
		c.Target = c.Claims.NewTargetFor(c.Permission, c.Subject)
		c.Target.IsAuxiliary = c.Class.isAuxiliary
		c.Target.ID, err = shardapi.ParseExpectedID(c.ExpectedID)
		err = cmp.Or(api.ValidateName(c.Subject), err)
	}
	if err != nil {
		return status.Errorf(status.Invalid, "%v", err)
	}
	return c.Claims.Authorize(c.Permission, c.Subject)
}

// ConfirmTokenKey follows the end of a body, which the client can delay beyond a rotation of the secret, or beyond the token's expiry.
func (c *Call) ConfirmTokenKey(ctx context.Context) error {
	return cmp.Or(c.Authority.CheckExpiry(&c.Claims, c.Permission), c.Authority.ConfirmTokenKey(ctx, c.Token))
}

// Load is what an adapter adds to the WorkClass of a request.
type Load struct {
	// HasCapacity is set if the request's operation has passed admission.Controller.CheckCapacity.
	HasCapacity bool
	// SharedCost is the CPU time of a request that no repository pays for.
	SharedCost time.Duration
}

// Admit waits until the cluster may work on c. An error means that nothing was applied.
func (c *Call) Admit(ctx context.Context, load Load) (err error) {
	class, key := c.Class, c.Subject
	isShared := key == "" || class.isShared
	if isShared {
		// Listings must not delay the creations of the same token, nor forks the pushes to their parent.
		key = cmp.Or(key, c.Claims.Subject) + "/" + c.Endpoint
	}
	if class.queue != noQueue && c.GetFault != nil {
		err = c.GetFault()
	}
	if err == nil && class.queue == initialQueue && !load.HasCapacity {
		err = c.Admission.CheckCapacity(key)
	}
	if err == nil && class.IsFeed {
		// Thousands reconnect together. Without a reservation, their connections can still be evicted.
		err = limiter.Get().WaitForCPU(ctx, c.GetFeedKey(), feedStartCallCount*limiter.RequestCost)
	}
	if err != nil {
		return err
	}
	c.Reservation = c.Admission.NewReservation(ctx, key)
	switch {
	case class.queue == noQueue:
		return nil
	case isShared:
		err = c.Reservation.ChargeSharedAccount(ctx, load.SharedCost)
	default:
		err = c.Reservation.ChargeRepository(ctx, class.callCount)
	}
	if err != nil || class.queue == continuationQueue {
		return err
	}
	if class.hasOwnSlotAccount {
		c.Reservation.UseOwnAccount()
	}
	return c.enterQueue(ctx)
}

// Release returns what Admit and the operation have reserved.
func (c *Call) Release() { c.Reservation.Release() }

// GetFeedKey gives all feeds of one kind in a namespace one account.
func (c *Call) GetFeedKey() scheduler.Key {
	return scheduler.NewKey(model.GetNamespace(c.Subject) + "/" + c.Endpoint)
}

func (c *Call) enterQueue(ctx context.Context) error {
	queues := [...]*scheduler.Queue{initialQueue: c.Admission.Initial, continuationQueue: c.Admission.Continuation, contentQueue: c.Admission.Content}
	return c.Reservation.Enter(ctx, queues[c.Class.queue])
}

// finishInput follows the end of the body of a fetch or push.
func (c *Call) finishInput(ctx context.Context) error {
	if err := c.ConfirmTokenKey(ctx); err != nil {
		return err
	}
	return c.enterQueue(ctx)
}
