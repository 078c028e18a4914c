package main

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/auth"
)

// nodeCommand builds a command that talks to a replica, and so needs a node's certificate.
func nodeCommand(use, short string, args int, run func(*cobra.Command, *tls.Config, []string) error) *cobra.Command {
	var certs string
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(args)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		secure, err := auth.NodeTLS(certs)
		if err != nil {
			return fmt.Errorf("--certs: %w", err)
		}
		return run(cmd, secure, args)
	}
	certsFlag(cmd, &certs)
	return cmd
}

func replicaCommand() *cobra.Command {
	return nodeCommand("replica HOST:PORT", "Show one replica's own view, and fail unless it has caught up", 1,
		func(cmd *cobra.Command, secure *tls.Config, args []string) error {
			s, err := replica.Ask(cmd.Context(), args[0], secure)
			if err == nil && !s.CaughtUp {
				err = fmt.Errorf("replica %d has not caught up: it is waiting %s", s.ID, cmp.Or(s.Waiting, "for a leader, or to apply the log"))
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Replica %d has caught up, to entry %d. Replica %d leads in term %d.\n", s.ID, s.Applied, s.Leader, s.Term)
			}
			return err
		})
}

func foundCommand() *cobra.Command {
	var config replica.Config
	cmd := nodeCommand("found HOST:PORT", "Found a new cluster or a new home, once, through its running replica with the lowest id", 1,
		func(cmd *cobra.Command, secure *tls.Config, args []string) (err error) {
			if config.Dir != "" {
				err = node.Found(config)
			} else {
				config.Home, err = replica.FoundRunning(cmd.Context(), args[0], secure)
			}
			if err == nil && config.Home != 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "Founded home %d. While its replicas run, add it with `sluice homes add`.\n", config.Home)
			} else if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "Founded a cluster that knows no workflow. An id that an earlier cluster ran would repeat its effects.")
			}
			return err
		})
	cmd.Long = cmd.Short + `.
It is refused unless all of the group's replicas are running and empty, and for a home that the orderer has had.
With --id and --data in place of the address, it makes a first disk before any replica runs, and can check only that directory.`
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if config.Dir == "" && (len(args) != 1 || config.Home != 0) || config.Dir != "" && len(args) != 0 {
			return errors.New("usage: sluice found HOST:PORT [--certs DIR], or sluice found --id ID --data DIR [--home NUMBER]")
		}
		return nil
	}
	newDiskFlags(cmd, &config)
	cmd.Flags().Uint32Var(&config.Home, "home", 0, "with --data, found the home with this `number`, and not a cluster")
	cmd.MarkFlagsRequiredTogether("id", "data")
	return cmd
}

func newDiskFlags(cmd *cobra.Command, config *replica.Config) {
	cmd.Flags().Uint64Var(&config.ID, "id", 0, "the replica's id")
	cmd.Flags().StringVar(&config.Dir, "data", "", "its `directory`, which must have no data")
}

func restoreCommand() *cobra.Command {
	var config replica.Config
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Make one replica of a new cluster from a backup, when the old cluster is lost",
		Long: "Make one replica of a new cluster from a backup. Start it beside two empty replicas.\n" +
			"A cluster with homes has a file for each group, and all of them must be restored.\n" +
			"Commits since the backup are forgotten, though their effects were made: read \"Restoring a backup\" in docs/runbooks.md first.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			var head bytes.Buffer // the file may be a pipe, which cannot be read twice
			taken, home, err := replica.ReadBackupHead(bufio.NewReader(io.TeeReader(file, &head)))
			if err != nil {
				return fmt.Errorf("%w: of a directory, restore each file on a machine of its group", err)
			}
			config.Home = home
			if err := node.Restore(config, io.MultiReader(&head, file)); err != nil {
				return err
			}
			if home != 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "Restored home %d. It works only with the orderer of the same backup.\n", home)
				return nil
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Restored a backup that was taken at %s, %s ago. Every later commit is forgotten, "+
				"and running its id again repeats its effects.\n", taken.UTC().Format(time.RFC3339), time.Since(taken).Round(time.Second))
			fmt.Fprintln(cmd.OutOrStdout(), "What it owed is parked, and none of that is sent until you say so: see `sluice parked` "+
				"and `sluice resend --help`. It takes no work until you run `sluice open`.")
			return nil
		},
	}
	newDiskFlags(cmd, &config)
	requireFlags(cmd, "id", "data")
	return cmd
}
