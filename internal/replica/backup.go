package replica

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/store"
	"sluice/internal/replica/wal"
)

// A backup is this line, a homeText if it is of an added home, and then a checkpoint as Chunk frames and an End, which has a backupEnd.
const backupText = "sluice backup %d, taken at %d\n"

// maxCheckpointAge is a generous bound on how old the checkpoint of a replica that has caught up can be.
const maxCheckpointAge = time.Minute

// Backup copies a checkpoint of the replica at addr, which must have a leader and have caught up.
// It has the replica take one with all that the leader's log has now.
func Backup(ctx context.Context, addr string, secure *tls.Config, to io.Writer) error {
	return BackupWithNotice(ctx, addr, secure, 0, to, func() {})
}

// BackupWithNotice is Backup, and calls fixed once it is settled which checkpoint is being copied.
// Unless cluster is 0, the replica must have it as its Status.Cluster, which tells one group's data from all others.
func BackupWithNotice(ctx context.Context, addr string, secure *tls.Config, cluster uint64, to io.Writer, fixed func()) error {
	members, err := AskMembers(ctx, addr, secure)
	if err != nil {
		return err
	}
	conn, status, err := link.Dial(ctx, addr, secure, link.Greeting{Role: link.Backup})
	if err != nil {
		return err
	}
	defer conn.Close()
	if !status.CaughtUp {
		return fmt.Errorf("replica %d has no leader or has not caught up, so its data may be old; "+
			"if the others are lost for good, see `sluice recover`", status.ID)
	}
	if cluster != 0 && status.Cluster != cluster {
		return fmt.Errorf("%s leads to a replica of another group: see `sluice homes`", addr)
	}
	head := backupHead(time.Now(), status.Home)
	if _, err := io.WriteString(to, head); err != nil {
		return err
	}
	for empty := true; ; {
		kind, payload, err := conn.Read()
		switch {
		case err != nil:
			return fmt.Errorf("replica %d broke off the backup, as it does unless it reaches the leader and a majority: %w", status.ID, err)
		case kind != link.End && len(payload) > 0 && empty:
			empty = false
			fixed()
		case kind == link.End && empty:
			return fmt.Errorf("replica %d has not saved a checkpoint yet: try again in a few seconds", status.ID)
		case kind == link.End:
			payload, _ = json.Marshal(backupEnd{Head: head, Cluster: members.Cluster}) // of two strings
		}
		if err := link.WriteFrame(to, kind, payload); err != nil || kind == link.End {
			return err
		}
	}
}

// BeginBackup writes the head of a backup of the orderer that is taken now.
func BeginBackup(to io.Writer) error { return beginBackupOf(0, to) }

func beginBackupOf(home uint32, to io.Writer) error {
	_, err := io.WriteString(to, backupHead(time.Now(), home))
	return err
}

func backupHead(taken time.Time, home uint32) string {
	return fmt.Sprintf(backupText, diskVersion, taken.Unix()) + homeLine(home)
}

// backupEnd is in a backup's last frame, where earlier releases neither write nor read anything.
type backupEnd struct {
	Head    string // again, since only frames have a checksum, and a later date would let expired keys be resent
	Cluster string // its name
}

// Origin says where a backup comes from.
type Origin struct {
	Taken   time.Time // a time before its checkpoint
	Cluster *string   // its name, or nil if the backup does not say
}

// originOf takes what a backup's head says, and the payload of its last frame.
func originOf(taken time.Time, home uint32, last []byte) (Origin, error) {
	origin := Origin{Taken: taken.Add(-maxCheckpointAge)}
	if len(last) == 0 {
		return origin, nil
	}
	var end backupEnd
	if json.Unmarshal(last, &end) != nil || end.Head != backupHead(taken, home) {
		return origin, errors.New("the backup's first lines are damaged")
	}
	origin.Cluster = &end.Cluster
	return origin, nil
}

// ReadBackupHead reads the head of a backup, and returns when that was taken, and of which group, as in Config.Home.
func ReadBackupHead(from *bufio.Reader) (taken time.Time, home uint32, err error) {
	var version, takenAt int64
	if _, err := fmt.Fscanf(from, backupText, &version, &takenAt); err != nil || version != diskVersion {
		return taken, 0, fmt.Errorf("this is not a backup in format %d", diskVersion)
	}
	home, err = readHomeLine(from)
	return time.Unix(takenAt, 0), home, err
}

func (s *server) sendBackup(conn *link.Conn) error {
	var own Status
	if !s.check(func() bool { s.tellStatus(conn); own = s.node.Status(); return true }) {
		return nil
	}
	drained := make(chan struct{})
	go func() { conn.Drain(); close(drained) }()
	last, known := endOfLog(append(s.askPeers(own.Cluster), own), len(s.peers)+1)
	if !known {
		return nil
	}
	err := s.exportAfter(last, conn)
	if errors.Is(err, store.ErrInterrupted) {
		return nil
	} else if err != nil {
		return err
	}
	_ = conn.Write(link.End, link.Bytes(nil)) // the other side notices a failure
	<-drained
	return nil
}

// askPeers returns the status of each other replica that answers, and has that cluster's data.
func (s *server) askPeers(cluster uint64) (statuses []Status) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range s.peers {
		asking.Go(func() {
			status, err := Ask(s.ctx, s.cfg.Locate(p.id), s.cfg.TLS)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && status.ID == p.id && status.Cluster == cluster {
				statuses = append(statuses, status)
			}
		})
	}
	asking.Wait()
	return statuses
}

