package main

import (
	"strconv"

	"github.com/spf13/pflag"
)

// addRequireLFSFlag leaves *isRequired nil unless the flag is given.
func addRequireLFSFlag(flags *pflag.FlagSet, isRequired **bool, helpSuffix string) {
	flags.BoolFunc("require-lfs-objects", "reject a write that adds a pointer to an LFS object that the repository lacks"+helpSuffix, func(text string) error {
		value, err := strconv.ParseBool(text)
		*isRequired = &value
		return err
	})
}
