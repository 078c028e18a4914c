//go:build integration || python

package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

const addTools = `
[records.products]

[tools.reserve]
records = "products"
op = "add"
key = "{sku}"
field = "stock"
amount = "qty"
negate = true
min = 0
schema = { type = "object", properties = { sku = { type = "string" }, qty = { type = "integer", minimum = 1 } } }
`

// statementTools has a tool of the same name and meaning as addTools, which Sluice cannot see into.
const statementTools = `
[records.products]

[tools.reserve]
service = "records"
resources = []
request = { sql = "UPDATE records_products SET value = jsonb_set(value::jsonb, '{stock}', to_jsonb((value->>'stock')::int - $2::int))::json WHERE key = $1", params = ["{sku}", "{qty}"] }

[tools.count]
service = "records"
tier = "read"
resources = ["products"]
isolation = "claim"
request = { sql = "SELECT count(*) AS n FROM records_products WHERE key = $1", params = ["{sku}"] }
`

// testRecordTools runs an SDK's tests of a tool that changes a transactional function's records.
func testRecordTools(t *testing.T, command ...string) {
	t.Parallel()
	binary := Build(t, "sluice/cmd/sluice")
	play := func(t *testing.T, config string) {
		cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
		cmd.Env = append(os.Environ(), "RECORD_TOOLS_GATEWAYS="+Start(t, binary, "[runtime]\nlease = '1m'\n"+config).GatewayList())
		if config == addTools { // a statement is never refused at the call
			cmd.Env = append(cmd.Env, "RECORD_TOOLS_REFUSE=1")
		}
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	t.Run("an add", func(t *testing.T) { play(t, addTools) })
	if startDatabase != nil {
		t.Run("a statement", func(t *testing.T) { play(t, fmt.Sprintf("records = %q\n%s", startDatabase(t), statementTools)) })
	}
}
