package actorapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// Methods that a node calls on a worker. Each may be repeated after the worker's death.
var (
	// ListRefs returns the content of a ref advertisement.
	ListRefs = transport.NewMethod[ListRefsRequest, model.RefList](60).WithTimeout(transport.WorkTimeout)
	// Fetch answers a git-upload-pack request.
	Fetch = transport.NewMethod[FetchRequest, FetchResponse](61)
	// Prepare decides a batch of mutations and returns their effect.
	Prepare = transport.NewMethod[PrepareRequest, PrepareResponse](62).WithTimeout(transport.WorkTimeout)
	// Ingest validates and indexes a large pack while it arrives.
	Ingest = transport.NewMethod[StageRequest, StageResponse](63)
	// GetNextOrdinal returns the MinOrdinal of the compactions that run beside a collection of the same state.
	GetNextOrdinal = transport.NewMethod[StageRequest, OrdinalResponse](151).WithTimeout(transport.WorkTimeout)
	// Compact collects garbage, flattens the lineage if that is due, or else merges own packs.
	Compact = transport.NewMethod[StageRequest, StageResponse](64)
	// ResolveForkPoint computes the first effect of a restricted fork.
	ResolveForkPoint = transport.NewMethod[ForkPointRequest, ForkPointResponse](65).WithTimeout(transport.WorkTimeout)
	// ExportLayer encodes a pinned snapshot as a whole layer.Delta. Any replica can serve it.
	ExportLayer = transport.NewMethod[model.LayerID, Payload](66).WithTimeout(transport.WorkTimeout)
	// Checkpoint writes effects to the repository's database.
	Checkpoint = transport.NewMethod[CheckpointRequest, Empty](67).WithTimeout(transport.WorkTimeout)
	// ReadEvents returns committed ref updates.
	ReadEvents = transport.NewMethod[EventsRequest, EventsResponse](68).WithTimeout(transport.WorkTimeout)
	// ListFormerTargets returns the old values of the ref updates after AfterSeq, which are unknown if an event has expired. It ignores Limit.
	ListFormerTargets = transport.NewMethod[EventsRequest, model.TargetList](159).WithTimeout(transport.WorkTimeout)
	// BuildDerived computes the result of Derive.
	BuildDerived = transport.NewMethod[DeriveRequest, DeriveResponse](69)
	// SearchObjects looks up ids in the pack indexes of a state.
	SearchObjects = transport.NewMethod[SearchRequest, SearchResponse](157).WithTimeout(transport.WorkTimeout)
	// VerifyRefs fails with status.Invalid if a ref of the repository's own layer names an object that no layer has.
	VerifyRefs = transport.NewMethod[ListRefsRequest, Empty](235).WithTimeout(transport.WorkTimeout)
	// VerifyDatabase fails with status.Corrupt unless the database is intact and at Seq or later.
	VerifyDatabase = transport.NewMethod[model.LayerID, Empty](70)
)

// Methods that a worker calls on its node.
var (
	// ReadEffects returns the committed effects that the database may lack.
	ReadEffects = transport.NewMethod[EffectsRequest, EffectsResponse](80)
	// ReadLoggedRows returns the bytes of a row extent, also if its repository has been released since.
	ReadLoggedRows = transport.NewMethod[LoggedRowsRequest, Payload](83)
	// GetLayer returns an ancestor's layer from the node's cache, a cache peer or a replica.
	GetLayer = transport.NewMethod[InheritRequest, InheritResponse](81)
	// Derive returns the result of BuildDerived, which runs once for the cluster.
	Derive = transport.NewMethod[DeriveRequest, DeriveResponse](82)
	// FindDerived is Derive that builds nothing and ignores Spec. The response is empty unless the result is cached.
	FindDerived = transport.NewMethod[DeriveRequest, DeriveResponse](162)
)
