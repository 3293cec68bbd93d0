package main

import (
	"strconv"

	"github.com/spf13/pflag"
)

// optionalBool is a flag whose value stays nil unless it is given.
type optionalBool struct{ value **bool }

func (o optionalBool) String() string { return strconv.FormatBool(*o.value != nil && **o.value) }
func (o optionalBool) Type() string   { return "bool" }

// IsBoolFlag makes the help omit the default value false.
func (o optionalBool) IsBoolFlag() bool { return true }

func (o optionalBool) Set(text string) error {
	value, err := strconv.ParseBool(text)
	*o.value = &value
	return err
}

func addRequireLFSFlag(flags *pflag.FlagSet, isRequired **bool, helpSuffix string) {
	const help = "reject a write that adds a pointer to an LFS object that the repository lacks"
	flags.VarPF(optionalBool{isRequired}, "require-lfs-objects", "", help+helpSuffix).NoOptDefVal = "true"
}
