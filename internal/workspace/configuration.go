package workspace

import (
	"slices"
	"strings"
)

// configuration maps the keys of the clone's Git configuration to their last values.
type configuration map[string]string

func (c *clone) readConfiguration() (configuration, error) {
	records, err := c.git.listRecords("config", "-z", "--list")
	values := configuration{}
	for _, record := range records {
		key, value, hasValue := strings.Cut(record, "\n")
		if !hasValue {
			value = "true"
		}
		values[key] = value
	}
	return values, err
}

func getBranchSection(ref string) string { return "branch." + strings.TrimPrefix(ref, branchPrefix) }

// getUpstream returns the ref of origin that a branch tracks, or "". git for-each-ref would omit the upstreams that
// have no remote-tracking branch, as in a clone with --depth.
func (values configuration) getUpstream(ref string) string {
	section := getBranchSection(ref)
	if values[section+".remote"] != "origin" {
		return ""
	}
	return values[section+".merge"]
}

// listFilters returns the names of the filters that have a clean command.
func (values configuration) listFilters() map[string]bool {
	names := map[string]bool{}
	for key, command := range values {
		rest, isFilter := strings.CutPrefix(key, "filter.")
		for _, suffix := range []string{".clean", ".process"} {
			if name, isClean := strings.CutSuffix(rest, suffix); isFilter && isClean && command != "" {
				names[name] = true
			}
		}
	}
	return names
}

// hasFilter reports whether the filter name has any command.
func (values configuration) hasFilter(name string) bool {
	prefix := "filter." + name
	return values[prefix+".clean"] != "" || values[prefix+".process"] != "" || values[prefix+".smudge"] != ""
}

// isEnabled reports whether key has another value than false.
func (values configuration) isEnabled(key string) bool {
	return !slices.Contains([]string{"", "false", "no", "off", "0"}, strings.ToLower(values[key]))
}
