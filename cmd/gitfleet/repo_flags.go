package main

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"gitfleet/api"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

// addTokenFlags adds the flags that describe a new token. labelFlag is the name of the flag for its label.
func addTokenFlags(flags *pflag.FlagSet, access *string, readRepos, pushRepos, pushRefs *[]string, maxForks **int64, labelFlag string, label *string) {
	flags.StringVar(access, "access", *access, "what the token may do: read, push (also push and commit) or write (also fork and delete)")
	flags.Var((*repositoryNames)(readRepos), "read-repo", "a further repository that the token may read, such as a submodule; can be repeated")
	flags.Var((*repositoryNames)(pushRepos), "push-repo", "a further repository that the token may read and push to; can be repeated")
	flags.Var(optionalCount{maxForks}, "max-forks", "how many forks a repository write token and those derived from it may create (default: 16 for that of a fork or of a repository with --max-bytes, otherwise unlimited)")
	flags.Var((*refPatterns)(pushRefs), "push-ref", "a ref that the token may change, such as refs/heads/agent-7/*, or none; can be repeated (default: every ref)")
	flags.StringVar(label, labelFlag, "", "names the token's holder in ref events and in the audit log")
}

// repositoryNames is a repeatable flag value that also takes names separated by commas. session.resolveNameFlags completes it.
type repositoryNames []string

func (n *repositoryNames) Set(text string) error {
	for part := range strings.SplitSeq(text, ",") {
		if _, err := parseRepositoryName(part); err != nil {
			return err
		}
		*n = append(*n, part)
	}
	return nil
}

func (n *repositoryNames) String() string { return strings.Join(*n, ",") }

func (n *repositoryNames) Type() string { return "NAMESPACE/NAME" }

// refPatterns is a repeatable flag value. The argument "none" adds no pattern, but makes the list non-nil.
type refPatterns []string

func (p *refPatterns) Set(text string) error {
	if *p = append(refPatterns{}, *p...); text == "none" {
		return nil
	}
	*p = append(*p, text)
	return protocol.ValidateRefPattern(text)
}

func (p *refPatterns) String() string {
	if *p != nil && len(*p) == 0 {
		return "none"
	}
	return strings.Join(*p, " ")
}

func (p *refPatterns) Type() string { return "PATTERN" }

// optionalCount is a flag value that stays nil unless the flag is given.
type optionalCount struct{ value **int64 }

func (c optionalCount) Set(text string) error {
	count, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return errors.New("expected a whole number")
	}
	*c.value = new(int64(count))
	return nil
}

func (c optionalCount) String() string {
	if *c.value == nil {
		return ""
	}
	return strconv.FormatInt(**c.value, 10)
}

func (c optionalCount) Type() string { return "COUNT" }

// byteCount is a flag value such as 0, 4096 or 500MB.
type byteCount int64

func (b *byteCount) Set(text string) error {
	value, err := humanize.ParseBytes(text)
	if err != nil || value > math.MaxInt64 {
		return errors.New("expected a size, such as 512MiB or 10GB")
	}
	// ParseBytes drops commas and rounds down, which would turn 1,5GB into 15GB, and 0.4 into the 0 that selects the default.
	number := strings.TrimRightFunc(text, func(r rune) bool { return !unicode.IsDigit(r) })
	hasPrefix := strings.ContainsAny(strings.ToLower(text[len(number):]), "kmgtpe")
	if strings.Contains(number, ",") || strings.Contains(number, ".") && (value == 0 || !hasPrefix) {
		return errors.New("expected a whole number of bytes without commas, or a size with a unit, such as 0.4GB")
	}
	*b = byteCount(value)
	return nil
}

func (b *byteCount) String() string { return strconv.FormatInt(int64(*b), 10) }

func (b *byteCount) Type() string { return "size" }

// labelMap is a repeatable flag value of the form KEY=VALUE. An empty argument adds no label, but makes the map non-nil.
type labelMap map[string]string

func (m *labelMap) Set(text string) error {
	if *m == nil {
		*m = labelMap{}
	}
	if text == "" {
		return nil
	}
	key, value, err := api.ParseLabel(text)
	if previous, isSet := (*m)[key]; err == nil && isSet && previous != value {
		return fmt.Errorf("label %q is repeated with another value: set it once", key)
	}
	(*m)[key] = value
	return err
}

func (m *labelMap) String() string { return strings.Join(model.NewLabels(*m), ", ") }

func (m *labelMap) Type() string { return "KEY=VALUE" }

// parseRepositoryName accepts a name or a pasted remote URL, with or without ".git" or a trailing slash.
func parseRepositoryName(text string) (string, error) {
	text = strings.TrimSpace(text)
	if parsed, err := url.Parse(text); err == nil && parsed.Host != "" {
		text = strings.Trim(parsed.Path, "/")
		// The remote of a cluster behind a proxy can have a path prefix.
		if segments := strings.Split(text, "/"); len(segments) > 2 && strings.HasSuffix(text, ".git") {
			text = strings.Join(segments[len(segments)-2:], "/")
		}
	}
	name := strings.TrimSuffix(strings.Trim(text, "/"), ".git")
	return name, api.ValidateName(name)
}

// ttlSeconds is a flag value that takes a duration and rounds it up to seconds.
type ttlSeconds int64

func (t *ttlSeconds) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return errors.New("expected a duration in s, m or h, such as 90m or 168h")
	}
	*t = ttlSeconds((duration + time.Second - 1) / time.Second)
	return nil
}

func (t *ttlSeconds) String() string { return (time.Duration(*t) * time.Second).String() }

func (t *ttlSeconds) Type() string { return "duration" }
