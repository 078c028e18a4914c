package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/relay"
	"sluice/internal/node"
)

func resolvePreparedCommand() *cobra.Command {
	var replica string
	var trust bool
	cmd := nodeCommand("resolve-prepared FILE", "End Sluice's prepared transactions in a configuration's databases. It needs no gateway", 1,
		func(cmd *cobra.Command, secure *tls.Config, args []string) error {
			if trust == (replica != "") {
				return errors.New("give either --replica, whose log tells an old primary from its successor, " +
					"or --trust-servers, if the cluster is down and every old primary is stopped")
			}
			return resolvePrepared(cmd, args[0], replica, secure)
		})
	cmd.Long = `End Sluice's prepared transactions in a configuration's databases.

Each is committed if its coordinator has committed, and is otherwise rolled back. Gateways do the same every
second, so this is for when none is running. With --replica it believes no old primary, and is safe at any time.`
	cmd.Flags().StringVar(&replica, "replica", "", "the `address` of one of the orderer's replicas")
	cmd.Flags().BoolVar(&trust, "trust-servers", false, "ask no replica, on your word that no url reaches an old primary")
	return cmd
}

// resolvePrepared asks no log if replica is "".
func resolvePrepared(cmd *cobra.Command, file, replica string, secure *tls.Config) error {
	c, err := catalog.Load(file)
	if err != nil {
		return err
	}
	databases, closeAll, err := drivers.OpenDatabases(c)
	if err != nil {
		return err
	}
	defer closeAll()
	for _, service := range c.Databases() { // with no log to ask, only the other hosts can show that a server has no successor
		databases[service.Name].(driver.Replicator).AwaitStandbysIf(func() bool { return replica == "" || !service.Postgres.AcceptsLostCommits })
	}
	if replica != "" {
		stop, err := node.ConsultLog(cmd.Context(), replica, secure, c, databases)
		if err != nil {
			return fmt.Errorf("--replica: %w", err)
		}
		defer stop()
	}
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
}
