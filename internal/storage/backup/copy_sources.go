package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
)

// A prune finds its retaining forks through pins. A flattened fork of deleted repositories has neither
// a layer nor a parent that leads to its live ancestors, so its record in a backup names them.

// findCopySources returns the model.Repository.CopySources of fork.
func (c *creation) findCopySources(ctx context.Context, fork *model.Repository) (sources []model.CopySource, err error) {
	type pin struct{ ancestor, fork model.RepoID }
	var queue []pin
	for _, id := range append([]model.RepoID{fork.ParentID}, fork.PinnedAncestors...) {
		queue = append(queue, pin{id, fork.State.ID})
	}
	isVisited := map[model.RepoID]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		id := queue[0].ancestor
		if id.IsZero() || isVisited[id] {
			continue
		}
		ancestor, err := c.describeAncestor(ctx, id, model.RepoID{})
		if err != nil {
			return nil, err
		}
		if ancestor.LiveName == "" || id == fork.ParentID {
			isVisited[id] = true
			for _, pinned := range ancestor.PinnedRepos {
				queue = append(queue, pin{pinned, id})
			}
			continue
		}
		source := model.CopySource{ID: id, Name: ancestor.LiveName}
		if !hasLayerOf(fork, id) {
			if ancestor, err = c.describeAncestor(ctx, id, queue[0].fork); err != nil {
				return nil, err
			}
			source.IsEmpty = ancestor.IsEmpty
		}
		isVisited[id] = !source.IsEmpty // Another pin may have a later version.
		sources = append(slices.DeleteFunc(sources, func(other model.CopySource) bool { return other.ID == id }), source)
	}
	return sources, nil
}

func (c *creation) describeAncestor(ctx context.Context, id, fork model.RepoID) (*backupapi.Ancestor, error) {
	key := string(id[:]) + string(fork[:])
	if ancestor, err := decodeValue[backupapi.Ancestor](c.ancestors.getValue(key)); ancestor != nil || err != nil {
		return ancestor, err
	}
	response, err := callWithRetries(ctx, c.cluster, backupapi.DescribeAncestorOperation, &backupapi.ExportCall{LayerID: model.LayerID{Repo: id}, Fork: fork})
	if isUnsupported(err) {
		response, err = encodeValue(new(backupapi.Ancestor)), nil
	}
	if err != nil { // No clusterError, which would omit the fork from the backup.
		return nil, fmt.Errorf("describe ancestor %s: %w", id, errors.Unwrap(err))
	}
	return decodeValue[backupapi.Ancestor](response, c.ancestors.putValue(key, response))
}

// translateCopySources imports those of sources that are selected, and returns those that the cluster has, with its ids,
// unless the translated record fork has a layer of them.
func (r *restoration) translateCopySources(ctx context.Context, sources []model.CopySource, fork *model.Repository) (translated []model.CopySource, err error) {
	for _, source := range sources {
		outcome, err := r.importDependency(ctx, source.ID, source.Name)
		if err != nil {
			return nil, err
		}
		if !outcome.ParentID.IsZero() && !hasLayerOf(fork, outcome.ParentID) {
			translated = append(translated, model.CopySource{ID: outcome.ParentID, IsEmpty: source.IsEmpty})
		}
	}
	return translated, nil
}
