package relay

import (
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// anyDriver lies a level deeper, since driver.Replicated has some of its methods too.
type anyDriver struct{ driver.Driver }

// promotedStandby is a database whose url now lists only what was its standby.
type promotedStandby struct {
	anyDriver
	driver.Replicated
	driver.Replicator
}

func (promotedStandby) Server() string     { return "standby" }
func (promotedStandby) SeesStandbys() bool { return false }

func TestTheTailKeepsWhatAStandbyLackedUntilThatHasBeenAudited(t *testing.T) {
	c := newUnseen(Config{
		Catalog: &catalog.Catalog{Services: map[string]*catalog.Service{"db": {Name: "db"}}},
		Drivers: map[string]driver.Driver{"db": promotedStandby{}},
	})
	c.HearFloors([]*wire.Floor{{Database: "db", Lag: wire.Floor_BEHIND}})
	c.cleared.Store("db", "primary")
	if news := c.lookAtStandbys(t.Context(), "db"); news != nil {
		t.Errorf("before the audit, the log is told %v", news)
	}
	c.cleared.Store("db", "standby")
	if news := c.lookAtStandbys(t.Context(), "db"); news == nil || news.Last != nil {
		t.Errorf("after the audit, the log is told %v, and not that there are no standbys", news)
	}
}
