package workload

import (
	"time"

	"gitfleet/internal/support/wait"
	"gitfleet/test/faults/history"
)

const (
	listingInterval = time.Second
	// listerCount loops run, so that some continue while others wait for a failed node.
	listerCount = 4
)

func (s *session) runListings() {
	for wait.Sleep(s.ctx, listingInterval) {
		s.recordListing()
	}
}

// recordListing records one listing of the namespace as a lookup of each permanent and each
// shared name. A listing is not a snapshot, so each lookup spans all of it.
func (s *session) recordListing() {
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return
	}
	defer admin.CloseIdleConnections()
	start, ids := s.getTime(), map[string]string{}
	for entry, err := range admin.ListRepositories(s.ctx, s.namespace) {
		if err != nil {
			return
		}
		ids[entry.Name] = entry.ID
	}
	names := s.ListPermanentNames()
	for index := range sharedNameCount {
		names = append(names, s.getSharedName(index))
	}
	for _, name := range names {
		lookup := history.Operation{Kind: history.Lookup, Name: name, Repo: ids[name], Start: start}
		if lookup.Repo == "" {
			lookup.Outcome = history.NotFound
		}
		s.recordOperation(lookup, nil)
	}
}
