package upgrade

import (
	"net/http"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// releaseScenarios are the scenarios that only one release can write.
var releaseScenarios = map[string][]func(d *dataSet, namespace string){
	testcluster.Version1Release: {writeUncheckedSubmodule},
	testcluster.Version2Release: {writeKeptTags},
	testcluster.Version3Release: {writeKeptTags},
	testcluster.Version4Release: {writeKeptTags},
	testcluster.Version5Release: {writeKeptTags},
}

// version3Scenarios run on the upgraded data, before a crash of all nodes and the loss of a disk.
var version3Scenarios = []func(d *dataSet, namespace string){
	writeLabels,
	writeForkUpdate,
	writeAppendedPages,
	writeImmediateCollection, // It precedes the other collections, because a node delays its second erasure.
	writeCollections,
	writeClonedTip,
	writeFirstRewind,
}

// Later releases refuse this .gitmodules, but must accept the commits that keep it.
func writeUncheckedSubmodule(d *dataSet, namespace string) {
	unchecked := testcluster.NewWorkTree(d.t)
	unchecked.CommitFile(".gitmodules", []byte("[submodule \"a\"]\n\turl = -option\n"))
	name := d.node.CreateRepository(namespace + "/unchecked").Name
	unchecked.RunGit("push", d.node.GetRemote(name), "main")
	d.checks = append(d.checks, func(node *testcluster.Node) {
		unchecked.CommitFile("file", []byte(node.ID))
		unchecked.RunGit("push", "--no-thin", node.GetRemote(name), "main")
	})
}

func writeKeptTags(d *dataSet, namespace string) {
	parent := d.createRepository(namespace+"/tagged", "sha1")
	first := parent.CommitFile("file", nil)
	parent.RunGit("tag", "--annotate", "--message=Kept", "v1")
	future := parent.CommitFile("file", []byte("hidden"))
	parent.RunGit("tag", "--annotate", "--message=Hidden", "v2")
	d.pushRefs(parent)
	fork := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/kept-tags", Commit: first, KeepTags: true})
	fork.RunGit("tag", "--delete", "v2")
	fork.RunGit("reset", "--hard", first)
	fork.hiddenCommits = []string{future}
	d.deleteRepository(parent)
}

func writeLabels(d *dataSet, namespace string) {
	name := namespace + "/labeled"
	expected := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: name, Labels: map[string]string{"run": "1"}}).Repository
	expected.Token, expected.TokenExpiresAt = "", nil
	d.checks = append(d.checks, func(node *testcluster.Node) {
		var repository api.Repository
		node.Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
		require.EqualValues(d.t, map[string]string{"run": "1"}, repository.Labels)
		// These depend on the node, or on later pushes.
		repository.Remote, repository.LastPushAt = expected.Remote, expected.LastPushAt
		repository.SizeBytes, repository.InheritedBytes = expected.SizeBytes, expected.InheritedBytes
		repository.Landing = expected.Landing // The releases omit it.
		require.Equal(d.t, expected, repository)
	})
}
