//go:build integration

package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

const customersConfig = `
[records.customers]
service = 'crm'
table = 'customers'
key_columns = ['k']
columns = ['open']
[tools.customer]
records = 'customers'
op = 'get'
key = '{key}'
[tools.is_open]
service = 'crm'
tier = 'read'
resources = ['openness/{key}']
request = { sql = 'SELECT open FROM customers WHERE k = $1', params = ['{key}'] }
`

// mend runs the SQL in what `sluice tools check` has found.
func mend(t *testing.T, db *pgtest.Database, found ...[]string) {
	for _, line := range slices.Concat(found...) {
		if _, sql, mendable := strings.Cut(line, "run: "); mendable {
			db.Run(t, sql)
		}
	}
}

// startWithCustomers adds a database that declares nothing for promises.
func startWithCustomers(t *testing.T) (promising, *pgtest.Database) {
	c := preparePromising(t, ownURL)
	crm := c.db.Another(t)
	crm.Run(t, "CREATE TABLE customers (k text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('a', true)")
	c.text += "[services.crm]\ndriver = 'postgres'\nurl = '" + crm.URL + "'" + customersConfig
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c, crm
}

func TestAPromiseKeepsItsReadsInADatabaseThatItOnlyReads(t *testing.T) {
	t.Parallel()
	for _, tools := range [][]string{{"customer"}, {"is_open"}, {"customer", "pick"}, {"is_open", "pick"}, {"customer", "is_open", "pick"}} {
		t.Run(strings.Join(tools, ","), func(t *testing.T) {
			c, crm := startWithCustomers(t)
			for _, state := range []string{"COMMITTED", "ABORTED"} { // the second finds its seat taken
				const change = "UPDATE customers SET open = NOT open"
				arrived, release := c.shop.stall("/sit")
				t.Cleanup(release)
				w, outcome := c.begin(state), make(chan response, 1)
				for _, tool := range tools {
					w.call(tool, "{'key':'a','n':1}").has("answer.kind", "OK")
				}
				w.call("ship", "{'key':'7'}")
				go func() { outcome <- w.commit() }()
				select {
				case <-arrived:
				case r := <-outcome:
					t.Fatalf("it has ended with no call: %s", r.Raw)
				}
				for _, sql := range []string{change, "ALTER TABLE customers DROP open"} {
					if _, err := crm.Exec(t.Context(), "SET LOCAL lock_timeout = 1;"+sql); !strings.Contains(fmt.Sprint(err), "55P03") {
						t.Fatalf("%s during the call: %v", sql, err)
					}
				}
				release()
				(<-outcome).has("outcome.state", state)
				c.awaitNothingPrepared()
				crm.Run(t, change)
			}
		})
	}
}
