package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/node"
	"sluice/internal/replica"
)

func recoverCommand() *cobra.Command {
	var config replica.Config
	var replicas string
	var homeReplicas []string
	var acceptLoss, dropUnconfirmed bool
	cmd := nodeCommand("recover", "Make one replica of a new cluster from the last disk of one that has lost its majority, or fails on an entry", 0,
		func(cmd *cobra.Command, secure *tls.Config, _ []string) error {
			roster, err := newRoster(replicas)
			if err != nil {
				return fmt.Errorf("--replicas: %w", err)
			}
			config.TLS = secure
			if err := setPeers(&config, roster, homeReplicas); err != nil {
				return err
			}
			var found node.Salvage
			switch {
			case config.Home != 0:
				found, err = node.RecoverHome(cmd.Context(), config, node.Orderer{Replicas: roster.addresses}, acceptLoss)
			case dropUnconfirmed:
				found, err = node.RecoverConfirmed(cmd.Context(), config, acceptLoss)
			default:
				found, err = node.Recover(cmd.Context(), config, acceptLoss)
			}
			if err != nil {
				return err
			}
			return reportRecovery(cmd.OutOrStdout(), config.Home, found, acceptLoss)
		})
	cmd.Long = cmd.Short + ".\nIt says what may be lost, and changes nothing without --accept-loss. Read \"When two replicas are lost\" in docs/runbooks.md first."
	cmd.Flags().Uint64Var(&config.ID, "id", 0, "the surviving replica's id")
	cmd.Flags().StringVar(&config.Dir, "data", "", "its `directory`; the replica must be stopped")
	cmd.Flags().StringVar(&replicas, "replicas", "", "every replica, as for sluice serve. None may be running with the old data")
	// --accept-loss brings back a group that has lost its majority. It is off because acknowledged commits may be forgotten. Give it
	// only once the other replicas' disks are gone for good. The gain was not measured. See journal/cluster-identity.md.
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "go on, though commits that only the lost replicas had are forgotten")
	// --drop-unconfirmed takes back commits that the lost replicas never had. It is off because they usually did have them, and
	// confirmed them. Give it if the survivor was cut off before the loss. See journal/after-a-lost-history.md.
	cmd.Flags().BoolVar(&dropUnconfirmed, "drop-unconfirmed", false, "leave out the last commits, which may never have reached a majority")
	cmd.Flags().StringVar(&config.Cluster, "cluster", "", "the cluster's `name`, with which to ask its other groups, if it has homes")
	homeFlags(cmd, &config.Home, &homeReplicas)
	cmd.MarkFlagsMutuallyExclusive("home", "drop-unconfirmed")
	requireFlags(cmd, "id", "data", "replicas")
	return cmd
}

func reportRecovery(out io.Writer, home uint32, found node.Salvage, done bool) error {
	if p := found.Poisoned; p != nil {
		fmt.Fprintf(out, "The state machine fails on entry %d of term %d (%v), so that and all later entries are left out.\n"+
			"If every replica stopped on that very entry, nobody was told of them, and no confirmed commit is lost.\n", p.At.Index, p.At.Term, p.Cause)
	}
	describeSalvage(out, home, found)
	for _, other := range found.Unasked {
		fmt.Fprintf(out, "  - No leader of %s answered: check --cluster. If that group has seen more than this disk has,\n"+
			"    the whole cluster will stop for good, and must be restored from a backup.\n", replica.GroupName(other))
	}
	switch {
	case !done && home != 0:
		return errors.New("nothing was changed: give --accept-loss to go on")
	case !done:
		return errors.New("nothing was changed: stop every gateway and worker, and then give --accept-loss to go on")
	case home != 0:
		fmt.Fprintln(out, "Recovered. Start this replica beside empty ones, without --found, and restart each gateway.")
	default:
		fmt.Fprintln(out, "Recovered. Start this replica beside empty ones, without --found, and then the gateways. "+
			"Restart the replicas of any homes too. The cluster takes no work until you run `sluice open`.")
	}
	return nil
}

func describeSalvage(out io.Writer, home uint32, found node.Salvage) {
	when := "an unknown time"
	if !found.Written.IsZero() {
		when = found.Written.UTC().Format(time.RFC3339Nano)
	}
	var owed uint64
	for _, service := range found.Status.Services {
		owed += service.Owed
	}
	if home != 0 {
		fmt.Fprintf(out, `This disk's log ends at entry %d of term %d, written at %s. The orderer still has all that follows.
  - %d effects were owed. They are parked, and so are those that have waited for this home since,
    until "sluice resolve" or "sluice resend" says what to do. The lost replicas may have had any of them sent.
`, found.End.Index, found.End.Term, when, owed)
		return
	}
	fmt.Fprintf(out, `This disk's log ends at entry %d of term %d, written at %s. It has %d commits, up to epoch %d.
  - Any workflow that committed later is lost. Its effects may have been made, and running its id again repeats them.
    The services' own records from that time on are the only account of those.
  - %d workflows were open. They are aborted, and their undos are parked, since they may have committed later.
  - %d effects were owed. They are parked, and none is sent until "sluice resolve" or "sluice resend" says so.
`, found.End.Index, found.End.Term, when, found.Status.Committed, found.Status.Epoch, found.Status.Open, owed)
	if len(found.Unconfirmed) > 0 {
		fmt.Fprintf(out, `  - %d commits may never have reached a majority. Each is parked with what it owes and has submitted, and withheld until you resolve it.
    If the lost replicas went on without this one, they may have aborted these: leave them out with --drop-unconfirmed.
`, len(found.Unconfirmed))
	}
	for _, commit := range found.Unconfirmed {
		fmt.Fprintf(out, "      %q\n", commit.Workflow)
	}
}
