package upgrade

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/stockgit"
	"gitfleet/internal/worker/actorapi"
)

// writeLongRefList adds a repository whose refs travel as runs, but only between two current nodes.
func writeLongRefList(d *dataSet, namespace string) {
	tagged := d.createRepository(namespace+"/many-refs", "sha1")
	d.pushCommit(tagged, smallPushBytes)
	var commands strings.Builder
	for index := range actorapi.MaxCachedRefs {
		fmt.Fprintf(&commands, "create refs/tags/%d HEAD\n", index)
	}
	_, err := stockgit.Run(tagged.Directory, strings.NewReader(commands.String()), "update-ref", "--stdin")
	require.NoError(d.t, err)
	d.pushRefs(tagged)
}
