// Package history is the record of what clients sent to a cluster and what they received.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

const formatVersion = 1

// Kind is the type of an operation.
type Kind string

// The kinds of operation.
const (
	Create Kind = "create"
	Fork   Kind = "fork"
	Delete Kind = "delete"
	// Restore reverses the Delete of Repo, whose Name no other repository ever has. It is NotFound once the window has ended.
	Restore Kind = "restore"
	// Lookup resolves Name to Repo.
	Lookup Kind = "lookup"
	// Read returns all refs, or only Ref if that is set.
	Read Kind = "read"
	// Snapshot is the Read of a new fork, before any client can push to it.
	Snapshot Kind = "snapshot"
	Push     Kind = "push"
	// Probe names Commit by id without supplying it, in a fetch or a push.
	Probe Kind = "probe"
	// Feed reads Events from the creation of Repo.
	Feed     Kind = "feed"
	Revoke   Kind = "revoke"
	UseToken Kind = "use_token"
	// ReadRegister and SwapRegister access Register.
	ReadRegister Kind = "read_register"
	SwapRegister Kind = "swap_register"
	// Land adds the commit with Message to a shared branch, whose commits ListLanded returns as Messages.
	// That commit adds the file with its name to Paths or, if it starts with RevertPrefix, removes the one that follows.
	Land       Kind = "land"
	ListLanded Kind = "list_landed"
	// ReadLanded reads the file that an acknowledged Land with Message has added.
	ReadLanded Kind = "read_landed"
	// Follow merges that branch into a fork, whose commits ListFollowed returns after the last Follow.
	Follow       Kind = "follow"
	ListFollowed Kind = "list_followed"
	// CheckFirstPush compares the settings of the repository Message with its first pushes. Only its Defect matters.
	CheckFirstPush Kind = "check_first_push"
	// CheckLFS is the transfer of an LFS object that Message describes. Only its Defect matters.
	CheckLFS Kind = "check_lfs"
	// Rollback is no request. A forced recovery that began after End returned Names to their state
	// at Start, when no write was running.
	Rollback Kind = "rollback"
)

// Outcome is what a response says about its request.
type Outcome string

// The outcomes. Only a write that is OK or Unknown may take effect.
const (
	OK Outcome = "ok"
	// Unknown is a write that received status 500, 504 or no complete response.
	Unknown Outcome = "unknown"
	// Failed is status 429 or 503, a request that was not sent, or an unanswered read.
	Failed Outcome = "failed"
	// NotFound means that Repo does not have Name or, without Repo, that no repository has it.
	NotFound   Outcome = "not_found"
	NameExists Outcome = "name_exists"
	// Stale is a push of which every update lost its compare-and-swap.
	Stale         Outcome = "stale"
	MissingObject Outcome = "missing_object"
	Unauthorized  Outcome = "unauthorized"
	// AncestorLost means that the repository inherits data that a forced recovery dropped.
	AncestorLost Outcome = "ancestor_lost"
)

// MissingObjectsDefect is the Defect of a response that lacks Commit, or the parent of an update,
// although an earlier response advertised it.
const MissingObjectsDefect = "an advertised commit is missing, or a valid pack was rejected"

// RefNames are the refs that the history describes. The checker relies on two properties of the
// workload: every pushed value is new, and only the tag is ever deleted. That one changes
// only in an atomic push with the first ref. A repository therefore never returns to an earlier state.
var RefNames = [...]string{"refs/heads/main", "refs/heads/topic-a", "refs/heads/topic-b", "refs/tags/transient", "refs/heads/liveness"}

// Refs holds the commit id of each of RefNames, or the empty string.
type Refs [len(RefNames)]string

// Update is a compare-and-swap of RefNames[Ref].
type Update struct {
	Ref      int
	Old, New string
	// Parent is the parent of the commit New.
	Parent string `json:",omitempty"`
	// IsRejected is set if the server answered this update with "ng".
	IsRejected bool `json:",omitempty"`
}

// RegisterAccess is a compare-and-swap of a register: a ref that is not in RefNames, and may return to
// an earlier value. In a read, Old and New are both the result.
type RegisterAccess struct{ Name, Old, New string }

