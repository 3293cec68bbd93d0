package backup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
)

const (
	// callTimeout ends a call to a node that has stopped without closing its connections.
	callTimeout = 2 * time.Minute
	// maxAttempts multiplies the retry timeout of the client.
	maxAttempts = 6
	// maxFailures bounds the repositories that a report names.
	maxFailures      = 1000
	progressInterval = 10 * time.Second
)

// Cluster is implemented by *client.Client.
type Cluster interface {
	CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) ([]byte, error)
	DescribeBackupCluster(ctx context.Context) (*api.Cluster, error)
}

// LogFunc receives progress messages and warnings. Calls may be concurrent.
type LogFunc func(format string, arguments ...any)

// clusterError is the failure of a call, which may concern only one repository.
type clusterError struct{ error }

func (e clusterError) Unwrap() error { return e.error }

func isClusterError(err error) bool { return errors.As(err, new(clusterError)) }

func callCluster(ctx context.Context, cluster Cluster, operation string, request msgp.Marshaler) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := cluster.CallBackupOperation(ctx, operation, encodeValue(request), nil)
	if err != nil {
		return nil, clusterError{err}
	}
	return response, nil
}

// isTransient reports whether err is a call that got no answer, or was refused for the time being.
func isTransient(err error) bool {
	failure, isAnswer := errors.AsType[*client.Error](err)
	return isClusterError(err) && (!isAnswer || failure.Retryable || failure.StatusCode >= http.StatusInternalServerError)
}

// repeatWhile calls attempt up to maxAttempts times, while isRepeatable accepts its error.
func repeatWhile(ctx context.Context, isRepeatable func(error) bool, attempt func() error) error {
	backoff := wait.Backoff{Initial: 100 * time.Millisecond, Max: 2 * time.Second}
	for count := 1; ; count++ {
		err := attempt()
		if !isRepeatable(err) || count == maxAttempts || !backoff.Wait(ctx) {
			return err
		}
	}
}

func callWithRetries(ctx context.Context, cluster Cluster, operation string, request msgp.Marshaler) (response []byte, err error) {
	err = repeatWhile(ctx, isTransient, func() error {
		response, err = callCluster(ctx, cluster, operation, request)
		return err
	})
	return response, err
}

func getClusterStatus(ctx context.Context, cluster Cluster) (*api.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return cluster.DescribeBackupCluster(ctx)
}

// recordScanner reads the live repositories with a prefix, in name order.
type recordScanner struct {
	cluster    Cluster
	request    backupapi.ListCall
	page       shardapi.Repositories
	isLastPage bool
}

// openRecordScanner reads the first page without further retries, so that a wrong URL fails soon.
func openRecordScanner(ctx context.Context, cluster Cluster, prefix string) (*recordScanner, error) {
	s := &recordScanner{cluster: cluster, request: backupapi.ListCall{Prefix: prefix, Limit: backupapi.MaxListedRecords}}
	return s, s.setPage(callCluster(ctx, cluster, backupapi.ListOperation, &s.request))
}

func (s *recordScanner) setPage(response []byte, err error) error {
	page, err := decodeValue[shardapi.Repositories](response, err)
	if err != nil {
		return err
	}
	s.page, s.isLastPage = *page, len(*page) < s.request.Limit
	if !s.isLastPage {
		s.request.AfterName = s.page[len(s.page)-1].Name
	}
	return nil
}

// seekRecord returns the first record whose name is at least name, or nil. name must not decrease.
func (s *recordScanner) seekRecord(ctx context.Context, name string) (*model.Repository, error) {
	for {
		for ; len(s.page) > 0; s.page = s.page[1:] {
			if s.page[0].Name >= name {
				return s.page[0], nil
			}
		}
		if s.isLastPage {
			return nil, nil
		}
		if err := s.setPage(callWithRetries(ctx, s.cluster, backupapi.ListOperation, &s.request)); err != nil {
			return nil, err
		}
	}
}
