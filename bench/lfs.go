package main

import (
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/scenario"
)

func listLFSCommands() []*cobra.Command {
	transfers, objects := scenario.LFSTransfers{Output: os.Stdout}, scenario.LFSObjects{}
	burst := scenario.LFSBurst{Session: scenario.Session{BaselineCount: 4, FullClonePercent: 10, BatchSetup: true}, Output: os.Stdout}
	return []*cobra.Command{
		newScenarioCommand("lfs-transfers", "Uploads and downloads of a large LFS object", &transfers, func(flags *pflag.FlagSet) {
			addCountFlag(flags, &transfers.ObjectBytes, "bytes", 1<<30, "size of an object")
			addCountFlag(flags, &transfers.RoundCount, "rounds", 3, "uploads, each followed by a push of the same bytes")
		}),
		newScenarioCommand("lfs-objects", "Forks of a repository with many small LFS objects", &objects, func(flags *pflag.FlagSet) {
			addCountFlag(flags, &objects.ObjectCount, "objects", 100_000, "objects of 1 KB")
			addCountFlag(flags, &objects.ClientCount, "clients", 32, "concurrent uploads")
		}),
		newScenarioCommand("lfs-burst", "Sessions while many forks download one LFS object", &burst, func(flags *pflag.FlagSet) {
			addLoadFlags(flags, &burst.Load, 256)
			addShapeFlags(flags, &burst.Shape)
			addCountFlag(flags, &burst.SessionCount, "sessions", 1000, "live sessions")
			addCountFlag(flags, &burst.ForkCount, "forks", 1000, "forks that download at once")
			addCountFlag(flags, &burst.ObjectBytes, "bytes", 256<<20, "size of the object")
		}),
	}
}
