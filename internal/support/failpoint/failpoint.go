// Package failpoint lets a test hold real processes at a named step, so that it can kill a node
// at exactly that step, or fake a condition of the machine. It does nothing unless DirectoryVariable is set.
package failpoint

import (
	"os"
	"path/filepath"
	"time"
)

// Name identifies a step.
type Name string

// The steps of a large push, in their order.
const (
	// Indexing is reached when the owner's worker has read the pack and has not stored its index.
	Indexing Name = "indexing"
	// Replicating is reached when only the owner has stored the index.
	Replicating Name = "replicating"
	// Synced is reached when a quorum has stored pack and index and no entry has published them.
	Synced Name = "synced"
	// Published is reached when the entry has committed and the owner has not answered.
	Published Name = "published"
)

// Prepared is reached when a batch of pushes has passed the owner's checks and has not been proposed.
const Prepared Name = "prepared"

// Planning is reached when a clone has been negotiated and needs a derived pack.
const Planning Name = "planning"

// ObjectSearch is reached when an owner has read the records of a search and has searched none.
const ObjectSearch Name = "object-search"

// ForkCount is reached when a prune has listed the forks of its repository and has visited none.
const ForkCount Name = "fork-count"

// ForkCharged is reached when a fork has been counted against a max_forks and is not live yet.
const ForkCharged Name = "fork-charged"

// CandidateCount is reached when a prune has visited the forks that pin a collected version, and no other.
const CandidateCount Name = "candidate-count"

// MovedForkCount is reached when a prune has found that forks have moved during its count, and has not visited them.
const MovedForkCount Name = "moved-fork-count"

// CatalogWrite is reached when a checkpoint has written databases and has not written the catalog.
const CatalogWrite Name = "catalog-write"

// DatabaseBatchSync is reached when the receiver of a snapshot has written a batch of databases and has not synced it.
const DatabaseBatchSync Name = "database-batch-sync"

// DatabaseScan is reached when a replica is about to compare a page of its catalog with its databases.
const DatabaseScan Name = "database-scan"

// ExpiryAudit is reached when an expiry has deleted a repository and the owner has not logged its audit record.
const ExpiryAudit Name = "expiry-audit"

// RequestAudit is reached when a gateway has served a change and has not logged its audit record.
const RequestAudit Name = "request-audit"

// LowDiskSpace makes a node see 300 MiB of free space.
const LowDiskSpace Name = "low-disk-space"

// ScarceDiskSpace makes a node see 520 MiB of free space, which suffices only for small writes.
const ScarceDiskSpace Name = "scarce-disk-space"

// LostSpillPage makes each temporary file of a worker lose a page before it is read.
const LostSpillPage Name = "lost-spill-page"

// DiskProbe holds a node's probe of its disk.
const DiskProbe Name = "disk-probe"

// AsyncSync delays the result of each asynchronous sync of the Raft log, which strace cannot do.
const AsyncSync Name = "async-sync"

// PullInstallation delays the installation of each extent that a node has copied completely.
const PullInstallation Name = "pull-installation"

// ExtentRewrite is reached when a verified copy of an extent file is written and has not replaced the file.
const ExtentRewrite Name = "extent-rewrite"

// ForcedAsyncSync makes the Raft log sync asynchronously at any number of threads.
const ForcedAsyncSync Name = "forced-async-sync"

const (
	// DirectoryVariable is the environment variable that names the directory of the control files.
	DirectoryVariable = "GITFLEET_FAILPOINT_DIRECTORY"
	// ReachedSuffix extends a step's name to that of the file that reports a waiting process.
	ReachedSuffix = ".reached"
	pollInterval  = 10 * time.Millisecond
)

var directory = os.Getenv(DirectoryVariable)

// IsSet reports whether the directory has a file of that name.
func IsSet(name Name) bool {
	if directory == "" {
		return false
	}
	_, err := os.Stat(filepath.Join(directory, string(name)))
	return err == nil
}

// WaitIfHeld blocks for as long as step is set.
func WaitIfHeld(step Name) {
	for ; IsSet(step); time.Sleep(pollInterval) {
		_ = os.WriteFile(filepath.Join(directory, string(step))+ReachedSuffix, nil, 0o600) // The next iteration repeats a failed write.
	}
}

// WaitForDelay blocks for the duration that the file of step contains, or until that file is removed.
func WaitForDelay(step Name) {
	for start := time.Now(); IsSet(step); time.Sleep(pollInterval) {
		path := filepath.Join(directory, string(step))
		content, _ := os.ReadFile(path) // A file that is being written or removed causes no delay.
		delay, _ := time.ParseDuration(string(content))
		if time.Since(start) >= delay {
			return
		}
		_ = os.WriteFile(path+ReachedSuffix, nil, 0o600) // The next iteration repeats a failed write.
	}
}
