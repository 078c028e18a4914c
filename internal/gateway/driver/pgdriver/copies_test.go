//go:build integration

package pgdriver_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

// wantWait fails if a commit is confirmed before one gives this reason for its wait.
func (l *lab) wantWait(reason string) {
	l.Helper()
	l.await(func() bool {
		answer := l.commitBriefly()
		if answer.Kind == driver.Done {
			l.Fatal("a commit is confirmed")
		}
		return strings.Contains(answer.Reason, reason)
	})
}

func (l *lab) wantMistake(text string) {
	l.Helper()
	l.wantIn(fmt.Sprint(l.driver.Check(l.Context(), l.catalog)), text)
}

func (l *lab) awaitSenders(db *pgtest.Database, count int) {
	l.await(func() bool {
		return db.Text(l, "SELECT count(*), count(replay_lsn) FROM pg_stat_replication") == fmt.Sprintf("%d,%[1]d", count)
	})
}

// follow has a standby stream from a server under a name, or from none.
func (l *lab) follow(standby, server *pgtest.Database, name string) {
	source := ""
	if server != nil {
		source = server.URL + "&application_name=" + name
	}
	standby.Run(l, "ALTER SYSTEM SET primary_conninfo = '"+source+"'")
	standby.Run(l, "SELECT pg_reload_conf()")
}

func TestACopyOfThePrimaryTakesNoCommit(t *testing.T) {
	p := startPair(t)
	first, second := p.lineTo(p.db), p.lineTo(p.standby)
	p.awaitHosts(first.address, second.address)
	p.wantConfirmed()
	p.driver.Close()
	copied := p.db.Copy(t)
	second.target.Store(copied)

	p.awaitHosts(second.address, first.address)
	p.wantWait("commits wait for host 1 of its url, which takes writes too")
	p.wantMistake("--write-recovery-conf")

	first.frozen.Store(p.db)
	p.db.URL += "&connect_timeout=2"
	p.awaitHosts(second.address, first.address)
	p.await(func() bool {
		return strings.Contains(p.driver.Prove(t.Context(), soon(), driver.Floor{}).Reason, "is a copy of another's server")
	})
	if got := copied.Text(t, "SELECT count(*) FROM sluice_calls"); got != "1" {
		t.Fatalf("the copy has %s answers, and was made with one", got)
	}

	p.awaitHosts(second.address) // as the refusal advises
	p.wantConfirmed()
}

func TestAPromotedServerGoesOnBesideItsOwnCopy(t *testing.T) {
	p := startPair(t)
	old := p.lineTo(p.db)
	p.awaitHosts(old.address, p.standby.Address)
	p.wantConfirmed()
	old.frozen.Store(p.db)
	p.promote()
	p.db = p.standby
	p.await(func() bool { return p.commitBriefly().Kind == driver.Done })
	copied := p.db.Copy(t)
	old.target.Store(copied)
	p.awaitHosts(old.address, p.db.Address)
	p.wantConfirmed()
	if got, before := p.db.Text(t, "SELECT count(*) FROM sluice_calls"), copied.Text(t, "SELECT count(*) + 1 FROM sluice_calls"); got != before {
		t.Fatalf("the primary has %s answers, want %s", got, before)
	}
}

func TestAStandbyThatIsAheadInAnotherHistoryConfirmsNothing(t *testing.T) {
	p := startPair(t)
	first := p.lineTo(p.db)
	p.awaitHosts(first.address, p.standby.Address)
	p.wantConfirmed()
	p.driver.Close()
	restored := p.db.Copy(t)
	for range 3 {
		p.db.Run(t, "UPDATE counter SET n = n; SELECT pg_switch_wal()")
	}
	p.awaitStandby()

	first.target.Store(restored)
	p.awaitHosts(first.address, p.standby.Address)
	p.wantWait("commits wait for host 2 of its url, which has replayed nothing")
	p.awaitHosts(first.address, restored.Standby(t).Address)
	p.wantConfirmed()
}

