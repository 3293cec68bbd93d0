// Package docs checks the links of the Markdown files, and generates the index of the journal and the tables of docs/formats.md.
package docs

import (
	"net/url"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

const rootDirectory = "../.."

// omittedFromAnchors matches what GitHub removes from a heading to form its anchor.
var omittedFromAnchors = regexp.MustCompile(`[^\pL\pN _-]`)

type document struct {
	headings, anchors, links []string
}

// listFiles returns the paths, relative to rootDirectory, of the files that match a pathspec and are not ignored.
func listFiles(t *testing.T, pathspecs ...string) []string {
	output, err := exec.Command("git", append([]string{"-C", rootDirectory, "ls-files", "--cached", "--others", "--exclude-standard", "--"}, pathspecs...)...).Output()
	require.NoError(t, err)
	return strings.Fields(string(output))
}

func readFile(t *testing.T, name string) []byte {
	content, err := os.ReadFile(path.Join(rootDirectory, name))
	require.NoError(t, err)
	return content
}

func parseDocument(t *testing.T, name string) (parsed document) {
	source := readFile(t, name)
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	require.NoError(t, ast.Walk(root, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			heading := string(node.Lines().Value(source))
			parsed.headings = append(parsed.headings, heading)
			parsed.anchors = append(parsed.anchors, strings.ReplaceAll(omittedFromAnchors.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
		case *ast.Link:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Image:
			parsed.links = append(parsed.links, string(node.Destination))
		}
		return ast.WalkContinue, nil
	}))
	return parsed
}

func TestLinks_nameExistingFilesAndHeadings(t *testing.T) {
	documents := map[string]document{}
	for _, name := range listFiles(t, "*.md") {
		documents[name] = parseDocument(t, name)
	}
	require.Contains(t, documents, "README.md")
	for name, parsed := range documents {
		for _, link := range parsed.links {
			address, err := url.Parse(link)
			require.NoError(t, err, name)
			if address.IsAbs() {
				continue
			}
			target := name
			if address.Path != "" {
				target = path.Join(path.Dir(name), address.Path)
			}
			if _, err := os.Stat(path.Join(rootDirectory, target)); assert.NoError(t, err, "%s links to %s", name, link) && address.Fragment != "" {
				assert.Contains(t, documents[target].anchors, address.Fragment, "%s links to %s", name, link)
			}
		}
	}
}

func TestComments_nameExistingPages(t *testing.T) {
	pagePattern := regexp.MustCompile(`\b(?:journal|docs)/[\w./-]+\.md`)
	for _, name := range listFiles(t, "*.go", "*.py", "*.sh", "api", "deploy") {
		for _, page := range pagePattern.FindAll(readFile(t, name), -1) {
			assert.FileExists(t, path.Join(rootDirectory, string(page)), "named in %s", name)
		}
	}
}
