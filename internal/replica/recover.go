package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

// Survivor is the data of a stopped replica whose cluster has lost its majority.
type Survivor struct {
	cfg  Config
	lock io.Closer
	disk disk

	// Poisoned is the entry on which Replay failed, if any. It and all that follow it are left out from then on.
	Poisoned *core.PoisonedError
	// DropUnconfirmed has Replay leave out the entries that may never have reached a majority.
	DropUnconfirmed bool
}

// OpenSurvivor locks the data of replica cfg.ID. It fails while another replica of its
// cluster may be running, since that may have more of the log, or even a majority.
func OpenSurvivor(ctx context.Context, cfg Config) (*Survivor, error) {
	s := &Survivor{cfg: cfg.withDefaults()}
	if _, err := s.cfg.FS.Stat(s.cfg.path("data")); err != nil {
		return nil, fmt.Errorf("%s has no data to recover: %w", cfg.Dir, err)
	}
	var err error
	s.lock, err = lockDir(s.cfg)
	if err != nil {
		return nil, err
	}
	s.disk, err = openDisk(s.cfg)
	if err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	if err := s.checkAlone(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Survivor) checkAlone(ctx context.Context) error {
	cluster := s.disk.recovered.Promise.Cluster
	if cluster == 0 || isIncomplete(s.cfg) {
		return fmt.Errorf("%s is empty or was never filled, so it is not the survivor", s.cfg.Dir)
	}
	if err := checkIDs(s.cfg); err != nil {
		return err
	}
	for id := range s.cfg.Peers {
		status, err := Ask(ctx, s.cfg.Locate(id), s.cfg.TLS)
		switch {
		case err == nil && status.Cluster == cluster:
			return fmt.Errorf("replica %d is running with this cluster's data. If a majority have theirs, start them and do not recover. "+
				"Otherwise stop it, and recover the one whose log ends latest", id)
		case err != nil && !nobodyListens(err):
			return fmt.Errorf("replica %d may be running, since its address takes connections: check --certs, "+
				"or stop what listens there: %w", id, err)
		}
	}
	return ctx.Err()
}

// nobodyListens tells a failure to connect from a failure to understand whoever is there.
func nobodyListens(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}

// Close releases the data.
func (s *Survivor) Close() (err error) {
	if s.disk.log != nil {
		err = s.disk.close()
	}
	return errors.Join(err, s.lock.Close())
}

// Checkpoint returns the rows of its last checkpoint, all of which were on a majority.
func (s *Survivor) Checkpoint() Store { return s.disk.store }

// Replay applies the entries that follow the checkpoint to a machine that was loaded from it. It returns
// where the log ends, and the time of the last entry, which is zero if there is none after the checkpoint.
// It calls endConfirmed once, when it has applied all that is known to have reached a majority.
//
// If the machine fails on an entry, the error is s.Poisoned, and the machine is spoilt. The next call stops before that entry.
func (s *Survivor) Replay(machine Machine, endConfirmed func()) (end core.Position, written time.Time, err error) {
	log, at := s.disk.recovered, s.disk.checkpoint
	last := log.Base.Index + uint64(len(log.Entries))
	if s.Poisoned != nil {
		last = s.Poisoned.At.Index - 1
	}
	switch {
	case at.Index < log.Base.Index:
		return at, written, fmt.Errorf("%w: the log does not go with the checkpoint at %v", core.ErrDamaged, at)
	case at.Index >= last || at.Index > log.Base.Index && log.Entries[at.Index-log.Base.Index-1].Term != at.Term:
		endConfirmed()
		return at, written, nil // a snapshot has replaced this log
	}
	confirmed, err := s.commitIndex()
	if err != nil {
		return at, written, err
	}
	timed := &timedMachine{Machine: machine}
	applier := core.NewApplier(timed, at, s.cfg.Limits)
	applyThrough := func(index uint64) error {
		for at.Index < index {
			entries, err := s.disk.log.Read(at.Index + 1)
			if err != nil {
				return err
			}
			at = applier.Apply(&core.Task{Entries: entries[:min(uint64(len(entries)), index-at.Index)]}, nil)
		}
		return nil
	}
	err = core.Catch(func() error {
		err := applyThrough(min(confirmed, last))
		endConfirmed()
		if err != nil || s.DropUnconfirmed {
			return err
		}
		return applyThrough(last)
	})
	if poisoned, ok := errors.AsType[*core.PoisonedError](err); ok {
		s.Poisoned = poisoned
	}
	return at, timed.last, err
}

// commitIndex returns the highest that a leader has noted in this log. Whoever has an entry has the same log up to
// there as its leader had, so that holds even if the entry itself was never committed.
func (s *Survivor) commitIndex() (committed uint64, err error) {
	var decoder wire.Decoder
	last := s.disk.recovered.Base.Index + uint64(len(s.disk.recovered.Entries))
	for next := s.disk.checkpoint.Index + 1; next <= last; {
		entries, err := s.disk.log.Read(next)
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			entry, _ := decoder.EntryInParts(e.Data, 1)
			committed = max(committed, entry.Committed)
		}
		next += uint64(len(entries))
	}
	return committed, nil
}

// Recover replaces the data with that of a new cluster, as Restore makes it, and keeps the old as unrecovered/.
// amend is given a copy of the checkpoint, and returns a machine whose changes are saved with it.
func (s *Survivor) Recover(amend func(rows Store) (Machine, error)) error {
	if _, err := s.cfg.FS.Stat(s.cfg.path("unrecovered")); err == nil {
		return fmt.Errorf("%s is the data from before an earlier recovery: move it away first", s.cfg.path("unrecovered"))
	}
	rows, export := io.Pipe()
	exported := make(chan struct{})
	go func() {
		defer close(exported)
		export.CloseWithError(s.export(export))
	}()
	defer s.cfg.FS.RemoveAll(s.cfg.path(restoring))
	var failure error
	err := restoreAside(s.cfg, rows, func(rows Store, _ Origin) (machine Machine) {
		machine, failure = amend(rows)
		return machine
	})
	rows.Close()
	<-exported
	closing := s.disk.close()
	s.disk = disk{}
	if err := errors.Join(err, failure, closing); err != nil {
		return err
	}
	if err := rename(s.cfg, "data", "unrecovered"); err != nil {
		return err
	}
	return rename(s.cfg, s.cfg.FS.PathJoin(restoring, "data"), "data")
}

// export writes the checkpoint as a backup.
func (s *Survivor) export(to io.Writer) error {
	if err := beginBackupOf(s.cfg.Home, to); err != nil {
		return err
	}
	write := func(kind link.Kind, payload []byte) error { return link.WriteFrame(to, kind, payload) }
	send := func(chunk core.Chunk) bool { return link.WriteChunk(chunk, write) == nil }
	if err := s.disk.store.Export(func(core.Position) bool { return true }, send); err != nil {
		return err
	}
	return link.WriteFrame(to, link.End, nil)
}

// timedMachine notes the leader's time of day in the last entry.
type timedMachine struct {
	Machine
	last time.Time
}

func (m *timedMachine) ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(uint64, *wire.Reply)) {
	m.last = time.UnixMilli(e.WallMs)
	m.Machine.ApplyInParts(e, parts, reply)
}
