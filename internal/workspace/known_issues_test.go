package workspace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

func TestKnownIssue_filterRuleOfOneCloneChangesARestoredFile(t *testing.T) {
	const addRule = "mkdir -p .git/info; echo '*.key filter=cipher' > .git/info/attributes"
	for name, test := range map[string]struct{ sourceScript, targetScript string }{
		"source": {sourceScript: addRule},
		"target": {targetScript: addRule},
	} {
		t.Run(name, func(t *testing.T) {
			origin := startTest(t)
			source, target := origin.clone(cipherOptions), origin.clone(cipherOptions)
			source.run("echo secret > new.key; " + test.sourceScript)
			target.run(test.targetScript)
			source.save()
			_, err := target.restore(false)
			require.NoError(t, err)
			content := target.run("cat new.key")
			knownbug.ExpectFailure(t, "a filter rule of only one clone changes a restored file", func(t require.TestingT) { require.Equal(t, "secret", content) })
		})
	}
}
