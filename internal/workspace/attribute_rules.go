package workspace

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// The attributes of two clones can differ, because a save has no .git/info/attributes, no core.attributesFile and no
// ignored .gitattributes. So a save records the attributes of each filtered file. A restore smudges only those files,
// and first gives the clone the attributes that it lacks for them, so that it also cleans them again.

// filterRecordPattern matches a value of kindFilter. It admits no other attribute, and no second line.
var filterRecordPattern = regexp.MustCompile(`(?s)^((?:-?(?:crlf|eol|filter|ident|text|working-tree-encoding)(?:=[^ \t\r\n]*)? )+)\t(.*)$`)

// resetAttributes undoes the conversion attributes of every rule with a lower precedence.
const resetAttributes = "!crlf !eol !filter !ident !text !working-tree-encoding "

func formatFilterRecord(name string, attributes fileAttributes) string {
	return attributes.rule + "\t" + name
}

func parseFilterRecord(value string) (name string, attributes fileAttributes, isValid bool) {
	match := filterRecordPattern.FindStringSubmatch(value)
	if match == nil {
		return "", attributes, false
	}
	attributes.rule = match[1]
	for attribute := range strings.SplitSeq(attributes.rule, " ") {
		if filter, isFilter := strings.CutPrefix(attribute, "filter="); isFilter {
			attributes.filter = filter
		}
	}
	return match[2], attributes, attributes.filter != "" && isWorkingTreePath(match[2])
}

// recordFilters adds the kindFilter records. A readable LFS file needs none: it has kindLFSContent, or is stored as it is.
func (s *snapshot) recordFilters() error {
	for name, attributes := range s.attributes {
		if attributes.filter != "" && attributes.filter != lfsFilter {
			s.details.add(kindFilter, formatFilterRecord(name, attributes))
		}
	}
	unreadableAttributes, err := readAttributes(s.git, s.stagedUnreadablePaths)
	for name, attributes := range unreadableAttributes {
		if attributes.filter != "" {
			s.details.add(kindFilter, formatFilterRecord(name, attributes))
		}
	}
	return err
}

// getSavedAttributes returns the attributes of the files to smudge. A save without records leaves that to cloneAttributes.
func (r *restoration) getSavedAttributes(cloneAttributes map[string]fileAttributes) map[string]fileAttributes {
	if r.saved.lacksFilterRecords {
		return cloneAttributes
	}
	saved := map[string]fileAttributes{}
	for _, value := range r.savedDetails[kindFilter] {
		name, attributes, _ := parseFilterRecord(value)
		saved[name] = attributes
	}
	return saved
}

// addAttributeRules makes git apply the expected attributes to each of paths, by lines in the clone's info/attributes.
func (r *restoration) addAttributeRules(git gitRunner, paths []string, expected map[string]fileAttributes) error {
	if len(paths) == 0 {
		return nil
	}
	attributesPath := filepath.Join(r.commonDirectory, "info", "attributes")
	if err := os.MkdirAll(filepath.Dir(attributesPath), 0o777); err != nil {
		return err
	}
	lines := []string{"", "# Added by gitfleet workspace restore."}
	for _, name := range paths {
		lines = append(lines, quotePattern(name)+" "+resetAttributes+strings.TrimSuffix(expected[name].rule, " "))
	}
	if err := appendToFile(attributesPath, joinRecords(lines, "\n")); err != nil {
		return err
	}
	actual, err := readAttributes(git, paths)
	for _, name := range paths {
		if err == nil && actual[name].rule != expected[name].rule { // Git ignores a line above 2 KiB.
			return fmt.Errorf("git ignores the rule for %q: add a pattern with %sto %s", name, expected[name].rule, attributesPath)
		}
	}
	r.warnings = append(r.warnings, fmt.Sprintf("added rules for %s to %s, because the clone that saved filters them otherwise", formatNames(paths), attributesPath))
	return err
}

func appendToFile(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

// quotePattern returns the pattern of an attributes file that matches only the path name.
func quotePattern(name string) string {
	pattern := []byte(`"/`)
	for _, character := range []byte(name) {
		if strings.IndexByte(`*?[\`, character) >= 0 {
			pattern = append(pattern, `\\`...)
		}
		if character < ' ' || character == '"' || character == '\\' {
			pattern = fmt.Appendf(pattern, `\%03o`, character)
		} else {
			pattern = append(pattern, character)
		}
	}
	return string(pattern) + `"`
}
