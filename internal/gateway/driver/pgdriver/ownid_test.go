//go:build integration

package pgdriver_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestNoSessionIsUsedOnAnotherServicesDatabase(t *testing.T) {
	t.Parallel()
	const refusal = "service s leads to the database of service owner"
	for name, moves := range map[string]bool{"after its address has moved": true, "once the log has that id": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			owner, l := newLab(t, pgtest.Start(t)), newLab(t, pgtest.Start(t))
			owner.start(stockSchema, stockConfig)
			owner.one("accepted", owner.add("stock/a", 1))
			id, _ := owner.driver.ID(t.Context(), soon(), true)
			address := l.lineTo(l.db)
			l.start(stockSchema, stockConfig)
			l.useHosts(address.address)
			var isLogged atomic.Bool
			l.driver.KeepOff(func(_ context.Context, found uint64) (string, error) {
				return map[bool]string{true: "owner"}[found == id && isLogged.Load()], nil
			})
			if isLogged.Store(moves); moves {
				l.wantRecord("stock/a", `{"n":100}`)
				address.target.Store(owner.db)
				l.db.Run(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name LIKE 'sluice%'")
			} else {
				address.target.Store(owner.db)
				l.wantRecord("stock/a", `{"n":101}`)
				isLogged.Store(true)
				_, answer := l.driver.ID(t.Context(), soon(), false)
				l.wantIn(answer.Reason, refusal)
			}
			awaitRefusal := func() {
				l.await(func() bool {
					answer := l.driver.Load(t.Context(), soon(), l.catalog.Records["stock"], "a")
					if answer.Kind != driver.Retry {
						t.Fatalf("got %+v", answer)
					}
					return strings.Contains(answer.Reason, refusal)
				})
			}
			awaitRefusal()
			owner.db.Run(t, "DELETE FROM sluice_progress WHERE lane LIKE 'id #%'") // as a restore may
			awaitRefusal()
		})
	}
}

func TestAPromiseCanBeEndedWhileTheIDIsLocked(t *testing.T) {
	runAll(t, map[string]func(*lab){"by a new gateway": func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.prepare("accepted", 1, l.add("stock/a", 1))
		l.outsider("LOCK sluice_progress")
		l.open()
		l.driver.KeepOff(func(context.Context, uint64) (string, error) { return "", nil })
		_, _, err := l.driver.ReleasePromises(l.Context(), 0)
		l.must(err)
		l.want(preparedKinds, "")
	}})
}
