package docs

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	formatsPath       = "docs/formats.md"
	keysMarker        = "<!-- go test ./test/docs -update generates the rest of this page. -->\n"
	catalogTablesPath = "internal/shard/catalog/rows.go"
)

// storedTypePathspecs selects the files that declare stored MessagePack types.
var storedTypePathspecs = []string{
	"internal/shard/catalog/*.go", "internal/model/*.go", "internal/worker/layer/*.go", "internal/storage/backup/*.go",
	"internal/cluster/placement/plan/*.go",
}

func parseGoFile(t *testing.T, name string) *ast.File {
	file, err := parser.ParseFile(token.NewFileSet(), name, readFile(t, name), parser.ParseComments)
	require.NoError(t, err)
	return file
}

// formatCatalogTables returns a row for each constant whose comment has the form "KEY -> VALUE".
func formatCatalogTables(t *testing.T) (rows string) {
	for node := range ast.Preorder(parseGoFile(t, catalogTablesPath)) {
		if constant, isConstant := node.(*ast.ValueSpec); isConstant {
			if key, value, isTable := strings.Cut(constant.Comment.Text(), "->"); isTable {
				prefix := strings.Trim(constant.Values[0].(*ast.BasicLit).Value, `"`)
				rows += fmt.Sprintf("| `%s` | %s | %s | %s |\n", prefix, constant.Names[0], strings.TrimSpace(key), strings.TrimSpace(value))
			}
		}
	}
	require.NotEmpty(t, rows, "tables in %s", catalogTablesPath)
	return rows
}

// listKeys returns KEY:FIELD for each field of structure that has a msg tag.
func listKeys(structure *ast.StructType) (keys []string) {
	for _, field := range structure.Fields.List {
		if field.Tag == nil || len(field.Names) == 0 {
			continue
		}
		key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("msg"), ",")
		if key != "" && key != "-" {
			keys = append(keys, fmt.Sprintf("`%s`:%s", key, field.Names[0]))
		}
	}
	return keys
}

func formatMessageKeys(t *testing.T) (rows string) {
	for _, name := range listFiles(t, storedTypePathspecs...) {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		for node := range ast.Preorder(parseGoFile(t, name)) {
			declaration, isType := node.(*ast.TypeSpec)
			if !isType {
				continue
			}
			if structure, isStruct := declaration.Type.(*ast.StructType); isStruct && listKeys(structure) != nil {
				rows += fmt.Sprintf("| [%s.%s](../%s) | %s |\n", path.Base(path.Dir(name)), declaration.Name, name, strings.Join(listKeys(structure), ", "))
			}
		}
	}
	require.NotEmpty(t, rows, "msg tags in %v", storedTypePathspecs)
	return rows
}

func TestFormats_listEveryTableAndKey(t *testing.T) {
	introduction, _, hasMarker := strings.Cut(string(readFile(t, formatsPath)), keysMarker)
	require.True(t, hasMarker, "%s lacks %q", formatsPath, keysMarker)
	requireGeneratedPage(t, formatsPath, introduction+keysMarker+
		"\n### Catalog tables\n\n| Prefix | Constant | Rest of the key | Value |\n|---|---|---|---|\n"+formatCatalogTables(t)+
		"\n### MessagePack keys\n\n| Type | Keys and fields |\n|---|---|\n"+formatMessageKeys(t))
}
