package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/store"
	"sluice/internal/transport/socket"
)

type (
	// Machine is the deterministic state machine that the log drives.
	Machine = core.Machine
	// Store is the last checkpoint.
	Store = core.Store
	// Status is what a replica says about itself.
	Status = core.Status
)

// The defaults of Config.
const (
	DefaultCacheBytes = 96 << 20
	DefaultCopyRate   = 100 << 20
)

// Config describes one replica.
type Config struct {
	Cluster  string // its name, which the disk remembers along with the ids in Peers
	Home     uint32 // its group: an added home, or 0 for the orderer. The disk remembers that too
	ID       uint64
	Dir      string
	Listen   string            // for peers and gateways alike
	Listener net.Listener      // used instead of Listen if set; Run closes it
	Peers    map[uint64]string // every replica; this one's own entry is optional

	// Found lets this replica start a new cluster, if every replica's disk is
	// empty. It does nothing when any of them has data.
	Found bool
	// MayFound, if set, can refuse an operator's FoundRunning, though every replica is empty.
	MayFound func(context.Context) error
	// TrustDisk is an operator's word to start without hearing from a dead
	// replica. If this disk is older than it should be, what only the dead
	// replica had is lost.
	TrustDisk bool

	// Load rebuilds the machine from a checkpoint, which is empty at first.
	Load func(Store) Machine

	// The rest is optional.

	// Vet may refuse a checkpoint, by panicking as Load would. It runs before the replica votes or writes, and must be quick.
	Vet func(Store)
	// Tap is for measurements.
	Tap Tap

	Locate     func(id uint64) string // where a peer is now, asked at each dial; by default, its entry in Peers
	TLS        *tls.Config            // used to accept and to dial
	Logger     *slog.Logger
	FS         vfs.FS
	Limits     core.Limits
	CacheBytes int64 // for reading the checkpoint
	// Files is the replica's share of the open files of a process that does more. Half are for the checkpoint's
	// tables, and a quarter for the connections that it accepts. The default is the whole limit of the process.
	Files int
	// CopyRate bounds the bytes a second of a snapshot or a backup, which share the disk and the network with the log.
	CopyRate int64
}

func (cfg Config) withDefaults() Config {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default()).With("replica", cfg.ID)
	cfg.FS = cmp.Or(cfg.FS, vfs.Default)
	cfg.Limits = cmp.Or(cfg.Limits, core.DefaultLimits())
	cfg.CacheBytes = cmp.Or(cfg.CacheBytes, DefaultCacheBytes)
	cfg.CopyRate = cmp.Or(cfg.CopyRate, DefaultCopyRate)
	cfg.Files = cmp.Or(cfg.Files, socket.FileLimit())
	cfg.Peers = maps.Clone(cfg.Peers)
	delete(cfg.Peers, cfg.ID)
	if cfg.Locate == nil {
		cfg.Locate = func(id uint64) string { return cfg.Peers[id] }
	}
	return cfg
}

// Run serves until ctx ends, when it hands over any leadership and returns nil,
// or until the disk fails. Damaged data is set aside and rebuilt from the peers.
func Run(ctx context.Context, cfg Config) error {
	cfg = cfg.withDefaults()
	err := run(ctx, cfg)
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("replica %d stopped because the disk of %s is full: %w", cfg.ID, cfg.Dir, err)
	} else if err != nil {
		return fmt.Errorf("replica %d: %w", cfg.ID, err)
	}
	return nil
}

func run(ctx context.Context, cfg Config) (err error) {
	if cfg.Listener == nil {
		if cfg.Listener, err = net.Listen("tcp", cfg.Listen); err != nil {
			return err
		}
	}
	defer cfg.Listener.Close()
	if cfg.Dir == "" || cfg.Load == nil {
		return errors.New("the configuration needs Dir and Load")
	}
	lock, err := lockDir(cfg)
	if err != nil {
		return err
	}
	defer lock.Close()

	accepting, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	sockets := make(chan net.Conn)
	go accept(accepting, cfg.Listener, sockets)
	for {
		err := serve(ctx, cfg, sockets)
		if !errors.Is(err, core.ErrDamaged) || len(cfg.Peers) == 0 {
			return err
		}
		cfg.Logger.Error("setting damaged data aside, to rebuild it from the other replicas", "error", err)
		if err := setAside(cfg); err != nil {
			return err
		}
		if errors.Is(err, store.ErrStillOpen) {
			return fmt.Errorf("start it again to rebuild its data: %w", err)
		}
	}
}

// Ask returns the status of the replica at addr.
func Ask(ctx context.Context, addr string, secure *tls.Config) (Status, error) {
	conn, status, err := link.Dial(ctx, addr, secure, link.Greeting{Role: link.Watch})
	if err == nil {
		conn.Close()
	}
	return status, err
}
