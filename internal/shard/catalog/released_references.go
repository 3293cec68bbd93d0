package catalog

import "gitfleet/internal/model"

// This file has the differences with which the commands of released cluster versions apply to references and usage.
// A log may still have such commands, and replicas of every release must derive the same rows from them.

// storesReferenceRow is false for the kinds that were only counted before cluster version 5. Such a reference needs
// no migration: its holder removes it within the retention of unreachable objects, or the lifetime of an import.
func (c *Catalog) storesReferenceRow(key PinKey) bool {
	return c.version >= model.ClusterVersion5 || key.GetKind() == ForkReference || key.GetKind() == RecoveryReference
}

// inheritsRootID reports whether a new pin has Pin.RootID.
func (c *Catalog) inheritsRootID() bool { return c.version >= model.ClusterVersion5 }

// completesPinLineages reports whether a merge adds its lineage to a claimed pin.
func (c *Catalog) completesPinLineages() bool { return c.version >= model.ClusterVersion4 }

// reviewsByForkCount reports whether reviews depend on the number of forks. Before, each pinned version counted.
func (c *Catalog) reviewsByForkCount() bool { return c.version >= model.ClusterVersion4 }

// importsVersionsOfOneSeq reports whether an import pins a second version that has the Seq of an earlier one.
func (c *Catalog) importsVersionsOfOneSeq() bool { return c.version >= model.ClusterVersion4 }

// claimsSeveralVersions reports whether a claim can add a version to a fork's existing pin.
func (c *Catalog) claimsSeveralVersions() bool { return c.version >= model.ClusterVersion3 }

// creditCopies records the size of the copies that a flattening made before cluster version 3.
func (c *Catalog) creditCopies(credit *CopyCredit) {
	if current, err := c.GetLiveRepository(credit.Repo); err == nil && current.CopiedBytes == 0 {
		credited := *current
		credited.CopiedBytes = credit.CopiedBytes
		c.putRepository(&credited)
	}
}
