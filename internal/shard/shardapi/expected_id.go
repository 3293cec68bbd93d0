package shardapi

import (
	"encoding/hex"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// ParseExpectedID returns the Target.ID for a value of api.RepositoryIDHeader, which may be empty.
func ParseExpectedID(text string) (id model.RepoID, err error) {
	if text == "" {
		return id, nil
	}
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) || model.RepoID(decoded).IsZero() {
		return id, status.Errorf(status.Invalid, "header %s is %.80q: expected the id of a repository", api.RepositoryIDHeader, text)
	}
	return model.RepoID(decoded), nil
}
