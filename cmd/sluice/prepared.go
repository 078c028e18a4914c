package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/relay"
)

func resolvePreparedCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resolve-prepared FILE",
		Short: "End Sluice's prepared transactions in a configuration's databases. It needs no cluster",
		Long: `End Sluice's prepared transactions in a configuration's databases.

Each is committed if its coordinator has committed, and is otherwise rolled back. Gateways do the same every
second, so this is for when none is running. It asks only the databases, and is safe at any time.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := catalog.Load(args[0])
			if err != nil {
				return err
			}
			databases, closeAll, err := drivers.OpenDatabases(c)
			if err != nil {
				return err
			}
			defer closeAll()
			var left []error
			for _, p := range relay.ResolvePrepared(cmd.Context(), c, databases, 0) {
				switch age := (time.Duration(p.AgeMs) * time.Millisecond).Round(time.Second); {
				case p.Name == "":
					left = append(left, fmt.Errorf("service %s could not be asked: %s", p.Service, p.Trouble))
				case p.Trouble != "":
					left = append(left, fmt.Errorf("service %s has had '%s' prepared for %v, and %s", p.Service, p.Name, age, p.Trouble))
				default:
					fmt.Fprintf(cmd.OutOrStdout(), "service %s: ended '%s' after %v, as service %s had decided\n", p.Service, p.Name, age, p.Coordinator)
				}
			}
			if len(left) == 0 {
				fmt.Fprintln(cmd.OutOrStdout(), "nothing is left prepared")
			}
			return errors.Join(left...)
		},
	}
}
