// Package rules checks that each safety rule has a test that fails when the rule is broken, and generates
// docs/safety-rules.md. A file in testdata has these kinds of lines, with paths relative to internal:
//
//	rule TEXT            begins a rule
//	test PACKAGE NAME    names the test that must fail under the following mutations
//	file PATH            names the file of the following mutations
//	- CODE               occurs once in that file, with any white space between its words
//	+ CODE               replaces it
package rules

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

const sourceDirectory = "../../internal"

var runsMutations = flag.Bool("mutations", false, "break each rule and expect its test to fail")

type mutation struct {
	// position is the file and line of the mutation in testdata.
	position, rule              string
	testPackage, testName       string
	path, original, replacement string
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// parseTestdata returns a value for each line with selectedKeyword, which has the fields that are set at that line.
func parseTestdata(t *testing.T, selectedKeyword string) (mutations []mutation) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		var current mutation
		for index, line := range strings.Split(readText(t, path), "\n") {
			current.position = fmt.Sprint(filepath.Base(path), ":", index+1)
			keyword, value, _ := strings.Cut(line, " ")
			switch keyword {
			case "rule":
				current.rule = value
			case "test":
				current.testPackage, current.testName, _ = strings.Cut(value, " ")
			case "file":
				current.path = value
			case "-":
				current.original = value
			case "+":
				current.replacement = value
			default:
				require.Empty(t, line, current.position)
			}
			if keyword == selectedKeyword {
				mutations = append(mutations, current)
			}
		}
	}
	require.NotEmpty(t, mutations)
	return mutations
}

func listMutations(t *testing.T) []mutation { return parseTestdata(t, "+") }

func TestRules_nameExistingTests(t *testing.T) {
	for _, m := range parseTestdata(t, "test") {
		paths, err := filepath.Glob(filepath.Join(sourceDirectory, m.testPackage, "*_test.go"))
		require.NoError(t, err)
		hasTest := func(path string) bool { return strings.Contains(readText(t, path), "func "+m.testName+"(") }
		assert.True(t, slices.ContainsFunc(paths, hasTest), "%s names %s, which package %s lacks", m.position, m.testName, m.testPackage)
	}
}

func TestMutations_matchTheSource(t *testing.T) {
	for _, m := range listMutations(t) {
		t.Run(m.position, func(t *testing.T) { writeOverlay(t, &m) })
	}
}

func TestMutations_failTheTestOfTheirRule(t *testing.T) {
	prerequisite.SkipUnlessRequested(t, *runsMutations, "-mutations")
	for _, m := range listMutations(t) {
		t.Run(m.position, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.Command("go", "test", "-overlay", writeOverlay(t, &m), "-vet=off", "-count=1", "-failfast",
				"-run=^"+m.testName+"$", "gitfleet/internal/"+m.testPackage).CombinedOutput()
			failure := regexp.MustCompile(`--- FAIL: \w+|(?m)^panic: .*`).Find(output)
			require.NotNil(t, failure, "%s did not fail without `%s`: %.600s", m.testName, m.original, output)
			t.Logf("%s: %s", m.position, failure)
		})
	}
}

// writeOverlay returns the path of an argument of `go test -overlay` that applies m.
func writeOverlay(t *testing.T, m *mutation) string {
	path, err := filepath.Abs(filepath.Join(sourceDirectory, m.path))
	require.NoError(t, err)
	source, pattern := readText(t, path), regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(m.original)), `\s+`))
	require.Len(t, pattern.FindAllStringIndex(source, -1), 1, "occurrences of `%s` in %s", m.original, m.path)
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
	mutated := pattern.ReplaceAllLiteralString(source, m.replacement)
	require.NoError(t, errors.Join(err, os.WriteFile(mutatedPath, []byte(mutated), 0o600), os.WriteFile(overlayPath, overlay, 0o600)))
	return overlayPath
}
