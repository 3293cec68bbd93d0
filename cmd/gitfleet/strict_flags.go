package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// An omitted flag or argument gets its default, which is often "no limit". An empty value usually comes from an
// unset variable, so the commands that have a session refuse it, like the REST API.

// blankableFlags lists the flags for which "" selects no weaker behavior than any other value.
var blankableFlags = []string{"author-email", "author-name", "expected-id", "label", "message", "token-label"}

// strictInputAnnotation marks a result of newClientCommand or newLocalCommand.
const strictInputAnnotation = "strict-input"

// checkEmptyInput refuses an empty argument, and an empty value of a flag that is not in blankableFlags.
func checkEmptyInput(flags *pflag.FlagSet) (err error) {
	if index := slices.Index(flags.Args(), ""); index >= 0 {
		return fmt.Errorf("argument %d is empty: set a value, or omit an optional argument", index+1)
	}
	flags.Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		isEmpty := flag.Value.String() == "" || isList && len(list.GetSlice()) == 0
		if isEmpty && !slices.Contains(blankableFlags, flag.Name) {
			err = fmt.Errorf("--%s is empty: set a value, or omit the flag", flag.Name)
		}
	})
	return err
}

// refuseRepeatedFlags makes the single-valued flags of the marked commands below parent refuse a second, different
// value. Otherwise the last one would replace a limit silently.
func refuseRepeatedFlags(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		refuseRepeatedFlags(command)
		if command.Annotations[strictInputAnnotation] == "" {
			continue
		}
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			switch flag.Value.(type) {
			case pflag.SliceValue, *labelMap, *refMap, *refPatterns, *repositoryNames:
			default:
				flag.Value = &singleValue{Value: flag.Value}
			}
		})
	}
}

// singleValue is a flag value that cannot be replaced.
type singleValue struct {
	pflag.Value
	firstText *string
}

func (v *singleValue) Set(text string) error {
	if v.firstText != nil && *v.firstText != text {
		return errors.New("the flag is repeated with another value: set it once")
	}
	v.firstText = &text
	return v.Value.Set(text)
}
