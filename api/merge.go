package api

// The strategies of a MergeRequest.
const (
	// StrategyFastForward moves the branch to the source, which must descend from it.
	StrategyFastForward = "fast_forward"
	// StrategyMerge creates a commit whose parents are the tip and the source.
	StrategyMerge = "merge"
	// StrategySquash creates a commit with the tree of StrategyMerge, whose only parent is the tip.
	StrategySquash = "squash"
	// StrategyRebase replays the source's commits on the tip, whatever the repository's setting landing is.
	StrategyRebase = "rebase"
)

// MergeRequest brings the commit SourceRef onto Branch.
type MergeRequest struct {
	// SourceRepo is a repository that the token may read. It defaults to that of Branch.
	SourceRepo string `json:"source_repo,omitempty"`
	// SourceRef is a revision of SourceRepo.
	SourceRef string `json:"source_ref"`
	// Branch defaults to the repository's default branch.
	Branch   string `json:"branch,omitempty"`
	Strategy string `json:"strategy"`
	// ExpectedTip is a full commit id. If it is set, the merge fails unless Branch is there.
	ExpectedTip string `json:"expected_tip,omitempty"`
	// Message and Author describe the commit of StrategyMerge and StrategySquash. By default the message
	// names the source, and the author is that of the source commit.
	Message string    `json:"message,omitempty"`
	Author  Signature `json:"author,omitzero"`
}

// Merge is the result of a MergeRequest. ID equals PreviousID if there was nothing to merge.
type Merge struct {
	// ID is the tip of the branch after the merge.
	ID string `json:"id"`
	// PreviousID is empty if the merge created the branch.
	PreviousID NullString `json:"previous_id"`
}
