package backup

import (
	"context"
	"errors"
	"fmt"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
)

// A prune finds its retaining forks through pins. A flattened fork of deleted repositories has neither
// a layer nor a parent that leads to its live ancestors, so its record in a backup names them.

// findCopySources returns the model.Repository.CopySources of fork.
func (c *creation) findCopySources(ctx context.Context, fork *model.Repository) (sources []model.CopySource, err error) {
	isVisited := map[model.RepoID]bool{{}: true}
	for queue := append([]model.RepoID{fork.ParentID}, fork.PinnedAncestors...); len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		if isVisited[id] {
			continue
		}
		isVisited[id] = true
		ancestor, err := c.describeAncestor(ctx, id)
		if err != nil {
			return nil, err
		}
		if ancestor.LiveName != "" && id != fork.ParentID {
			sources = append(sources, model.CopySource{ID: id, Name: ancestor.LiveName})
		}
		queue = append(queue, ancestor.PinnedRepos...)
	}
	return sources, nil
}

func (c *creation) describeAncestor(ctx context.Context, id model.RepoID) (*backupapi.Ancestor, error) {
	if ancestor, err := decodeValue[backupapi.Ancestor](c.ancestors.getValue(string(id[:]))); ancestor != nil || err != nil {
		return ancestor, err
	}
	response, err := callWithRetries(ctx, c.cluster, backupapi.DescribeAncestorOperation, &backupapi.ExportCall{Snapshot: model.Snapshot{Repo: id}})
	if isUnsupported(err) {
		response, err = encodeValue(new(backupapi.Ancestor)), nil
	}
	if err != nil { // No clusterError, which would omit the fork from the backup.
		return nil, fmt.Errorf("describe ancestor %s: %w", id, errors.Unwrap(err))
	}
	return decodeValue[backupapi.Ancestor](response, c.ancestors.putValue(string(id[:]), response))
}

// translateCopySources imports those of sources that are selected, and returns the ids of those that the cluster has,
// unless the translated record fork has a layer of them.
func (r *restoration) translateCopySources(ctx context.Context, sources []model.CopySource, fork *model.Repository) (ids []model.RepoID, err error) {
	for _, source := range sources {
		outcome, err := r.importOnce(ctx, source.ID, source.Name)
		if err != nil {
			return nil, err
		}
		if !outcome.ParentID.IsZero() && !hasLayerOf(fork, outcome.ParentID) {
			ids = append(ids, outcome.ParentID)
		}
	}
	return ids, nil
}
