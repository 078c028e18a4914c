//go:build integration

package pgdriver_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestAGatewayThatIsNeverRefusedMakesRoomBehindAPooler(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t)
	db.Run(t, "CREATE TABLE wallets AS SELECT 0 AS n")
	url := db.PgBouncer(t, "pool_mode = session", "default_pool_size = 6")
	start := func() *lab {
		l := newLab(t, db)
		l.url, l.connections = url, 16
		l.start("", statement("nap", "read", "SELECT pg_sleep(0.3)::text", ""), statement("deposit", "bufferable", "UPDATE wallets SET n = n + 1", ""))
		return l
	}
	reader, relay := start(), start()
	var full atomic.Bool
	var naps sync.WaitGroup
	for range 6 {
		call := reader.call("nap", "{}").Call
		naps.Go(func() {
			for reader.driver.Send(t.Context(), soon(), call).Kind == driver.Done && !full.Load() {
			}
		})
	}
	reader.await(func() bool {
		return db.Text(t, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'") == "6"
	})
	full.Store(true)
	naps.Wait()
	answered := make(chan driver.Answer, 1)
	batch := relay.batch(steps{relay.call("deposit", "{}")})
	go func() {
		_, answer := relay.driver.Decide(t.Context(), soon(), batch)
		answered <- answer
	}()
	relay.await(relay.driver.TakeRefusal)
	relay.await(func() bool {
		reader.driver.MakeRoom(true) // as a heartbeat's answer would
		return len(answered) > 0
	})
	if answer := <-answered; answer.Kind != driver.Done {
		t.Fatalf("the lane answers %v", answer)
	}
	relay.want("TABLE wallets", "1")
}
