//go:build integration

package pgdriver_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// awaitHosts opens a driver whose commits wait for the standbys among these.
func (l *lab) awaitHosts(addresses ...string) {
	l.useHosts(addresses...)
	l.driver.AwaitStandbysIf(func() bool { return true })
}

func (l *lab) wantConfirmed() {
	l.Helper()
	if answer := l.driver.StoreAnswer(l.Context(), soon(), rand.Text(), nil); answer.Kind != driver.Done {
		l.Fatal(answer.Reason)
	}
}

func (l *lab) commitBriefly() driver.Answer {
	return l.driver.StoreAnswer(l.Context(), time.Now().Add(time.Second), rand.Text(), nil)
}

func TestAStandbyIsAwaitedOnceAnAddressHasMovedToIt(t *testing.T) {
	p := startPair(t)
	reader := p.lineTo(p.db)
	p.requireStandby("*") // since no address leads to it yet
	p.awaitHosts(p.db.Address, reader.address)
	p.wantConfirmed()
	p.requireStandby("")
	p.follow(p.standby, nil, "")
	reader.target.Store(p.standby) // and its connections to the primary stay open
	p.await(func() bool { return strings.Contains(p.commitBriefly().Reason, "commits wait for host 2") })
	reader.target.Store(p.db)
	p.wantConfirmed()
}

func TestANewGatewayAwaitsAnOldPrimaryThatHasRejoined(t *testing.T) {
	p := startPair(t)
	rejoined := p.lineTo(p.standby)
	row := "primary at " + rejoined.address
	p.db.Run(t, "INSERT INTO sluice_progress (lane, intent_id) VALUES ($1, txid_current())", row)
	p.awaitHosts(p.db.Address, rejoined.address)
	p.driver.Prove(t.Context(), soon(), driver.Floor{}) // and it commits nothing
	p.await(func() bool { return p.db.Text(t, "SELECT count(*) FROM sluice_progress WHERE lane = $1", row) == "0" })
	p.driver.Close()
	rejoined.frozen.Store(p.standby)
	p.awaitHosts(p.db.Address, rejoined.address)
	p.wantSecondHostAwaited()
}

func (l *lab) wantSecondHostAwaited() {
	l.await(func() bool {
		answer := l.commitBriefly()
		if answer.Kind == driver.Done {
			l.Fatal("a commit is confirmed without the standby")
		}
		return strings.Contains(answer.Reason, "commits wait for host 2")
	})
}

func TestAStandbyThatAdmitsNobodyNewStillConfirmsCommits(t *testing.T) {
	for _, change := range []string{"CONNECTION LIMIT 0", "NOLOGIN"} {
		t.Run(change, func(t *testing.T) {
			p := startPair(t)
			p.db.Run(t, "CREATE ROLE app LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO app")
			var refusals atomic.Int64
			tapped, err := url.Parse(p.standby.Tap(t, func(data []byte, toServer bool) bool {
				if !toServer && bytes.Contains(data, []byte("FATAL")) {
					refusals.Add(1)
				}
				return true
			}))
			p.must(err)
			p.db.URL = strings.Replace(p.db.URL, tapped.User.String()+"@", "app@", 1)
			p.awaitHosts(p.db.Address, tapped.Host)
			p.wantConfirmed()
			refusals.Store(0)
			p.db.Run(t, "ALTER ROLE app "+change)
			p.await(func() bool { return refusals.Load() >= 3 })
			p.wantConfirmed()
		})
	}
}

func TestARestoredDumpExemptsOnlyAHostThatWasExemptJustBefore(t *testing.T) {
	p := startPair(t)
	old := p.lineTo(p.db)
	p.awaitHosts(p.standby.Address, old.address)
	p.wantConfirmed()
	dump := p.db.DumpSQL(t, "--clean", "--table=sluice_progress")
	old.frozen.Store(p.db)
	p.promote()
	p.db = p.standby
	restart := func() {
		p.driver.Close()
		p.awaitHosts(p.db.Address, old.address)
	}
	prove := func() {
		p.await(func() bool { return p.driver.Prove(t.Context(), soon(), driver.Floor{}).Kind == driver.Done })
	}
	restore := func() {
		prove()
		p.must(p.db.Psql(t, strings.NewReader(dump)))
		prove()
	}

	restart()
	restore()
	p.db.Run(t, "VACUUM FULL sluice_progress")
	restart()
	p.wantConfirmed()

	p.db.Run(t, "DELETE FROM sluice_progress WHERE starts_with(lane, $1)", "primary at "+old.address) // another gateway has seen it return
	restore()
	p.wantSecondHostAwaited()
	restart()
	p.wantSecondHostAwaited()
}

func TestANoteFromABaseBackupExemptsNoHostThatHasRejoined(t *testing.T) {
	p := startPair(t)
	rejoined := p.lineTo(p.standby)
	var standbys atomic.Pointer[[]uint64]
	standbys.Store(new([]uint64))
	startGateway := func() {
		p.awaitHosts(p.db.Address, rejoined.address)
		p.driver.Consult(func(_ context.Context, timeline *wire.Timeline, _ bool) (*wire.Timeline, error) {
			if len(timeline.Standbys) > 0 {
				standbys.Store(&timeline.Standbys)
			}
			return &wire.Timeline{System: timeline.System, Number: timeline.Number, Standbys: *standbys.Load()}, nil
		})
	}
	startGateway()
	p.driver.Prove(t.Context(), soon(), driver.Floor{}) // and it commits nothing
	p.await(func() bool { return len(*standbys.Load()) > 0 })
	p.driver.Close()

	rejoined.frozen.Store(p.standby)
	p.db.Run(t, "INSERT INTO sluice_progress (lane, intent_id) VALUES ($1, txid_current())", "primary at "+rejoined.address)
	startGateway()
	p.wantSecondHostAwaited()
}

func TestADriverMissesASilentStandbyButNoOldPrimary(t *testing.T) {
	p := startPair(t)
	old, standby := p.lineTo(p.db), p.lineTo(p.standby)
	p.awaitHosts(old.address, standby.address)
	p.wantConfirmed()
	standby.frozen.Store(p.standby)
	p.await(p.driver.MissesAStandby)
	standby.frozen.Store(nil)
	p.await(func() bool { return !p.driver.MissesAStandby() })
	old.frozen.Store(p.db)
	p.promote()
	p.await(func() bool { return p.commitBriefly().Kind == driver.Done && old.swallowed.Load() > 6 })
	if p.driver.MissesAStandby() {
		t.Fatal("it misses the old primary")
	}
}

func TestAStandbyAnswersUnderASerializableDefault(t *testing.T) {
	p := startPair(t)
	p.db.Run(t, "CREATE ROLE app LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO app; ALTER ROLE app SET default_transaction_isolation = serializable")
	p.awaitStandby()
	p.db.URL = strings.Replace(p.db.URL, "postgres@", "app@", 1)
	p.awaitHosts(p.db.Address, p.standby.Address)
	p.wantConfirmed()
}
