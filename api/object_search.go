package api

// MaxSearchedIDs bounds ObjectSearchRequest.IDs.
const MaxSearchedIDs = 1000

// ObjectSearchRequest is the body of POST NAMESPACE/object-search.
type ObjectSearchRequest struct {
	// IDs lists full object ids of any type and object format.
	IDs []string `json:"ids"`
}

// RepositoryReference tells apart the repositories that have had one name.
type RepositoryReference struct {
	Name string `json:"name"`
	// ID is the value of RepositoryIDHeader with which a purge finds exactly this repository.
	ID string `json:"id"`
	// Deleted is set for a restorable repository. Its name may belong to another one by now.
	Deleted bool `json:"deleted"`
}

// ObjectSearchPage is the response of POST NAMESPACE/object-search. A name stands for the live repository and
// for the restorable ones that had it. Both lists are sorted, and can be empty although another page follows.
type ObjectSearchPage struct {
	// Holders names the repositories that have at least one of the objects.
	Holders []string `json:"holders"`
	// HolderRepos has the repositories behind Holders, in the same order.
	HolderRepos []RepositoryReference `json:"holder_repos,omitempty"`
	// Unsearched names the repositories that could not be searched, and so may have one.
	Unsearched []string `json:"unsearched"`
	// SetAside, on the first page, has the copies of the namespace that only a salvage reads. They may have one too.
	SetAside   []SetAsideCopy `json:"set_aside,omitempty"`
	NextCursor NullString     `json:"next_cursor"`
}
