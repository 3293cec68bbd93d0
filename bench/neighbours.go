package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/neighbour"
	"gitfleet/bench/scenario"
)

func newNeighboursCommand() *cobra.Command {
	s := scenario.Neighbours{Session: scenario.Session{BaselineCount: 4, FullClonePercent: 10, ZipfExponent: 0.5, BatchSetup: true}}
	command := newScenarioCommand("neighbours", "Sessions at half of their peak throughput, beside each abusive tenant", &s, func(flags *pflag.FlagSet) {
		flags.StringSliceVar(&s.Tenants, "tenants", neighbour.ListNames(), "tenants to run in turn")
		flags.Float64Var(&s.Scale, "scale", 1, "size of the tenants as a fraction of the full size")
		flags.BoolVar(&s.UsesSeparateNamespaces, "separate-namespaces", false, "do not put the tenants in the namespace of the sessions")
		flags.DurationVar(&s.Warmup, "warmup", 3*time.Second, "unmeasured load before each measured window")
		flags.DurationVar(&s.Duration, "duration", 15*time.Second, "length of each measured window")
		flags.Float64Var(&s.LoadFraction, "load", 0.5, "rate of session operations as a fraction of their peak")
		flags.Float64Var(&s.Rate, "rate", 0, "Poisson arrivals of session operations a second, instead of --load")
		addCountFlag(flags, &s.ClientCount, "clients", 1000, "limit of concurrent session operations")
		addCountFlag(flags, &s.SessionCount, "sessions", 1000, "live sessions")
		addShapeFlags(flags, &s.Shape)
	})
	command.Long = command.Short + ". The tenants and their numbers of clients:\n"
	for _, tenant := range neighbour.Tenants {
		command.Long += fmt.Sprintf("\n  %-20s %5d  %s", tenant.Name, tenant.ClientCount, tenant.Description)
	}
	excludePeerTarget(command)
	return command
}

// newNeighbourCommand returns the command with which the neighbours benchmark runs a tenant.
func newNeighbourCommand() *cobra.Command {
	return &cobra.Command{Use: neighbour.CommandName, Hidden: true, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return neighbour.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout())
	}}
}
