package gitservice

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// This file enforces the push_refs of a token. See journal/design/push-refs.md.

// maxBranchHaves bounds each of the two searches of listBranchHaves.
const maxBranchHaves = 12

// CheckUpdates fails with status.Forbidden unless the token may make each of updates.
func (c *Call) CheckUpdates(updates []model.RefUpdate) error {
	for _, update := range updates {
		if !c.Claims.AllowsUpdate(update) {
			return status.Errorf(status.Forbidden, "%.200q: %s", update.Name, c.describeDenial())
		}
	}
	return nil
}

// CheckLanding is CheckUpdates for a landing whose commit is not known yet. branch is a full name.
func (c *Call) CheckLanding(branch string) error {
	if !c.Claims.AllowsLanding(branch) {
		return status.Errorf(status.Forbidden, "%.200q: %s", branch, c.describeDenial())
	}
	return nil
}

func (c *Call) describeDenial() string {
	return fmt.Sprintf("the token may not change this ref: its push_refs are %q", c.Claims.PushRefs)
}

// pushAllowedUpdates is Push for a Git client. It rejects each update that the token may not make, and applies the others.
func (c *Call) pushAllowedUpdates(ctx context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	if c.CheckUpdates(request.Updates) == nil {
		return c.Push(ctx, request)
	}
	allowed := *request
	allowed.Updates = slices.DeleteFunc(slices.Clone(request.Updates), func(update model.RefUpdate) bool { return !c.Claims.AllowsUpdate(update) })
	// Deletions alone would be applied without the pack, while the client may still be sending it.
	hasUnusedPack := (request.Pack != nil || request.Spool != nil) && !(&protocol.PushRequest{Updates: allowed.Updates}).HasPack()
	if request.Atomic || hasUnusedPack || len(allowed.Updates) == 0 {
		return c.addDenials(request.Updates, &model.PushResult{Rejections: slices.Repeat([]string{protocol.AtomicReason}, len(allowed.Updates))})
	}
	result, err := c.Push(ctx, &allowed)
	if err != nil {
		return nil, err
	}
	return c.addDenials(request.Updates, result)
}

// addDenials converts the result of the updates that the token may make into that of all updates.
func (c *Call) addDenials(updates []model.RefUpdate, result *model.PushResult) (*model.PushResult, error) {
	if result.UnpackError != "" {
		return result, nil
	}
	rejections := slices.Repeat([]string{c.describeDenial()}, len(updates))
	var originalIndexes []int
	for index, update := range updates {
		if c.Claims.AllowsUpdate(update) {
			rejections[index], originalIndexes = "", append(originalIndexes, index)
		}
	}
	isForeign := func(landing model.Landing) bool { return landing.UpdateIndex >= len(originalIndexes) }
	if count := len(result.Rejections); count != 0 && count != len(originalIndexes) || slices.ContainsFunc(result.Landings, isForeign) {
		return nil, status.Errorf(status.OutcomeUnknown, "the result is not that of a push with %d allowed updates", len(originalIndexes))
	}
	for index, reason := range result.Rejections {
		rejections[originalIndexes[index]] = reason
	}
	for index := range result.Landings {
		result.Landings[index].UpdateIndex = originalIndexes[result.Landings[index].UpdateIndex]
	}
	result.Rejections = rejections
	return result, nil
}

// listBranchHaves returns the tips on which a client with patterns has probably based its commits: those of the
// default branch, of the branches that it lands on, and of the first branch in each directory of refs/heads/.
// Long-lived branches are at the top or in a directory of their own, whereas thousands of agents share a few directories.
func listBranchHaves(refs protocol.Refs, patterns protocol.RefPatterns, defaultBranch string) (haves []object.ID) {
	if head, found := refs.Find(protocol.BranchPrefix + defaultBranch); found {
		haves = append(haves, head.ID)
	}
	var landingTargets protocol.RefPatterns
	for _, pattern := range patterns {
		if branch, isLanding := strings.CutPrefix(pattern, protocol.LandingPrefix); isLanding {
			landingTargets = append(landingTargets, protocol.BranchPrefix+branch)
		}
	}
	for ref := range landingTargets.Iterate(refs) {
		if haves = append(haves, ref.ID); len(haves) > maxBranchHaves {
			break
		}
	}
	start := protocol.BranchPrefix
	for range maxBranchHaves {
		var first model.Ref
		for first = range refs.IterateFrom(start) {
			break
		}
		branch, isBranch := strings.CutPrefix(first.Name, protocol.BranchPrefix)
		if !isBranch {
			break
		}
		haves, start = append(haves, first.ID), first.Name+"\x00"
		if directory, _, isNested := strings.Cut(branch, "/"); isNested {
			start = protocol.BranchPrefix + directory + string('/'+1)
		}
	}
	return haves
}

// appendNewIDs returns a copy of ids with those of others that it lacks.
func appendNewIDs(ids, others []object.ID) []object.ID {
	ids = slices.Grow(slices.Clip(ids), len(others))
	for _, id := range others {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
