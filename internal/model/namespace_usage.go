package model

// Usage describes one copy of a namespace's repositories, by phase.
type Usage struct {
	Live, Restorable, DeletedAncestors PhaseUsage
}

// PhaseUsage is the number of repositories in one phase and their stored bytes.
type PhaseUsage struct {
	RepoCount, DiskBytes int64
}

// Add adds other, multiplied by sign, to u.
func (u *Usage) Add(other Usage, sign int64) {
	u.Live.add(other.Live, sign)
	u.Restorable.add(other.Restorable, sign)
	u.DeletedAncestors.add(other.DeletedAncestors, sign)
}

func (u *PhaseUsage) add(other PhaseUsage, sign int64) {
	u.RepoCount += sign * other.RepoCount
	u.DiskBytes += sign * other.DiskBytes
}
