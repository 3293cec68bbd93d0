package shardapi

import (
	"slices"
	"strings"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// SearchObjects searches repositories of one shard. It changes nothing, and needs cluster version 5.
var SearchObjects = transport.NewMethod[ObjectSearchCall, ObjectSearchResult](156).WithTimeout(transport.ShortTimeout)

// ObjectSearchCall asks which of the live and restorable repositories with Names have one of IDs.
type ObjectSearchCall struct {
	// Names are in one namespace.
	Names []string
	IDs   []object.ID
	// IncludesHidden also finds the objects that a restricted fork inherits but does not serve.
	IncludesHidden bool
}

// FindShard implements Routable.
func (c *ObjectSearchCall) FindShard(shardCount int) model.ShardID {
	return model.FindShard(c.Names[0], shardCount)
}

// ObjectSearchResult has the lists of api.ObjectSearchPage. No name is in both.
type ObjectSearchResult struct {
	Holders    []RepositoryReference
	Unsearched []string
}

// RepositoryReference has the fields of api.RepositoryReference.
type RepositoryReference struct {
	Name      string
	ID        model.RepoID
	IsDeleted bool
}

// NewRepositoryReference describes a live or restorable repository.
func NewRepositoryReference(record *model.Repository) RepositoryReference {
	return RepositoryReference{Name: record.Name, ID: record.State.ID, IsDeleted: record.Phase != model.Live}
}

// SortReferences sorts by name, and keeps the order within a name.
func SortReferences(references []RepositoryReference) {
	slices.SortStableFunc(references, func(a, b RepositoryReference) int { return strings.Compare(a.Name, b.Name) })
}
