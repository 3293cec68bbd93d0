package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
)

// isUnsupported reports whether err comes from a cluster whose version lacks the operation.
func isUnsupported(err error) bool {
	failure, isAnswer := errors.AsType[*client.Error](err)
	return isAnswer && failure.StatusCode == http.StatusBadRequest
}

// listRevocations returns the revoked namespace tokens, which a new cluster with the same secret would accept.
func listRevocations(ctx context.Context, cluster Cluster) (tokens []model.TokenID, err error) {
	for request := new(backupapi.Revocations); ; request.After = tokens[len(tokens)-1] {
		page, err := decodeValue[backupapi.Revocations](callWithRetries(ctx, cluster, backupapi.ListRevocationsOperation, request))
		if isUnsupported(err) && tokens == nil {
			return nil, nil
		}
		if err != nil {
			return nil, fmt.Errorf("list the revoked tokens: %w", err)
		}
		if tokens = append(tokens, page.Tokens...); len(page.Tokens) < backupapi.MaxRevocations {
			return tokens, nil
		}
	}
}

// restoreRevocations precedes the first import, so that no revoked token opens a restored repository.
func (r *restoration) restoreRevocations(ctx context.Context, tokens []model.TokenID) error {
	for page := range slices.Chunk(tokens, backupapi.MaxRevocations) {
		_, err := callWithRetries(ctx, r.cluster, backupapi.RestoreRevocationsOperation, &backupapi.Revocations{Tokens: page})
		if isUnsupported(err) {
			r.options.Log("the cluster cannot restore the revocations of namespace tokens, so it needs a new secret: %v", err)
			return nil
		}
		if err != nil {
			return fmt.Errorf("restore the revocations of namespace tokens: %w", err)
		}
	}
	return nil
}
