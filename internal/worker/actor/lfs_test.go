package actor

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// newLFSWrite uploads the object at index of the pool, or without hasContent only protects it.
func newLFSWrite(index int, hasContent bool, protectedUntil uint32) actorapi.Mutation {
	content, pointer := generateLFSObject(index)
	mutation := actorapi.Mutation{LFS: &lfs.Write{Pointers: []lfs.Pointer{pointer}, HasContent: hasContent, ProtectedUntil: protectedUntil}}
	if hasContent {
		reader, _ := mutation.LFS.NewPackReader(bytes.NewReader(content))
		mutation.Pack, _ = io.ReadAll(reader)
	}
	return mutation
}

func encodeLFSPointer(index int) []byte {
	_, pointer := generateLFSObject(index)
	return pointer.Encode()
}

func (r *testRepository) hasLFSObject(index int) bool {
	_, pointer := generateLFSObject(index)
	objects, err := r.openView().Visibility.FindLFSObjects([]lfs.OID{pointer.OID})
	require.NoError(r.node.t, err)
	return objects[0].Matches(pointer)
}

// newBranchPush returns the mutation that creates branch at a root commit of one file.
func newBranchPush(branch string, content []byte) actorapi.Mutation {
	var builder gittest.PackBuilder
	id := builder.AddCommit(content)
	return newMutation(builder.Encode(), model.RefUpdate{Name: protocol.BranchPrefix + branch, New: id})
}

func TestHost_noPushCanNameAnLFSEntry(t *testing.T) {
	r := newTestNode(t).createRepository()
	r.push(newLFSWrite(0, true, 100))
	content, pointer := generateLFSObject(0)
	key := pointer.OID.GetKey(object.SHA1)
	require.Equal(t, []string{reasonMissingObject}, r.push(newMutation(nil, model.RefUpdate{Name: "refs/tags/part", New: key})).Results[0].Rejections)

	var linking, delta gittest.PackBuilder
	commit := linking.AddCommitOfTree(linking.AddObject(object.TypeTree, object.AppendTreeEntry(nil, object.ModeFile, []byte("part"), key)))
	require.Contains(t, r.push(newMutation(linking.Encode(), model.RefUpdate{Name: "refs/heads/main", New: commit})).Results[0].UnpackError, "missing")
	delta.AddRefDelta(key, gittest.EncodeDelta(len(content), 1, "suffix"))
	commit = delta.AddCommit(nil)
	require.Contains(t, r.push(newMutation(delta.Encode(), model.RefUpdate{Name: "refs/heads/main", New: commit})).Results[0].UnpackError, "missing")
}

func TestHost_collectionYieldsToAConcurrentUseOfAnLFSObject(t *testing.T) {
	for name, use := range map[string]actorapi.Mutation{"pointer": newBranchPush("main", encodeLFSPointer(0)), "answer": newLFSWrite(0, false, 300)} {
		r := newTestNode(t).createRepository()
		r.push(newLFSWrite(0, true, 100))
		require.Nil(t, r.stageCollection(actorapi.CollectionRequest{MarkSeq: r.state.Seq, HasExpiredMark: true, Time: 99_000}).PendingPack, "the upload is protected")
		require.NotNil(t, r.stageCollection(actorapi.CollectionRequest{MarkSeq: r.state.Seq, HasExpiredMark: true, Time: 200_000}).PendingPack, "the protection has ended")
		collection := r.stageCollection(actorapi.CollectionRequest{IsImmediate: true, Time: 200_000})
		require.NotNil(t, collection.PendingPack)
		require.NotNil(t, r.push(use).Effect)
		r.push(collection)
		require.True(t, r.hasLFSObject(0), name)
	}
}

func TestHost_restrictedForksOfOneCommitSeeTheLFSObjectsOfTheirOwnVersions(t *testing.T) {
	parent := newTestNode(t).createRepository()
	parent.state.LFSMode = model.LFSOptional
	parent.push(newLFSWrite(1, true, 100), newBranchPush("main", append(encodeLFSPointer(0), '\n')))
	earlier := parent.forkAt("main", "")
	require.False(t, earlier.hasLFSObject(1))
	parent.push(newLFSWrite(0, true, 100))
	require.True(t, parent.forkAt("main", "").hasLFSObject(0))
	require.False(t, earlier.hasLFSObject(0))
}

func TestHost_everyWritePathRejectsADanglingLFSPointer(t *testing.T) {
	r := newTestNode(t).createRepository()
	base := agentCommit{}.createChild(fileContents{"README": "text"}, "base")
	r.push(base.newLanding())
	dangling, stored := newBranchPush("dangling", encodeLFSPointer(1)), newBranchPush("stored", encodeLFSPointer(0))
	staged := r.ingestBatch(dangling, stored)
	require.NotNil(t, staged.PendingPack)
	results := r.push(newLFSWrite(0, true, 100), dangling).Results
	require.Contains(t, results[1].Rejections[0], protocol.MissingLFSObjectReason)
	require.True(t, r.commitBatchPack(staged, dangling, stored).RefusesBatchPack)
	require.Contains(t, r.pushLarge(dangling.Pack, dangling.Updates...).Results[0].Rejections[0], protocol.MissingLFSObjectReason)

	base.objects = nil
	var landings []actorapi.Mutation
	for index := range 6 {
		files := fileContents{"README": "text", fmt.Sprint("models/", index): string(encodeLFSPointer(index / 5))}
		landings = append(landings, base.createChild(files, "add").newLanding())
	}
	for index, result := range r.push(landings...).Results {
		if index < 5 {
			require.True(t, isFullyAccepted(result), "%+v", result)
		} else {
			require.Contains(t, fmt.Sprint(result.Rejections), `"models/5"`)
		}
	}
}