// RevertPrefix starts the Message of a Land that reverts another.
const RevertPrefix = "revert-"

// Operation is one request and its response.
type Operation struct {
	Kind    Kind
	Outcome Outcome
	// Start and End are monotonic times since the start of the workload.
	Start, End time.Duration
	URL        string `json:",omitempty"`
	Name       string `json:",omitempty"`
	// Repo is the repository id to which the request's token is bound, or that was returned.
	Repo string `json:",omitempty"`
	// Key is the Idempotency-Key.
	Key        string        `json:",omitempty"`
	ParentName string        `json:",omitempty"`
	ParentRepo string        `json:",omitempty"`
	TTL        time.Duration `json:",omitempty"`
	// Ref is the index of the one ref that was read, or to which a fork is restricted.
	Ref *int `json:",omitempty"`
	// Commit is the target of a Probe or a failed fetch, or the commit to which a fork is restricted.
	Commit   string         `json:",omitempty"`
	Refs     Refs           `json:",omitzero"`
	Updates  []Update       `json:",omitempty"`
	Register RegisterAccess `json:",omitzero"`
	IsAtomic bool           `json:",omitempty"`
	Events   [][]Update     `json:",omitempty"`
	Names    []string       `json:",omitempty"`
	Message  string         `json:",omitempty"`
	Messages []string       `json:",omitempty"`
	Paths    []string       `json:",omitempty"`
	TokenID  string         `json:",omitempty"`
	Error    string         `json:",omitempty"`
	// Versions has the sequence number of each repository of Names, by id, at the Start of a Rollback.
	Versions map[string]uint64 `json:",omitempty"`
	// IsRESTCommit is set for a Push that was made through REST.
	IsRESTCommit bool `json:",omitempty"`
	// IsReportWithheld is set if the workload dropped the response of the node at URL on purpose.
	IsReportWithheld bool `json:",omitempty"`
	// Defect describes a response that is wrong in any state, such as an incomplete pack.
	Defect string `json:",omitempty"`
}

// MayBeApplied reports whether the response allows a write to take effect.
func (o *Operation) MayBeApplied() bool { return o.Outcome == OK || o.Outcome == Unknown }

// IsWrite reports whether the request changes the state that the history describes.
func (o *Operation) IsWrite() bool {
	return slices.Contains([]Kind{Create, Fork, Delete, Restore, Push, Revoke, SwapRegister}, o.Kind)
}

// IsRepeatedProbe reports whether the owner took a Probe for a resent push. The checker requires a cause for that.
func (o *Operation) IsRepeatedProbe() bool { return o.Kind == Probe && o.IsPossibleCopy() }

// IsPossibleCopy reports whether the owner took the request for a resent push.
func (o *Operation) IsPossibleCopy() bool {
	return strings.Contains(o.Error, "this push may have arrived twice")
}

// IsTransient reports whether the response says nothing about the state of the cluster.
func (o *Operation) IsTransient() bool { return o.Outcome == Failed || o.Outcome == Unknown }

func (o *Operation) String() string {
	summary := *o
	summary.Events = nil
	encoded, _ := json.Marshal(summary) // Every field can be encoded.
	return string(encoded)
}

type header struct{ Version int }

// WriteFile stores operations as JSON lines after a header line.
func WriteFile(path string, operations []*Operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	encoder := json.NewEncoder(output)
	err = encoder.Encode(header{formatVersion})
	for index := 0; index < len(operations) && err == nil; index++ {
		err = encoder.Encode(operations[index])
	}
	return errors.Join(err, output.Flush(), file.Close())
}

// ReadFile loads the result of WriteFile.
func ReadFile(path string) (operations []*Operation, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	var first header
	if err := decoder.Decode(&first); err != nil || first.Version != formatVersion {
		return nil, fmt.Errorf("%s is not a history of version %d", path, formatVersion)
	}
	for decoder.More() {
		operation := new(Operation)
		if err := decoder.Decode(operation); err != nil {
			return nil, fmt.Errorf("decode operation %d of %s: %w", len(operations), path, err)
		}
		operations = append(operations, operation)
	}
	return operations, nil
}
