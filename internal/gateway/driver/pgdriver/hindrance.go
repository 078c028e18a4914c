package pgdriver

import (
	"context"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"sluice/internal/gateway/driver"
)

// PostgreSQL prepares no transaction unless max_prepared_transactions is set, and none that has notified or used a temporary table.

var temporary = regexp.MustCompile(`(?i)\btemp(orary)?\s+table\b`)

// ability is what the driver last found out about that. It is renewed in the background, so that no call waits for it twice.
type ability struct {
	asking singleflight.Group
	known  atomic.Pointer[knownAbility]
}

type knownAbility struct {
	prepares bool
	code     notifiers
	asked    time.Time
}

const abilityLasts = 2 * time.Second

func (d *Driver) askAbility() (any, error) {
	ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
	defer cancel()
	var setting string
	var code notifiers
	last := d.ability.known.Load()
	if last != nil {
		code = last.code
	}
	err := d.ask(ctx, query{sql: "SELECT current_setting('max_prepared_transactions')", onRow: scan(&setting)}, code.refresh())
	if err == nil {
		d.ability.known.Store(&knownAbility{setting != "0", code, time.Now()})
	} else if last != nil {
		d.ability.known.Store(&knownAbility{last.prepares, last.code, time.Now()})
	}
	return nil, err
}

// Hindrance implements driver.Joiner.
func (d *Driver) Hindrance(ctx context.Context, deadline time.Time, write *driver.Step) driver.Hindrance {
	var sql string
	if write.Call != nil {
		sql = write.Call.Request().Statement.SQL
	}
	known := d.ability.known.Load()
	if known == nil {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		select {
		case <-d.ability.asking.DoChan("", d.askAbility):
		case <-ctx.Done():
		}
		known = d.ability.known.Load()
	} else if time.Since(known.asked) > abilityLasts {
		d.ability.asking.DoChan("", d.askAbility)
	}
	switch {
	case known != nil && !known.prepares:
		return driver.Hindrance{Certain: true, Reason: fmt.Sprintf("service %s has max_prepared_transactions = 0", d.service.Name)}
	case write.Call != nil && (notifying.MatchString(sql) || temporary.MatchString(sql)):
		reason := fmt.Sprintf("%s may notify or use a temporary table, which a prepared transaction cannot", write.Call.Tool.Name)
		return driver.Hindrance{Certain: write.Call.Tool.OnlyNotifies(), Reason: reason}
	case known != nil && known.code.exist:
		return driver.Hindrance{Reason: fmt.Sprintf("service %s has code that may notify, which a prepared transaction cannot", d.service.Name)}
	}
	return driver.Hindrance{}
}
