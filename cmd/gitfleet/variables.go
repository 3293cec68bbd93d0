package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	variablePrefix  = "GITFLEET_"
	environmentHelp = "Every flag can be set by a variable: --data-dir by GITFLEET_DATA_DIR, and so on."
)

// shellSyntaxPattern matches a comment or quotes, which systemd and Docker leave in the values of an environment file.
var shellSyntaxPattern = regexp.MustCompile(`(^|\s)#|^["']|["']$`)

func formatVariableName(flag *pflag.Flag) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

// applyEnvironment sets each flag that the command line omits from its GITFLEET_ variable.
func applyEnvironment(command *cobra.Command, _ []string) error {
	return applyVariables(command.Flags())
}

func applyVariables(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := formatVariableName(flag)
		value := strings.TrimSpace(os.Getenv(variable))
		if value == "" || flag.Changed {
			return
		}
		if shellSyntaxPattern.MatchString(value) {
			err = errors.Join(err, fmt.Errorf("%s contains a comment or quotes: remove them from its value", variable))
		} else if setErr := flags.Set(flag.Name, value); setErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
		}
	})
	return err
}

// listUnknownVariables returns the GITFLEET_ variables of the environment that name no flag of root or its subcommands.
// They are not refused, because Kubernetes defines such variables for a service named gitfleet.
func listUnknownVariables(root *cobra.Command) (unknown []string) {
	isKnown := map[string]bool{}
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) { isKnown[formatVariableName(flag)] = true })
	}
	for _, assignment := range os.Environ() {
		if name, _, _ := strings.Cut(assignment, "="); strings.HasPrefix(strings.ToUpper(name), variablePrefix) && !isKnown[name] {
			unknown = append(unknown, name)
		}
	}
	return unknown
}

// trimElements removes the spaces around the elements of a comma-separated flag, and the empty elements.
func trimElements(elements []string) []string {
	for index, element := range elements {
		elements[index] = strings.TrimSpace(element)
	}
	return slices.DeleteFunc(elements, func(element string) bool { return element == "" })
}
