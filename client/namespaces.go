package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"

	"gitfleet/api"
)

// GetNamespaceUsage returns the repository counts and disk space of namespace.
func (c *Client) GetNamespaceUsage(ctx context.Context, namespace string) (*api.NamespaceUsage, error) {
	return getJSON[api.NamespaceUsage](ctx, c, buildNamespacePath(namespace), nil)
}

// NamespaceDeletionOptions configures DeleteNamespaceWithOptions.
type NamespaceDeletionOptions struct {
	// Force also deletes the repositories that have read_only or deny_force_push.
	Force bool
	// Purge deletes without a restore window.
	Purge bool
	// OnProgress, which may be nil, receives the running total after each batch but the last.
	OnProgress func(deletedCount int)
}

// DeleteNamespace deletes every unprotected repository in namespace and returns their number.
// onProgress is that of NamespaceDeletionOptions.
func (c *Client) DeleteNamespace(ctx context.Context, namespace string, onProgress func(deletedCount int)) (deletedCount int, err error) {
	total, err := c.DeleteNamespaceWithOptions(ctx, namespace, NamespaceDeletionOptions{OnProgress: onProgress})
	return total.DeletedCount, err
}

// DeleteNamespaceWithOptions deletes the repositories in namespace in batches. It returns the totals so far, also with an error.
func (c *Client) DeleteNamespaceWithOptions(ctx context.Context, namespace string, options NamespaceDeletionOptions) (api.NamespaceDeletion, error) {
	query := url.Values{}
	for name, isSet := range map[string]bool{"force": options.Force, "purge": options.Purge} {
		if isSet {
			query.Set(name, "true")
		}
	}
	key, _ := ctx.Value(idempotencyKey{}).(string)
	var total api.NamespaceDeletion
	for batchIndex := 0; ; batchIndex++ {
		if key != "" && batchIndex > 0 { // One key would replay the first batch forever.
			ctx = WithIdempotencyKey(ctx, fmt.Sprintf("%x-%d", sha256.Sum256([]byte(key)), batchIndex))
		}
		var batch api.NamespaceDeletion
		err := c.sendWithKey(ctx, &request{method: http.MethodDelete, path: buildNamespacePath(namespace), query: query}, nil, &batch)
		if err != nil {
			return total, err
		}
		batch.DeletedCount += total.DeletedCount
		total = batch
		if !total.HasMore {
			return total, nil
		}
		if options.OnProgress != nil {
			options.OnProgress(total.DeletedCount)
		}
	}
}

func buildNamespacePath(namespace string) string { return "/v1/namespaces/" + escapeSegment(namespace) }
