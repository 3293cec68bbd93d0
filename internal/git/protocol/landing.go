package protocol

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
)

// LandingPrefix and a branch's short name are the ref name of a landing. No such ref is stored.
const LandingPrefix = "refs/land/"

// UnreducedPackReason rejects a landing with HidesReplacedCommits that needs too much of its pack to copy it
// into an effect, or no longer needs all of its reduced pack. The gateway repeats it with a spooled pack, so a client sees it only after several races.
const UnreducedPackReason = "the branch kept changing while the source's objects were copied; try again"

// DryRunReason rejects a landing with model.LandingOptions.IsDryRun that has passed its checks. No client sees it.
const DryRunReason = "the dry run has succeeded"

// LimitPrefix starts the reason of a landing that exceeds a limit.
const LimitPrefix = "limit exceeded: "

// BatchLimitReason rejects a landing because of the size of the others in its batch.
const BatchLimitReason = "too many large landings arrived at once; try again"

// IsLanding reports whether update is a landing. A deletion is not: it removes a ref that cluster version 2 stored.
func IsLanding(update model.RefUpdate) bool {
	return strings.HasPrefix(update.Name, LandingPrefix) && !update.New.IsZero()
}

// ResolveLandingBranch returns the full name of the branch that the landing update targets.
func ResolveLandingBranch(update model.RefUpdate, defaultBranch string) string {
	branch := strings.TrimPrefix(strings.TrimPrefix(update.Name, LandingPrefix), BranchPrefix)
	if branch == "HEAD" {
		branch = defaultBranch
	}
	return BranchPrefix + branch
}

// DescribeConflicts returns a rejection that names as many of the conflicting paths as a status line holds.
func DescribeConflicts(reason string, conflicts []model.Conflict) string {
	const suffixBytes = 20
	separator := " in "
	for index, conflict := range conflicts {
		path := quotePath(conflict.Path)
		if index > 0 && len(reason)+len(path) > maxMessageBytes-suffixBytes {
			return fmt.Sprintf("%s and %d more", reason, len(conflicts)-index)
		}
		reason, separator = reason+separator+path, ", "
	}
	return reason
}

// quotePath keeps the control characters of a path from reaching a terminal.
func quotePath(path string) string {
	if quoted := strconv.Quote(path); len(quoted) != len(path)+2 {
		return quoted
	}
	return path
}

// appendLandingMessages appends what Git displays about each landing of an unpacked push.
func appendLandingMessages(buffer []byte, request *PushRequest, result *model.PushResult) []byte {
	for _, landing := range result.Landings {
		var message []byte
		branch := strings.TrimPrefix(request.Updates[landing.UpdateIndex].Name, LandingPrefix)
		switch {
		case len(result.Rejections) > 0 && result.Rejections[landing.UpdateIndex] != "":
			for _, conflict := range landing.Conflicts {
				message = fmt.Appendf(message, "CONFLICT in %s: %s\n", quotePath(conflict.Path), conflict.Reason)
			}
		case landing.New == landing.Old:
			message = fmt.Appendf(message, "Already landed: %s is at %s\n", branch, landing.New)
		default:
			message = fmt.Appendf(message, "Landed on %s as %s\n", branch, landing.New)
		}
		if len(message) > 0 {
			buffer = pktline.AppendBand(buffer, pktline.ProgressBand, message)
		}
	}
	return buffer
}

// appendLandingHint tells a client that has lost a race for a branch how to avoid the race.
func appendLandingHint(buffer []byte, request *PushRequest, result *model.PushResult) []byte {
	index := slices.Index(result.Rejections, StaleReason)
	if index < 0 || request.Updates[index].New.IsZero() {
		return buffer
	}
	branch, isBranch := strings.CutPrefix(request.Updates[index].Name, BranchPrefix)
	if !isBranch {
		return buffer
	}
	message := fmt.Appendf(nil, "Another push has moved the branch. To let the server merge your commits, land them: push to %.1000s\n", LandingPrefix+branch)
	return pktline.AppendBand(buffer, pktline.ProgressBand, message)
}

// appendLandingOptions appends the report-status-v2 lines of the accepted update at index, if that is a landing.
// It does not name the branch, because Git would then move its tracking ref to a commit that it does not have.
func appendLandingOptions(buffer []byte, landings []model.Landing, index int) []byte {
	position, found := slices.BinarySearchFunc(landings, index, func(landing model.Landing, index int) int { return landing.UpdateIndex - index })
	if !found {
		return buffer
	}
	if old := landings[position].Old; !old.IsZero() {
		buffer = pktline.AppendLine(buffer, "option old-oid ", old.String())
	}
	return pktline.AppendLine(buffer, "option new-oid ", landings[position].New.String())
}

// The reasons for which a REST write builds its pack again.
const (
	MissingObjectReason    = "missing necessary objects"
	MissingLFSObjectReason = "missing LFS object"
	CollectedObjectReason  = "garbage collection has removed an object that the pack depends on; push again"
)
