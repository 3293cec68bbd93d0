package shardapi

import (
	"cmp"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// NewNotFoundError returns the error of a call whose repository does not exist.
func NewNotFoundError(name string) error {
	return status.Errorf(status.NotFound, "repository %s does not exist", name)
}

// CheckQuota fails with LimitExceeded if addedBytes would take usedBytes, a model.Repository.SumUsage, beyond the
// MaxBytes of repository, or beyond defaultMaxBytes if it has none.
func CheckQuota(repository *model.Repository, defaultMaxBytes, usedBytes, addedBytes int64) error {
	storedBytes := max(usedBytes, 0)
	if maxBytes := cmp.Or(repository.MaxBytes, defaultMaxBytes); addedBytes > maxBytes-storedBytes {
		return status.Errorf(status.LimitExceeded, "quota exceeded: repository %s stores %d bytes and the push adds at least %d, but its limit max_bytes is %d",
			repository.Name, storedBytes, addedBytes, maxBytes)
	}
	return nil
}
