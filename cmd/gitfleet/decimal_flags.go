package main

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// requireDecimalFlags changes the integer flags of the subcommands of parent. pflag would read 010 as 8.
func requireDecimalFlags(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		requireDecimalFlags(command)
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() == "int" {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
}

type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	value, err := strconv.Atoi(text)
	if err != nil {
		return errors.New("expected a whole decimal number")
	}
	return v.Value.Set(strconv.Itoa(value))
}
