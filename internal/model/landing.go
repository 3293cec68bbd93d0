package model

import "gitfleet/internal/git/object"

// LandingMode is the repository setting that says how a Git client's landing is combined with a branch that has moved.
type LandingMode uint8

// The modes. Those other than LandingUnset need cluster version 5.
const (
	// LandingUnset acts as LandingMerge, except that a new fork replaces it by the mode of its parent.
	LandingUnset LandingMode = iota
	LandingMerge
	LandingRebase
)

// Strategy is how a landing combines its commits with a branch.
type Strategy uint8

// The strategies. That of a Git client's landing follows from the LandingMode.
const (
	StrategyRebase Strategy = iota
	StrategyFastForward
	StrategyMerge
	StrategySquash
)

// LandingOptions changes how the landings of a push are carried out. A landing is a RefUpdate
// whose name is refs/land/BRANCH, and whose New is the commit to bring onto that branch.
type LandingOptions struct {
	Strategy Strategy
	// ExpectedTip rejects the landing if the branch is elsewhere, unless it is zero.
	ExpectedTip object.ID
	// Signature and Message describe the commit of StrategyMerge and StrategySquash.
	Signature, Message string
	// RequiresBranch rejects the landing if it would create the branch. StrategyMerge and StrategySquash need it.
	RequiresBranch bool
	// CopiedPaths is sorted. Unless it is empty, only one commit lands, by copying these files of it to the tip.
	// One that the branch has changed is a conflict, unless OverwritesPaths is set.
	CopiedPaths     []string
	OverwritesPaths bool
	// KeptModePaths is the sorted subset of CopiedPaths whose mode is that of the file at the tip.
	KeptModePaths []string `msg:",omitempty"`
	// ParentRef is set if the push has no pack because the commit is behind this ref of the repository's
	// parent, whose layers are then shared.
	ParentRef string
	// HidesReplacedCommits is set if the commits come from another repository. Unless the branch takes them as they
	// are, only those of their trees and blobs are stored that the new commits have.
	HidesReplacedCommits bool
	// IsDryRun, from cluster version 5, rejects with protocol.DryRunReason a landing that the branch and the rules for refs permit.
	// A landing that changes nothing is accepted.
	IsDryRun bool `msg:",omitempty"`
	// CopiedLFSObjects has the ids of the LFS objects that a dry run treats as stored.
	CopiedLFSObjects [][32]byte `msg:",omitempty"`
}

// SharesParent reports whether o, which may be nil, has a ParentRef.
func (o *LandingOptions) SharesParent() bool { return o != nil && o.ParentRef != "" }

// Landing is the outcome of the landing at UpdateIndex.
type Landing struct {
	UpdateIndex int `msg:"i,omitempty"`
	// Old is the tip that the landing found, and New the one that it left. They are equal if it
	// was rejected or had nothing to add.
	Old object.ID `msg:"o"`
	New object.ID `msg:"n"`
	// IsUnmergeable is set if the commits, and not the rules for refs, caused a rejection.
	IsUnmergeable bool       `msg:"u,omitempty"`
	Conflicts     []Conflict `msg:"c,omitempty"`
	// Commit describes New after a landing with CopiedPaths, from cluster version 4.
	Commit *LandedCommit `msg:"d,omitempty"`
	// After a dry run, which is never stored, PackBytes is the size of the packs that the landing would add, and
	// RefBytes the resulting argument of Repository.SumUsage.
	PackBytes int64 `msg:",omitempty"`
	RefBytes  int64 `msg:",omitempty"`
}

// LandedCommit has the fields of a landed REST commit that its request does not determine. Its parent is Landing.Old.
type LandedCommit struct {
	Tree object.ID `msg:"t"`
	// AuthorTime and CommitterTime are in RFC 3339 format, which preserves the zone.
	AuthorTime    string `msg:"a"`
	CommitterTime string `msg:"c"`
}

// Conflict is a path that cannot be merged.
type Conflict struct {
	Path   string `msg:"p"`
	Reason string `msg:"r"`
}

// IsZero lets another package omit the value from a message.
func (m LandingMode) IsZero() bool { return m == LandingUnset }
