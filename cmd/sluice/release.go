package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/driver/pgdriver"
)

func releaseCommand() *cobra.Command {
	var minAge time.Duration
	cmd := nodeCommand("release FILE", "Roll back the prepared promises whose calls are in doubt, so that vacuum can go on. It needs no gateway", 1,
		func(cmd *cobra.Command, _ *tls.Config, args []string) error { return release(cmd, args[0], minAge) })
	cmd.Long = `Roll back the prepared promises in a configuration's databases, so that their locks end and vacuum can go on.

The workflows stay open, and other workflows still wait for their rows. Other programs no longer do.
If a call is then accepted, its writes are made again. The workflow is parked if they no longer fit.
Once its writes are being made, its read locks are spared.
That is not so of a workflow that a restore of Sluice has ended, so resolve those first.`
	cmd.Flags().DurationVar(&minAge, "older-than", time.Minute, "release only those that were prepared at least this long ago")
	return cmd
}

func release(cmd *cobra.Command, file string, minAge time.Duration) error {
	c, err := catalog.Load(file)
	if err != nil {
		return err
	}
	databases, closeAll, err := drivers.OpenDatabases(c)
	if err != nil {
		return err
	}
	defer closeAll()
	var failures []error
	for _, service := range c.Databases() {
		released, spared, err := databases[service.Name].(*pgdriver.Driver).ReleasePromises(cmd.Context(), minAge)
		for _, t := range released {
			fmt.Fprintf(cmd.OutOrStdout(), "service %s: released '%s' after %v\n", service.Name, t.Name, t.Age.Round(time.Second))
		}
		for _, p := range spared {
			fmt.Fprintf(cmd.OutOrStdout(), "service %s: spared promise %d, whose call was accepted and whose writes need its read locks; see `sluice why`\n", service.Name, p.ID)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("service %s: %w", service.Name, err))
		} else if len(released)+len(spared) == 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "service %s has no promise that was prepared %v ago\n", service.Name, minAge)
		}
	}
	return errors.Join(failures...)
}
