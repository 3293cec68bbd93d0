package api

// MaxPrewarmedCommits is the limit of PrewarmRequest.Commits.
const MaxPrewarmedCommits = 1000

// PrewarmRequest is the body of POST REPO/prewarm.
type PrewarmRequest struct {
	// Commits has full ids of commits of the repository.
	Commits []string `json:"commits"`
}
