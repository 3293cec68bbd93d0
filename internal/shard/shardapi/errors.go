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

// CheckQuota fails with LimitExceeded if addedBytes would take repository beyond its MaxBytes, or
// beyond defaultMaxBytes if it has none.
func CheckQuota(repository *model.Repository, defaultMaxBytes, addedBytes int64) error {
	storedBytes := max(repository.SizeBytes-repository.CopiedBytes, 0)
	if maxBytes := cmp.Or(repository.MaxBytes, defaultMaxBytes); addedBytes > maxBytes-storedBytes {
		return status.Errorf(status.LimitExceeded, "quota exceeded: repository %s stores %d bytes and the push adds at least %d, but its limit max_bytes is %d",
			repository.Name, storedBytes, addedBytes, maxBytes)
	}
	return nil
}
