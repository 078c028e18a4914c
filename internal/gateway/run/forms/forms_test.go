package forms

import (
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

func TestChoose(t *testing.T) {
	const shared, exclusive, early = wire.Reservation_SHARED, wire.Reservation_EXCLUSIVE, wire.Reservation_EARLY
	write := func(form wire.Reservation, tables ...string) Use {
		return Use{Form: form, Writes: true, Tables: tables, AnyTables: tables == nil}
	}
	kinds := map[string]Use{
		"take": write(shared, "stock"), "take-with-code": write(shared), "check": {Form: shared, Tables: []string{"stock"}},
		"own-put": write(exclusive, "orders"), "own-get": {}, "put": write(early, "customers"), "get": {Form: early},
		"statement": write(early), "own-statement": {Form: early, Writes: true, AnyTables: true, OwnRows: true},
		"stock-statement": {Form: early, Writes: true, AnyTables: true, OwnRows: true, Named: []string{"stock"}}, "credit": write(shared, "revenue"),
		"update": {Form: early, Writes: true, Reads: true, Tables: []string{"customers"}}, "no-stock": {Form: early, Absent: []string{"stock"}},
		"sum-stock": {Form: early, Tables: []string{"stock"}}, "sum-prices": {Form: early, Tables: []string{"prices"}}, "function": {Form: early, AnyTables: true},
	}
	// Each use is a database and a kind. Those with a + must be early.
	for _, run := range []string{
		"a:take a:own-put a:own-get a:check",
		"a:take a:own-put a:own-get +a:get",
		"a:take +a:own-put +a:own-get +a:put b:own-put",
		"+a:take +a:statement b:take",
		"a:take +a:own-put +a:own-statement",
		"+a:take a:credit +a:stock-statement b:take",
		"+a:take-with-code +a:own-statement",
		"+a:take-with-code +a:get +a:take b:take-with-code",
		"+a:check +b:get a:take",
		"+a:check +b:put",
		"+a:check b:own-put",
		"a:check +a:put",
		"+a:check +a:update a:credit",
		"+a:no-stock +a:take a:credit b:take",
		"+a:no-stock +a:own-statement a:credit",
		"a:take a:own-put +a:sum-prices +b:sum-stock",
		"+a:take +a:sum-stock +b:take", // its lock on the stock ends with its early take
		"+a:take +a:function +b:own-put",
		"+a:own-statement +a:sum-prices +b:take",
	} {
		var uses []*Use
		names := strings.Fields(run)
		for _, name := range names {
			database, kind, _ := strings.Cut(strings.TrimPrefix(name, "+"), ":")
			use := kinds[kind]
			use.Database = database
			uses = append(uses, &use)
		}
		KeepChecks(uses, false)
		Choose(uses)
		for i, use := range uses {
			if use.isEarly() != strings.HasPrefix(names[i], "+") {
				t.Errorf("in %s, %s is %v", run, names[i], use.Form)
			}
		}
	}
}
