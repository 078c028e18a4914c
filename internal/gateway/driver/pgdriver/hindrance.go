package pgdriver

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/singleflight"

	"sluice/internal/gateway/driver"
)

// PostgreSQL prepares no transaction unless max_prepared_transactions is set, and none that has notified or used a temporary table.

var temporary = regexp.MustCompile(`(?i)\btemp(orary)?\s+table\b`)

// ability is what the driver last found out about that. It is renewed in the background, so that only a call after a pause waits for it.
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
	if known == nil || time.Since(known.asked) > 2*abilityLasts {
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
	case known != nil && known.code.exist && !d.neverNotifies(ctx, deadline, write):
		return driver.Hindrance{Reason: fmt.Sprintf("service %s has code that may notify, which a prepared transaction cannot", d.service.Name)}
	}
	return driver.Hindrance{}
}

// neverNotifiesSQL follows the text $1 to all the tables and functions that it mentions, and so on from their code, their partitions and their cascades.
const neverNotifiesSQL = `WITH RECURSIVE links (name, leads_to) AS MATERIALIZED (
		SELECT proname::text, pg_get_functiondef(oid) FROM pg_proc WHERE oid >= 16384 AND prokind <> 'a'
		UNION ALL SELECT relname::text, code FROM pg_class JOIN (SELECT tgrelid, tgfoid::regproc::text FROM pg_trigger WHERE NOT tgisinternal
			UNION ALL SELECT ev_class, pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384
			UNION ALL SELECT adrelid, pg_get_expr(adbin, adrelid) FROM pg_attrdef
			UNION ALL SELECT conrelid, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'
			UNION ALL SELECT attrelid, concat_ws(' ', typdefault, pg_get_constraintdef(k.oid)) FROM pg_type t JOIN pg_attribute ON atttypid = t.oid
				LEFT JOIN pg_constraint k ON contypid = t.oid WHERE typtype = 'd' AND t.oid >= 16384
			UNION ALL SELECT polrelid, concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
			UNION ALL SELECT inhparent, inhrelid::regclass::text FROM pg_inherits
			UNION ALL SELECT confrelid, conrelid::regclass::text FROM pg_constraint WHERE contype = 'f' AND NOT (confdeltype IN ('a', 'r') AND confupdtype IN ('a', 'r'))
		) parts (oid, code) USING (oid)),
	reached (source) AS (SELECT $1::text COLLATE "C" UNION SELECT leads_to COLLATE "C" FROM reached JOIN links ON ` + mentionsSQL + `)
	SELECT NOT EXISTS (SELECT FROM reached WHERE source ~ '` + notifyPattern + `|execute')`

// neverNotifies reports whether a write is known to reach none of the database's code that notifies.
func (d *Driver) neverNotifies(ctx context.Context, deadline time.Time, write *driver.Step) bool {
	var text string
	if write.Call != nil {
		text = write.Call.Request().Statement.SQL
	} else {
		text = strings.Join(write.Records.Table.Name, " ")
	}
	return d.silent.get(ctx, deadline, d, text, func(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
		var silent string
		err := exchangeAndRollBack(ctx, conn, query{sql: keepPlansSQL}, query{sql: neverNotifiesSQL, params: texts(text), onRow: scan(&silent)})
		return silent == "t", err
	})
}
