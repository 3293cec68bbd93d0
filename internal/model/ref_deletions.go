package model

import "slices"

// OnlyDeletesRefs reports whether updates is not empty and each one deletes its ref.
func OnlyDeletesRefs(updates []RefUpdate) bool {
	return len(updates) > 0 && !slices.ContainsFunc(updates, func(update RefUpdate) bool { return !update.New.IsZero() })
}
