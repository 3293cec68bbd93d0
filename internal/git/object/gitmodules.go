package object

import (
	"bytes"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// checkGitmodules rejects the settings with which `git submodule` could write outside its
// directory, run a command, or send credentials to another host.
func checkGitmodules(content []byte) *Violation {
	// Depending on Git's version and platform, these bytes end a name, a value or the file.
	if bytes.IndexByte(content, 0) >= 0 || bytes.IndexByte(content, 0xff) >= 0 {
		return newViolation("gitmodulesParse", ".gitmodules contains byte 0x00 or 0xff")
	}
	var checkedSection string
	for entry := range iterateConfig(content) {
		name, isSubmodule := strings.CutPrefix(entry.section, "submodule.")
		if !isSubmodule {
			continue
		}
		if entry.section != checkedSection && !isSafeSubmoduleName(name) {
			return newViolation("gitmodulesName", "submodule name %.100q is not allowed", name)
		}
		checkedSection = entry.section
		switch {
		case entry.key == "url" && !isSafeSubmoduleURL(entry.value):
			return newViolation("gitmodulesUrl", "submodule url %.100q is not allowed", entry.value)
		case entry.key == "path" && strings.HasPrefix(entry.value, "-"):
			return newViolation("gitmodulesPath", "submodule path %.100q is not allowed", entry.value)
		case entry.key == "update" && strings.HasPrefix(entry.value, "!"):
			return newViolation("gitmodulesUpdate", "submodule update command %.100q is not allowed", entry.value)
		}
	}
	return nil
}

func isSafeSubmoduleName(name string) bool {
	return name != "" && !strings.Contains("/"+strings.ReplaceAll(name, `\`, "/")+"/", "/../")
}

var (
	relativePrefixPattern = regexp.MustCompile(`^(\.\.?[/\\])+`)
	// curlPrefixPattern captures the prefix that selects a remote helper, if there is one.
	curlPrefixPattern = regexp.MustCompile(`^(?:((?:https?|ftps?)::)|(?:https?|ftps?)://)`)
	// curlURLPattern captures the port and the path.
	curlURLPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://(?:[^/?#@]*@)?[\w.\[\]-](?:[\w.:\[\]-]*\])?[\w.\[-]*(?::(\d*))?(/[^?#]*)?(?:[?#].*)?$`)
)

func isSafeSubmoduleURL(address string) bool {
	if strings.HasPrefix(address, "-") {
		return false
	}
	// A newline would start another field in the credential helper protocol.
	hasNewline := strings.Contains(address, "\n") || strings.Contains(address, "%0a") || strings.Contains(address, "%0A")
	if prefix := relativePrefixPattern.FindString(address); prefix != "" {
		// After enough "../", the remainder would replace the host of the superproject's URL.
		replacesHost := strings.Contains(prefix, "..") && strings.IndexAny(address[len(prefix):], ":/") == 0
		return !hasNewline && !replacesHost
	}
	if match := curlPrefixPattern.FindStringSubmatch(address); match != nil {
		return !hasNewline && isValidCurlURL(address[len(match[1]):])
	}
	return !hasNewline || !strings.HasPrefix(address, "git://")
}

// isValidCurlURL reports whether address has a host, a valid port and valid escapes, and
// whether its path stays below the root.
func isValidCurlURL(address string) bool {
	match := curlURLPattern.FindStringSubmatch(address)
	if _, err := url.PathUnescape(address); err != nil || match == nil {
		return false
	}
	if port, err := strconv.ParseUint(match[1], 10, 16); match[1] != "" && (err != nil || port == 0) {
		return false
	}
	depth := 0
	for segment := range strings.SplitSeq(strings.TrimPrefix(match[2], "/"), "/") {
		switch decoded, _ := url.PathUnescape(segment); decoded {
		case ".":
		case "..":
			if depth--; depth < 0 {
				return false
			}
		default:
			depth++
		}
	}
	return true
}
