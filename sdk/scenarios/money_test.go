//go:build integration || python

package scenarios

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

const moneyTools = `
runtime.lease = "1m"
services.db = { driver = "postgres", url = "$DATABASE" }
records.accounts = { service = "db", table = "accounts", key_columns = ["name"], columns = ["balance"], scale.balance = 2 }
tools.balance = { records = "accounts", op = "get", key = "{name}" }

[tools.charge]
records = "accounts"
op = "add"
key = "{name}"
field = "balance"
amount = "amount"
negate = true
min = 0.01
schema.properties = { name.type = "string", amount = { type = "number", exclusiveMinimum = 0 } }
`

// testMoney has an SDK charge 11.06 three times, in each exact form that it has, and see what must be refused.
func testMoney(t *testing.T, play func(gateways string)) {
	t.Parallel()
	db := pgtest.Start(t)
	db.Run(t, "CREATE TABLE accounts (name text PRIMARY KEY, balance numeric(14,2) NOT NULL); INSERT INTO accounts VALUES ('ann', 100.10)")
	play(Start(t, Build(t, "sluice/cmd/sluice"), strings.ReplaceAll(moneyTools, "$DATABASE", db.URL)).GatewayList())
	equal(t, "the balance", db.Text(t, "SELECT balance FROM accounts"), "66.92")
}

func testMoneyWith(t *testing.T, command ...string) {
	testMoney(t, func(gateways string) {
		cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "SLUICE_GATEWAY="+gateways), t.Output(), t.Output()
		must(t, cmd.Run())
	})
}

func TestAnAddPastWhatItsUnitsCountFailsAndIsNoRefusal(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t)
	db.Run(t, "CREATE TABLE accounts (name text PRIMARY KEY, balance numeric(30,12) NOT NULL); INSERT INTO accounts VALUES ('ann', 9223000)")
	tools := strings.NewReplacer("$DATABASE", db.URL, "scale.balance = 2", "scale.balance = 12", "negate = true\n", "").Replace(moneyTools)
	c, err := client.Dial(t.Context(), client.Config{Gateways: Start(t, Build(t, "sluice/cmd/sluice"), tools).GatewayAddrs()})
	must(t, err)
	defer c.Close()
	_, err = client.Run(t.Context(), c, client.Workflow{ID: "credit"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		_, err := tx.Call(ctx, "charge", []byte(`{"name":"ann","amount":500}`))
		return nil, err
	})
	if !strings.Contains(fmt.Sprint(err), "past 9223372.036854775807") {
		t.Errorf("the credit got %v", err)
	}
}

func TestGoMoney(t *testing.T) {
	testMoney(t, func(gateways string) {
		c, err := client.Dial(t.Context(), client.Config{Gateways: strings.Split(gateways, ",")})
		must(t, err)
		defer c.Close()
		charge := func(amount any) error {
			_, err := client.Run(t.Context(), c, client.Workflow{ID: fmt.Sprintf("%T %[1]v", amount)}, func(ctx context.Context, tx *client.Tx) (any, error) {
				arguments, _ := json.Marshal(object{"name": "ann", "amount": amount})
				_, err := tx.Call(ctx, "charge", arguments)
				return nil, err
			})
			return err
		}
		for _, amount := range []any{json.Number("11.06"), "11.06", "1106e-2"} {
			must(t, charge(amount))
		}
		for amount, reason := range map[string]string{"0.001": "at most 2 decimal places", "-1.00": "exclusiveMinimum", "66.92": "out of bounds", "1,5": "want number"} {
			if err := charge(amount); !strings.Contains(fmt.Sprint(err), reason) {
				t.Errorf("a charge of %s got %v", amount, err)
			}
		}
	})
}
