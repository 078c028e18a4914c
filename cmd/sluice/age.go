package main

import (
	"github.com/spf13/cobra"

	"sluice/internal/lab/age"
)

func ageCommand() *cobra.Command {
	var past age.Past
	cmd := &cobra.Command{
		Use:   "age DIR",
		Short: "Make a replica's disk that is full of old outcomes, for bench --aged",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return age.Fill(cmd.Context(), args[0], past) },
	}
	cmd.Flags().IntVar(&past.Outcomes, "outcomes", 50_000_000, "how many; each takes about 70 bytes")
	cmd.Flags().Float64Var(&past.Rate, "rate", 3000, "how many of them expire each second")
	return cmd
}
