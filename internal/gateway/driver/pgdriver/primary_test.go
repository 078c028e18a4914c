//go:build integration

package pgdriver_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// pair is a primary and its standby, behind an address that leads to either.
type pair struct {
	*lab
	standby *pgtest.Database
	target  atomic.Pointer[pgtest.Database]
}

func startPair(t *testing.T) *pair {
	t.Parallel()
	p := &pair{lab: newLab(t, pgtest.Start(t))}
	p.unrationed = true
	p.target.Store(p.db)
	p.url = strings.Replace(p.url, p.db.Address, p.pooler(false, func() string { return p.target.Load().Address }), 1)
	p.start("CREATE TABLE counter AS SELECT 0 AS n;"+gateSchema, gateConfig, statement("get", "read", "SELECT n FROM counter", ""),
		statement("set", "bufferable", "UPDATE counter SET n = 1", ""), statement("bump", "irreversible", "UPDATE counter SET n = n + 1", ""))
	p.one("accepted", p.call("nothing", "{}"))
	p.standby = p.db.Standby(t)
	return p
}

func (p *pair) promote() { p.standby.Run(p, "SELECT pg_promote()") }

// overwrite has a workflow read 0 and store 1, while another program adds 100 between the lane's first read and its write.
func (p *pair) overwrite() {
	answer := p.inBackground(p.batch(steps{p.read("get"), p.call("wait", "{}"), p.call("set", "{}")}))
	p.awaitLongGate()
	p.db.Run(p, "UPDATE counter SET n = n + 100")
	p.openGate()
	verdicts, _ := answer()
	p.wantVerdicts(verdicts, "stale")
	p.want("TABLE counter", "100")
}

func TestAMomentOnAStandbyLosesNoUpdate(t *testing.T) {
	p := startPair(t)
	p.standby.Run(p, "SELECT pg_wal_replay_pause()")
	p.target.Store(p.standby)
	detour := p.driver.Send(p.Context(), soon(), p.call("get", "{}").Call)
	p.target.Store(p.db)
	p.overwrite()
	p.wantIn(detour.Reason, "the url must reach the primary")
}

func TestAMomentOnAStandbyDelaysNoLaterStatement(t *testing.T) {
	p := startPair(t)
	for _, try := range []struct {
		server *pgtest.Database
		want   driver.Kind
	}{{p.standby, driver.Retry}, {p.db, driver.Done}} {
		p.target.Store(try.server)
		if answer := p.driver.Send(p.Context(), soon(), p.call("bump", "{}").Call); answer.Kind != try.want {
			t.Fatalf("got %+v", answer)
		}
	}
	p.want("TABLE counter", "1")
}

func TestAListOfHostsPassesOverAStandby(t *testing.T) {
	p := startPair(t)
	p.url = strings.Replace(p.db.URL, "@", "@"+p.standby.Address+",", 1)
	p.open()
	p.one("accepted", p.call("set", "{}"))
	p.want("TABLE counter", "1")
}

func TestThePoolLeavesAnOldPrimaryThatTheLaneHasLeft(t *testing.T) {
	p := startPair(t)
	p.read("get")
	p.promote()
	p.target.Store(p.standby)
	p.db, p.grant = p.standby, 2 // a new grant has a new session
	p.overwrite()
}

func TestTheLaneLeavesAnOldPrimaryThatThePoolHasLeft(t *testing.T) {
	p := startPair(t)
	p.promote()
	p.target.Store(p.standby)
	p.one("accepted", p.read("get"), p.call("set", "{}"))
	p.want("TABLE counter", "0")
	p.wantIn(p.standby.Text(p, "TABLE counter"), "1")
}

func TestAStatementLeavesAPrimaryThatHasBeenMadeReadOnly(t *testing.T) {
	p := startPair(t)
	p.read("get")
	p.setReadOnly("on")
	p.promote()
	p.target.Store(p.standby)
	p.sendUntilAnswered(p.call("bump", "{}").Call)
	p.want("TABLE counter", "0")
	p.wantIn(p.standby.Text(p, "TABLE counter"), "1")
}
