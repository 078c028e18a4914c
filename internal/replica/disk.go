package replica

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica/core"
	"sluice/internal/replica/store"
	"sluice/internal/replica/wal"
)

// A replica's directory holds:
//
//	LOCK
//	data/FORMAT       the version of all below, and whose it is
//	data/MEMBERS      its cluster's name, and the ids of all the replicas
//	data/MEMBERS.sum  the checksum of that
//	data/INCOMPLETE   there from when the disk was empty until it has caught up
//	data/log/         package wal
//	data/checkpoint/  package store
//	history/          details of workflows, if any have been recorded. Nothing depends on them
//	damaged/          the last data/ that was set aside
//	unrecovered/      the data/ from before the last Recover
const (
	diskVersion = 3
	formatText  = "sluice format %d, replica %d\n"
	homeText    = "home %d\n" // follows that on the disk of an added home
)

type disk struct {
	log        *wal.Log
	recovered  core.Recovered
	store      *store.Store
	checkpoint core.Position
}

func (cfg Config) path(names ...string) string {
	return cfg.FS.PathJoin(append([]string{cfg.Dir}, names...)...)
}

func lockDir(cfg Config) (io.Closer, error) {
	if err := cfg.FS.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := cfg.FS.Lock(cfg.path("LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s, which another replica may be using: %w", cfg.Dir, err)
	}
	return lock, nil
}

func openDisk(cfg Config) (d disk, err error) {
	if _, err := cfg.FS.Stat(cfg.path("data")); errors.Is(err, fs.ErrNotExist) {
		if err := format(cfg); err != nil {
			return d, err
		}
	}
	if err = checkFormat(cfg); err == nil {
		segmentSize := int(min(cfg.Limits.Tail/4, 16<<20))
		d.log, d.recovered, err = wal.Open(cfg.FS, cfg.path("data", "log"), segmentSize)
	}
	if err == nil {
		d.store, d.checkpoint, err = store.Open(store.Config{
			FS: cfg.FS, Dir: cfg.path("data", "checkpoint"), CacheBytes: cfg.CacheBytes, Logger: cfg.Logger,
			MaxOpenTables: cfg.Files / 2,
		})
		if err != nil {
			err = errors.Join(err, d.log.Close())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", core.ErrDamaged, err)
	}
	return d, err
}

func (d disk) close() error { return errors.Join(d.log.Close(), d.store.Close()) }

// format makes an empty data directory, which appears whole or not at all.
func format(cfg Config) error {
	for _, name := range []string{"log", "checkpoint"} {
		if err := cfg.FS.MkdirAll(cfg.path("new", name), 0o700); err != nil {
			return err
		}
	}
	file, err := cfg.FS.Create(cfg.path("new", "FORMAT"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, fmt.Sprintf(formatText, diskVersion, cfg.ID)+homeLine(cfg.Home))
	if err := errors.Join(err, file.Sync(), file.Close(), wal.SyncDir(cfg.FS, cfg.path("new"))); err != nil {
		return err
	}
	return errors.Join(rename(cfg, "new", "data"), wal.SyncDir(cfg.FS, cfg.FS.PathDir(cfg.Dir)))
}

func checkFormat(cfg Config) error {
	path := cfg.path("data", "FORMAT")
	file, err := cfg.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var version, id uint64
	switch _, err := fmt.Fscanf(file, formatText, &version, &id); {
	case err != nil:
		return fmt.Errorf("%s: %w: %w", path, core.ErrDamaged, err)
	case version != diskVersion:
		return fmt.Errorf("%s has format %d, and this program reads format %d: let the build that wrote it deliver "+
			"all that it owes, and found a new cluster on empty directories", cfg.Dir, version, diskVersion)
	case id != cfg.ID:
		return fmt.Errorf("%s belongs to replica %d", cfg.Dir, id)
	}
	// The orderer's machine would take a home's effects for its own, and have them delivered.
	home, err := readHomeLine(bufio.NewReader(file))
	if err == nil && home != cfg.Home {
		return fmt.Errorf("%s belongs to %s, and not to %s: correct --home or --data", cfg.Dir, GroupName(home), GroupName(cfg.Home))
	}
	return err
}

// GroupName names a cluster's group for an operator.
func GroupName(home uint32) string {
	if home == 0 {
		return "the orderer"
	}
	return fmt.Sprint("home ", home)
}

func homeLine(home uint32) string {
	if home == 0 {
		return ""
	}
	return fmt.Sprintf(homeText, home)
}

// readHomeLine reads what homeLine returned, and nothing else.
func readHomeLine(from *bufio.Reader) (home uint32, err error) {
	next, err := from.Peek(len("home "))
	if string(next) == "home " {
		_, err = fmt.Fscanf(from, homeText, &home)
	} else if errors.Is(err, io.EOF) {
		err = nil
	}
	return home, err
}

func setAside(cfg Config) error {
	if err := cfg.FS.RemoveAll(cfg.path("damaged")); err != nil {
		return err
	}
	return rename(cfg, "data", "damaged")
}

// wasDamaged tells a disk that lost its data from one that never had any.
func wasDamaged(cfg Config) bool {
	_, err := cfg.FS.Stat(cfg.path("damaged"))
	return err == nil
}

func rename(cfg Config, from, to string) error {
	if err := cfg.FS.Rename(cfg.path(from), cfg.path(to)); err != nil {
		return err
	}
	return wal.SyncDir(cfg.FS, cfg.Dir)
}
