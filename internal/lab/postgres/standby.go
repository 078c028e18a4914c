package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"sluice/internal/lab/cluster"
)

// Hosts has the address of a database's primary, and then that of its standby if it has one.
type Hosts []string

// URL connects as the superuser.
func (h Hosts) URL() string {
	return "postgres://postgres@" + strings.Join(h, ",") + "/postgres?sslmode=disable"
}

// WritableURL is for the lab's own connections. It tries the standby first, which says at once
// whether it has been promoted, whereas a frozen primary says nothing.
func (h Hosts) WritableURL() string {
	standbyFirst := slices.Clone(h)
	slices.Reverse(standbyFirst)
	return standbyFirst.URL() + "&target_session_attrs=read-write&connect_timeout=5"
}

const (
	isFilled   = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL)"
	hasStandby = "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')"
)

// AwaitReady waits until the primary has been filled, and its commits wait for the standby if it has one.
func (h Hosts) AwaitReady(ctx context.Context) error {
	if len(h) > 1 {
		return h.await(ctx, h[:1].URL(), hasStandby)
	}
	return h.await(ctx, h.URL(), isFilled)
}

// AwaitWritable waits until one of the servers takes writes. It asks each on its own, since one may be frozen.
func (h Hosts) AwaitWritable(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(h))
	for _, addr := range h {
		go func() { answers <- h.await(ctx, Hosts{addr}.URL(), "SELECT NOT pg_is_in_recovery()") }()
	}
	return <-answers
}

func (h Hosts) await(ctx context.Context, url, question string) error {
	const patience = 10 * time.Minute
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("PostgreSQL at %s was not ready within %v", h, patience))
	defer cancel()
	for {
		var ready bool
		failure := connected(ctx, url, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, question).Scan(&ready) })
		if ready {
			return nil
		}
		if err := cluster.Sleep(ctx, 100*time.Millisecond); err != nil {
			return errors.Join(err, failure)
		}
	}
}

// Follow starts a new server as the synchronous standby of a primary. It waits for the primary
// to be filled. Nothing else may have written to the primary yet.
func (s *Server) Follow(ctx context.Context, primary string) error {
	url := Hosts{primary}.URL()
	if err := (Hosts{primary}).AwaitReady(ctx); err != nil {
		return err
	}
	if err := s.run("pg_basebackup", "--dbname", url, "--write-recovery-conf", "--checkpoint", "fast", "--no-manifest"); err != nil {
		return err
	}
	if err := s.copySlot(ctx, url); err != nil {
		return err
	}
	if err := s.Start(ctx); err != nil {
		return err
	}
	// The backup lacks this setting, so the standby runs alone once it is promoted.
	if err := execute(ctx, url, "ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()"); err != nil {
		return err
	}
	return Hosts{primary, s.Addr}.AwaitReady(ctx)
}

// copySlot lets [WriteLog] read the whole run from the promoted standby. A backup leaves slots out, and one made
// after the promotion would miss the first commits. The slot is made anew, since the backup has no older log.
func (s *Server) copySlot(ctx context.Context, primaryURL string) error {
	const file = "pg_replslot/checker/state"
	if err := execute(ctx, primaryURL, "SELECT pg_drop_replication_slot('checker')", createSlot); err != nil {
		return err
	}
	return connected(ctx, primaryURL, func(conn *pgx.Conn) error {
		var state []byte
		if err := conn.QueryRow(ctx, "SELECT pg_read_binary_file($1)", file).Scan(&state); err != nil {
			return err
		}
		path := filepath.Join(s.data, file)
		return errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, state, 0o600), own(filepath.Dir(path)), own(path))
	})
}

// Promote makes a standby take writes, and returns once it does.
func (s *Server) Promote(ctx context.Context) error {
	return connected(ctx, s.URL, func(conn *pgx.Conn) error {
		var promoted bool
		if err := conn.QueryRow(ctx, "SELECT pg_promote()").Scan(&promoted); err != nil || promoted {
			return err
		}
		return fmt.Errorf("the standby was not promoted within a minute: see %s", s.logPath)
	})
}
