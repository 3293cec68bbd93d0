package housekeeping

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// SampleGarbage returns model.CollectionChange.RemovedIDs. The oldest commits come first, because a repository
// that has any removed commit has one of those. Tags and nonempty blobs follow: a squash or rebase copies blobs without their commits.
func (c *Collection) SampleGarbage(ctx context.Context, plan *Plan) ([]object.ID, error) {
	walker := revwalk.NewWalker(c.Store, revwalk.NewContextMonitor(ctx))
	isSampled := func(location odb.Location) bool { // The restricted layers may have hidden objects.
		return plan.Garbage.Contains(location) && c.Store.HasUnrestrictedCopy(c.Store.GetHash(location))
	}
	var commits, others []object.ID
	for location := range plan.Garbage.All() {
		switch entry := c.Store.GetEntry(location); {
		case entry.Type == object.TypeTree || entry.Size == 0:
		case entry.Type != object.TypeCommit:
			if len(others) < model.MaxRemovedIDs && isSampled(location) && !c.IsTagList(location) {
				others = append(others, c.Store.GetID(location))
			}
		case len(commits) < model.MaxRemovedIDs && isSampled(location):
			parents, err := walker.AppendParents(nil, location)
			if err != nil {
				return nil, err
			}
			if !slices.ContainsFunc(parents, isSampled) {
				commits = append(commits, c.Store.GetID(location))
			}
		}
	}
	return append(commits, others[:min(len(others), model.MaxRemovedIDs-len(commits))]...), nil
}
