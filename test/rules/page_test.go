package rules

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const pagePath = "../../docs/safety-rules.md"

const pageIntroduction = `# Safety rules

The [promises](guarantees.md) rest on the rules below. Before you change the code of a rule, run its tests, whose
packages are relative to internal/. Each section is a file of [test/rules/testdata](../test/rules/testdata), which
also has the mutations: small changes of the code that break a rule and must fail its test.

    go test ./test/rules -timeout 2h -mutations    # takes about an hour on four cores, and is not part of .ci/run
    go test ./test/rules -update                   # generates this page

To add a rule, add its text, its test and a mutation to one of those files, and generate this page.
`

var updatesPage = flag.Bool("update", false, "write docs/safety-rules.md")

func TestPage_listsEveryRuleAndItsTests(t *testing.T) {
	var firstLines []mutation
	testsByRule := map[string][]string{}
	for _, m := range parseTestdata(t, "test") {
		if testsByRule[m.rule] == nil {
			firstLines = append(firstLines, m)
		}
		if test := fmt.Sprintf("`%s.%s`", m.testPackage, m.testName); !slices.Contains(testsByRule[m.rule], test) {
			testsByRule[m.rule] = append(testsByRule[m.rule], test)
		}
	}
	page, previousFileName := pageIntroduction, ""
	for _, m := range firstLines {
		if fileName, _, _ := strings.Cut(m.position, ":"); fileName != previousFileName {
			page, previousFileName = page+fmt.Sprintf("\n## %s\n\n| Rule | Tests |\n|---|---|\n", fileName), fileName
		}
		page += fmt.Sprintf("| %s | %s |\n", m.rule, strings.Join(testsByRule[m.rule], ", "))
	}
	if *updatesPage {
		require.NoError(t, os.WriteFile(pagePath, []byte(page), 0o644))
	}
	require.Equal(t, page, readText(t, pagePath), "docs/safety-rules.md is outdated: run go test ./test/rules -update")
}
