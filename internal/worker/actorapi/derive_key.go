package actorapi

import "gitfleet/internal/support/scheduler"

// GetRequester returns the share that the computation counts against.
func (r *DeriveRequest) GetRequester() scheduler.Key {
	return scheduler.Key{Namespace: r.Namespace, Family: r.Family, Repository: r.Repository}
}