// endOfLog returns an index that no entry was confirmed beyond, when the replicas were asked. A replica's own log
// does not show that: entries may be on their way to a follower, and a leader may have been deposed unawares.
func endOfLog(statuses []Status, replicas int) (last uint64, known bool) {
	var term uint64
	for _, status := range statuses {
		term = max(term, status.Term)
	}
	leader := slices.IndexFunc(statuses, func(s Status) bool { return s.Leading && s.Term == term })
	if leader < 0 || len(statuses) <= replicas/2 {
		return 0, false
	}
	return statuses[leader].Last, true
}

// exportAfter sends the first checkpoint that includes an entry. An earlier one would lack workflows
// that were confirmed before the backup began, and after a restore their ids would repeat their effects.
func (s *server) exportAfter(index uint64, conn *link.Conn) error {
	ctx, cancel := context.WithTimeout(s.ctx, maxCheckpointAge)
	defer cancel()
	if s.machine.acquire() {
		s.machine.applier.CheckpointAfter(index)
		s.machine.release()
	}
	for ctx.Err() == nil {
		tooOld := false
		err := s.disk.store.Export(func(at core.Position) bool {
			tooOld = at.Index < index
			return !tooOld
		}, s.paced(conn))
		if !tooOld {
			return err
		}
		select {
		case <-conn.Done():
			cancel()
		default:
			pause(ctx, core.TickEvery)
		}
	}
	return store.ErrInterrupted
}

// Restore makes a backup the data of replica cfg.ID, in a new cluster that replicas
// with empty disks can join and those of the old cluster cannot. cfg.Dir must have no data.
//
// amend is given the rows and their origin, and returns a machine whose changes are saved with them.
func Restore(cfg Config, from io.Reader, amend func(rows Store, origin Origin) Machine) error {
	cfg = cfg.withDefaults()
	lock, err := lockDir(cfg)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := cfg.FS.Stat(cfg.path("data")); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s has data already: move it away first", cfg.Dir), err)
	}
	defer cfg.FS.RemoveAll(cfg.path(restoring))
	if err := restoreAside(cfg, from, amend); err != nil {
		return err
	}
	// cfg.Dir may be new too, and a loss of power would take it away with all that is in it.
	return errors.Join(rename(cfg, cfg.FS.PathJoin(restoring, "data"), "data"), wal.SyncDir(cfg.FS, cfg.FS.PathDir(cfg.Dir)))
}

// Found makes cfg.Dir the first disk of a new cluster, which replicas with empty disks can join.
// Unlike Config.Found it acts once, so it cannot found a second cluster when every disk has been lost.
func Found(cfg Config) error {
	var empty bytes.Buffer
	if err := errors.Join(beginBackupOf(cfg.Home, &empty), link.WriteFrame(&empty, link.End, nil)); err != nil {
		return err
	}
	return Restore(cfg, &empty, func(rows Store, _ Origin) Machine { return cfg.Load(rows) })
}

// restoring is where new data is built, so that a restore that fails leaves nothing that could be started.
const restoring = "restoring"

func restoreAside(cfg Config, from io.Reader, amend func(Store, Origin) Machine) error {
	aside := cfg
	aside.Dir = cfg.path(restoring)
	if err := errors.Join(cfg.FS.RemoveAll(aside.Dir), cfg.FS.MkdirAll(aside.Dir, 0o700)); err != nil {
		return err
	}
	d, err := openDisk(aside)
	if err != nil {
		return err
	}
	err = core.Catch(func() error { return d.restore(cfg.Home, bufio.NewReader(from), amend) })
	return errors.Join(err, d.close())
}

func (d disk) restore(home uint32, from *bufio.Reader, amend func(Store, Origin) Machine) error {
	taken, of, err := ReadBackupHead(from)
	if err != nil {
		return err
	}
	if of != home {
		return fmt.Errorf("this is a backup of %s, and not of %s", GroupName(of), GroupName(home))
	}
	start := core.Position{Term: 1, Index: 1}
	incoming, err := d.store.Import()
	if err != nil {
		return err
	}
	var last []byte
	read := func() (kind link.Kind, _ []byte, err error) {
		kind, last, err = link.ReadFrame(from)
		return kind, last, err
	}
	switch whole, err := receiveRows(read, incoming, start); {
	case err != nil:
		return errors.Join(fmt.Errorf("cannot store the backup's data: %w", err), incoming.Discard())
	case !whole:
		return errors.Join(errors.New("the backup is cut short or damaged"), incoming.Discard())
	}
	origin, err := originOf(taken, of, last)
	if err != nil {
		return errors.Join(err, incoming.Discard())
	}
	if _, err := d.store.Install(); err != nil {
		return err
	}
	machine := amend(d.store, origin)
	changes := &core.Checkpoint{At: start}
	for machine.StartCheckpoint(changes.Rows.Put); !machine.StepCheckpoint(1 << 20); {
	}
	if err := d.store.Save(changes); err != nil {
		return err
	}
	return d.log.Append(&core.Write{Promise: core.Promise{Cluster: rand.Uint64() | 1, Term: start.Term}, Prev: start, Reset: true})
}