func TestAStandbyThatFollowsACopyOfThisRunConfirmsNothing(t *testing.T) {
	p := startPair(t)
	p.awaitHosts(p.db.Address, p.standby.Address)
	p.wantConfirmed()
	p.db.Run(t, "SELECT pg_create_physical_replication_slot('keeps_the_log', true)")
	p.follow(p.standby, nil, "")
	p.awaitSenders(p.db, 0)
	copied := p.db.Copy(t)
	for range 3 {
		copied.Run(t, "UPDATE counter SET n = n; SELECT pg_switch_wal()")
	}
	astray := copied.Standby(t)
	p.awaitHosts(p.db.Address, astray.Address)
	p.wantWait("does not stream from its primary")

	p.openReplication("true", "pg_receivewal")
	p.wantIn(p.driver.StoreAnswer(t.Context(), soon(), "beside a backup", nil).Reason, "does not stream from its primary")
	p.follow(p.standby, p.db, "sound")
	p.awaitHosts(p.db.Address, p.standby.Address, astray.Address)
	p.wantIn(p.driver.StoreAnswer(t.Context(), soon(), "beside a standby", nil).Reason, "does not stream from its primary")
}

// pg_upgrade keeps each row with its xmin, and starts again at timeline 1.
func TestAFailoverFollowsAMajorUpgrade(t *testing.T) {
	p := startPair(t)
	old := p.lineTo(p.db)
	p.db.Run(t, "INSERT INTO sluice_progress (lane, intent_id) VALUES ($1, txid_current())", "primary at "+old.address+" #1799557200.25 2 0")
	p.awaitHosts(old.address, p.standby.Address)
	p.wantConfirmed()
	old.frozen.Store(p.db)
	p.promote()
	p.await(func() bool { return p.commitBriefly().Kind == driver.Done })
}

// PostgreSQL's synchronous replication would confirm this commit.
func TestAnotherStandbyCannotAnswerForAListedOne(t *testing.T) {
	p := startPair(t)
	p.db.Standby(t)
	p.follow(p.standby, nil, "")
	p.awaitSenders(p.db, 1)
	p.requireStandby("*")
	p.awaitHosts(p.db.Address, p.standby.Address)
	p.wantWait("commits wait for host 2")
}

func TestNoOldPrimaryIsExemptAfterSluiceHasBeenRestored(t *testing.T) {
	p := startPair(t)
	old := p.lineTo(p.db)
	startGateway := func(restore uint64) {
		p.awaitHosts(p.standby.Address, old.address)
		p.driver.Consult(func(_ context.Context, timeline *wire.Timeline, _ bool) (*wire.Timeline, error) {
			timeline.Standbys, timeline.Restore = nil, restore
			return timeline, nil
		})
	}
	startGateway(7)
	p.wantConfirmed()
	p.driver.Close()
	old.frozen.Store(p.db)
	p.promote()
	startGateway(7)
	p.wantConfirmed()
	p.driver.Close()
	startGateway(8)
	p.wantSecondHostAwaited()
}

func TestAnOldPrimaryThatAnEarlierReleaseHasNotedStaysExempt(t *testing.T) {
	p := startPair(t)
	old := p.lineTo(p.db)
	old.frozen.Store(p.db)
	p.promote()
	p.standby.Run(t, "INSERT INTO sluice_progress (lane, intent_id) VALUES ($1, txid_current())", "primary at "+old.address+" #1799557200.25")
	p.awaitHosts(p.standby.Address, old.address)
	p.wantConfirmed()
}

func TestARoleThatCannotWriteNotesMayRead(t *testing.T) {
	p := startPair(t)
	p.db.Run(t, "CREATE ROLE app LOGIN IN ROLE pg_read_all_data")
	p.db.URL = strings.Replace(p.db.URL, "postgres@", "app@", 1)
	p.awaitHosts(p.db.Address, p.standby.Address)
	if answer := p.driver.Prove(t.Context(), soon(), driver.Floor{}); answer.Kind != driver.Done {
		t.Fatal(answer.Reason)
	}
}
