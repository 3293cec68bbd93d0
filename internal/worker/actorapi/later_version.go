package actorapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false

// DescribeLaterVersion returns the newest version of the database of Repo, which must be after Repo.Seq. It fails with
// status.Invalid if that version does not fit Repo.Lineage.
var DescribeLaterVersion = transport.NewMethod[LaterVersionRequest, model.LaterVersion](139).WithTimeout(transport.WorkTimeout)

// LaterVersionRequest is the request of DescribeLaterVersion.
type LaterVersionRequest struct {
	Repo model.RepoState
	// IsFork is false if the lineage of Repo is empty in every version, and needs no check.
	IsFork bool
}
