package gateway

import (
	"errors"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/model"
)

// stripCommit removes what a repeated request supplies again. An idempotency record is outside the
// repository's quota and outlasts a collection, so it must not hold the message or the author.
func stripCommit(commit api.Commit) api.Commit {
	commit.Message, commit.Author, commit.Committer = "", api.Signature{Time: commit.Author.Time}, api.Signature{Time: commit.Committer.Time}
	return commit
}

// completeCommit reverses stripCommit for the commit that was built from input.
func completeCommit(commit api.Commit, input *api.CommitRequest) api.Commit {
	commit.Message = strings.TrimSuffix(input.Message, "\n") + "\n"
	for _, signature := range []*api.Signature{&commit.Author, &commit.Committer} {
		signature.Name, signature.Email = strings.TrimSpace(input.Author.Name), input.Author.Email
	}
	return commit
}

// convertLandedCommit returns landing.Commit in the form of stripCommit.
func convertLandedCommit(landing model.Landing) (api.Commit, error) {
	landed := landing.Commit
	commit := api.Commit{ID: landing.New.String(), Tree: landed.Tree.String(), Parents: []string{landing.Old.String()}}
	err := errors.Join(commit.Author.Time.UnmarshalText([]byte(landed.AuthorTime)), commit.Committer.Time.UnmarshalText([]byte(landed.CommitterTime)))
	return commit, err
}
