package worker

import (
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:ignore settings

// A worker always runs the same binary as its node, so what follows needs no version.
const (
	// settingsVariable is the environment variable that holds settings as JSON.
	settingsVariable = "GITFLEET_WORKER_SETTINGS"
	// callInputDescriptor and callOutputDescriptor are the worker's ends of the pipes for calls.
	callInputDescriptor, callOutputDescriptor = 3, 5
	// acceptDescriptor is the socket on which the worker receives HTTP connections.
	acceptDescriptor = 4
	// stateHeader carries the model.RepoState of a content request.
	stateHeader = "Gitfleet-Repo-State"
)

type settings struct {
	DataDirectory     string
	SpillDirectory    string
	ExtentDirectories chunkcache.WriterDirectories
	Exclusive         bool
	MaxActors         int
}

type evictRequest struct {
	Repos []model.RepoID
	IsAll bool
}

// actorStatistics is the encodable form of actor.Statistics.
type actorStatistics struct {
	ActorCount      int
	ResidentBytes   int64
	ActivationCount int64
	EvictionCount   int64
}

// costReport is the scheduler.Key and the CPU time of a call.
type costReport struct {
	Namespace, Family, Repository uint64
	Cost                          time.Duration
}

// Methods that a shared worker calls on the pool.
var (
	chargeMethod     = transport.NewMethod[costReport, actorapi.Empty](213)
	costlyCallMethod = transport.NewMethod[costReport, actorapi.Empty](214)
)

// Methods that only the pool calls.
var (
	evictMethod      = transport.NewMethod[evictRequest, actorapi.Empty](85)
	statisticsMethod = transport.NewMethod[actorapi.Empty, actorStatistics](86)
	// trimMethod returns the memory of an exclusive worker's last call to the system.
	trimMethod = transport.NewMethod[actorapi.Empty, actorapi.Empty](87)
	pingMethod = transport.NewMethod[actorapi.Empty, fileHealth](88)
)

// fileHealth has the results of package diskio in a worker.
type fileHealth struct {
	StallNanoseconds  int64    `msg:"s,omitempty"`
	FailedDirectories []string `msg:"f,omitempty"`
}
