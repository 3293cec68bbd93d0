package shard

import (
	"context"
	"log/slog"
	"slices"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
)

// markLostBlobs records the published blobs that no survivor of a forced recovery holds. Otherwise
// no replica would count as complete, and the shard could never add a voter.
func (l leader) markLostBlobs() error {
	var required []catalog.BlobKey
	err := l.visitBlobs(nil, func(blob catalog.PublishedBlob) {
		if !blob.IsLost {
			required = append(required, blob.Key)
		}
	})
	if err != nil {
		return err
	}
	membership := l.group.GetStatus()
	missing := l.selectMissingBlobs(required)
	for _, node := range slices.Concat(membership.Voters, membership.Learners) {
		if len(missing.Blobs) == 0 {
			return nil
		}
		response, err := findMissingBlobsMethod.Call(l.ctx, l.config.Network.Peer(node), missing)
		if err == nil {
			missing = response
		} else if slices.Contains(membership.Voters, node) {
			return status.Errorf(status.Unavailable, "ask a voter of shard %d for its blobs: %v", l.id, err)
		}
	}
	for page := range slices.Chunk(missing.Blobs, claimPageSize) {
		if _, err := l.propose(&catalog.Command{MarkLost: page}); err != nil {
			return err
		}
	}
	return l.viewCatalog(func(c *catalog.Catalog) error {
		for _, key := range missing.Blobs {
			if repository := c.GetRepository(key.Repo); repository != nil {
				slog.Error("a forced recovery lost a pack; delete the repository and its forks", "repository", repository.Name, "blob", key.Blob)
			}
		}
		return nil
	})
}

func (s *Service) findMissingBlobs(_ context.Context, call *blobList) (*blobList, error) {
	return s.selectMissingBlobs(call.Blobs), nil
}

// selectMissingBlobs modifies keys.
func (s *Service) selectMissingBlobs(keys []catalog.BlobKey) *blobList {
	return &blobList{Blobs: slices.DeleteFunc(keys, func(key catalog.BlobKey) bool { return s.config.Blobs.Has(key.Blob) })}
}
