package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sluice/api"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/home"
)

// clockSlack allows for the lost replicas' clocks having been behind the one that wrote the survivor's last entry.
const clockSlack = time.Minute

// Salvage is what a lone survivor has. Whatever its group did later is lost.
type Salvage struct {
	End     core.Position // of its log
	Written time.Time     // its last entry; zero if that is not known
	Status  *api.Status   // at that entry
	// Unasked is the other groups, as in replica.Config.Home, that could not be asked whether they have seen more than this.
	Unasked []uint32
	// Poisoned is the entry after End, if the state machine fails on that. It and the rest of the log are left out.
	Poisoned *core.PoisonedError
	// Unconfirmed is the commits that it keeps, though they may never have reached a majority.
	Unconfirmed []txn.UnconfirmedCommit
}

// recovery is one use of a survivor's data.
type recovery struct {
	Salvage
	config   replica.Config
	survivor *replica.Survivor

	dropUnconfirmed bool
}

// Recover reads the data of a stopped replica whose orderer has lost its majority. With acceptLoss it
// also makes that the data of one replica of a new cluster. See docs/runbooks.md for what that means.
func Recover(ctx context.Context, config replica.Config, acceptLoss bool) (Salvage, error) {
	return (&recovery{config: config}).recoverOrderer(ctx, acceptLoss)
}

// RecoverConfirmed is Recover for the part of the log that is known to have reached a majority.
func RecoverConfirmed(ctx context.Context, config replica.Config, acceptLoss bool) (Salvage, error) {
	return (&recovery{config: config, dropUnconfirmed: true}).recoverOrderer(ctx, acceptLoss)
}

func (r *recovery) recoverOrderer(ctx context.Context, acceptLoss bool) (Salvage, error) {
	err := r.run(ctx, acceptLoss, r.amendOrderer, func(machine replica.Machine) (err error) {
		for _, home := range machine.Query(statusQuery()).Placement.GetHomes() {
			if home.Answered {
				pull := &wire.Pull{Home: home.Number, Group: home.Group}
				err = errors.Join(err, r.compare(ctx, machine, pull, home.Number, home.Addresses()))
			}
		}
		return err
	})
	return r.Salvage, err
}

// RecoverHome is Recover for the home config.Home. No commit is lost, since the orderer keeps what a home has not acknowledged.
func RecoverHome(ctx context.Context, config replica.Config, orderer Orderer, acceptLoss bool) (Salvage, error) {
	r := &recovery{config: config}
	err := r.run(ctx, acceptLoss, r.amendHome, func(machine replica.Machine) error {
		pull := &wire.Pull{Home: config.Home, Group: machine.Query(statusQuery()).Lookup.Group}
		return r.compare(ctx, machine, pull, 0, orderer.Replicas)
	})
	return r.Salvage, err
}

// run first makes the new state in memory, where check may spoil it, and only then on disk.
func (r *recovery) run(
	ctx context.Context, acceptLoss bool, amend func(replica.Store) (replica.Machine, error), check func(replica.Machine) error,
) (err error) {
	r.survivor, err = replica.OpenSurvivor(ctx, r.config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.survivor.Close()) }()
	r.survivor.DropUnconfirmed = r.dropUnconfirmed
	var trial replica.Machine
	err = core.Catch(func() (err error) {
		trial, err = amend(r.survivor.Checkpoint())
		return err
	})
	if r.Poisoned = r.survivor.Poisoned; r.Poisoned != nil {
		trial, err = amend(r.survivor.Checkpoint())
	}
	if err == nil {
		err = check(trial)
	}
	if err != nil || !acceptLoss {
		return err
	}
	return r.survivor.Recover(amend)
}

func (r *recovery) amendOrderer(rows replica.Store) (replica.Machine, error) {
	machine := txn.Load(rows)
	var certain uint64
	lostSinceMs, err := r.replay(machine, machine.LastWallMs(), func() { certain = machine.EndConfirmed() })
	if err == nil {
		r.Unconfirmed = machine.Unconfirmed()
		machine.FinishUpgrade()
		machine.Recover(certain, lostSinceMs, time.Now().UnixMilli())
	}
	return machine, err
}

func (r *recovery) amendHome(rows replica.Store) (replica.Machine, error) {
	machine := home.Load(rows)
	lostSinceMs, err := r.replay(machine, 0, func() {}) // a home decides no commit
	if err == nil {
		machine.Recover(lostSinceMs, time.Now().UnixMilli())
	}
	return machine, err
}

// replay is told the time of the checkpoint's last entry, or 0 if that is not known.
func (r *recovery) replay(machine replica.Machine, checkpointMs int64, endConfirmed func()) (lostSinceMs int64, err error) {
	r.End, r.Written, err = r.survivor.Replay(machine, endConfirmed)
	if err != nil {
		return 0, err
	}
	if r.Written.IsZero() && checkpointMs != 0 {
		r.Written = time.UnixMilli(checkpointMs)
	}
	r.Status = machine.Query(statusQuery()).Status
	return max(r.Written.Add(-clockSlack).UnixMilli(), wire.BeforeAnyKey), nil
}

// compare fails if another group has seen more of the lost history than the survivor has. The two would find
// that out at their first contact, but by then the group that is still whole would have stopped for good too.
func (r *recovery) compare(ctx context.Context, machine replica.Machine, pull *wire.Pull, other uint32, replicas map[uint64]string) error {
	client := leaderclient.Dial(leaderclient.Config{
		Cluster: r.config.Cluster, Home: other, Gateway: randomID(), Replicas: replicas, TLS: r.config.TLS,
	})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	query := &wire.Query{Body: &wire.Query_Pull{Pull: pull}}
	pulled, err := client.Do(ctx, &wire.Command{Body: &wire.Command_Query{Query: query}})
	switch {
	case err != nil:
		r.Unasked = append(r.Unasked, other)
		return nil
	case pulled.Error != nil:
		return fmt.Errorf("%s: %w", replica.GroupName(other), pulled.Error)
	}
	pulled.Chunks.Chunks = nil // the cursors tell
	take := &wire.Command{Body: &wire.Command_Chunks{Chunks: pulled.Chunks}}
	entry := &wire.Entry{Batches: []*wire.Batch{{Commands: []*wire.Command{take}}}}
	machine.ApplyInParts(entry, entry.InOnePart(), nil)
	if trouble := machine.Query(query).Chunks.GetTrouble(); trouble != "" {
		return fmt.Errorf("%s has seen more of the lost history than this disk has (%s). "+
			"Recover a survivor whose log ends later, or restore all groups from a backup", replica.GroupName(other), trouble)
	}
	return nil
}
