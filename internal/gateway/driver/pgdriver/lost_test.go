//go:build integration

package pgdriver_test

import (
	"slices"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestAnExpiredKeyIsMissedUnlessALaterCallMayHaveDeletedIt(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.open()
	keys := []driver.Key{{Name: "expired", EndsWallMs: time.Now().Add(-time.Hour).UnixMilli()}, {Name: "live", EndsWallMs: time.Now().Add(time.Hour).UnixMilli()}}
	for _, want := range [][]string{{"expired", "live"}, {"live"}} {
		if answer := l.driver.StoreAnswer(t.Context(), soon(), "other", nil); answer.Kind != driver.Done {
			t.Fatal(answer.Reason)
		}
		if len(want) == 2 {
			l.db.Run(t, "UPDATE sluice_calls SET expires = now() - interval '2 hours'")
		}
		if got, answer := l.driver.Unanswered(t.Context(), soon(), keys); !slices.Equal(got, want) {
			t.Errorf("%v are missed, want %v: %s", got, want, answer.Reason)
		}
	}
}
