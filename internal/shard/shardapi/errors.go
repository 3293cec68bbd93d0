package shardapi

import (
	"gitfleet/internal/support/status"
)

// NewNotFoundError returns the error of a call whose repository does not exist.
func NewNotFoundError(name string) error {
	return status.Errorf(status.NotFound, "repository %s does not exist", name)
}
