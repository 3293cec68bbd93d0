package catalog

import "gitfleet/internal/model"

// A database always keeps its newest version. So a deleted repository whose forks read only earlier versions gets a
// final one without packs. See journal/design/erased-bytes.md.

// NeedsFinalCommit reports whether repository is deleted and pinned, and has packs in a newest version that nothing pins.
func (c *Catalog) NeedsFinalCommit(repository *model.Repository) bool {
	return repository != nil && repository.Phase == model.Deleted && repository.PinCount > 0 && repository.SizeBytes > 0 &&
		!c.RetainsVersion(repository.State.ID, repository.State.Seq)
}

func (c *Catalog) applyFinalCommit(command *Command) error {
	commit := command.Commit
	current := c.GetRepository(commit.Repo)
	if !c.NeedsFinalCommit(current) || current.State.Seq != commit.ExpectedSeq || c.recovery.MayLackPins() {
		return ErrStale
	}
	repository := *current
	c.appendEffect(&repository, &commit.Effect)
	// The database then keeps only pinned versions, and is rewritten whenever it loses one.
	repository.State.Collected = model.CollectedVersions{End: repository.State.Seq}
	c.unpinned[commit.Repo] = c.applied
	c.addRefEvent(&repository, command)
	c.putRepository(&repository)
	c.observer.OnRepositoryChange(&repository)
	return nil
}

// requestFinalCommit has the leader review repository if it NeedsFinalCommit, however many forks it has.
func (c *Catalog) requestFinalCommit(repository *model.Repository) {
	if c.version >= model.ClusterVersion6 && c.NeedsFinalCommit(repository) {
		c.requestReview(repository.State.ID)
	}
}
