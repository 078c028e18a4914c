package catalog

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPutThatItsColumnWouldRoundFails(t *testing.T) {
	c, err := Parse("f", []byte(`
services.db = { driver = "postgres", url = "postgres://db" }
records.accounts = { service = "db", table = "accounts", key_columns = ["id"], columns = ["balance"], scale.balance = 2 }
tools.put = { records = "accounts", op = "put", key = "{id}", value = "value" }`))
	if err != nil {
		t.Fatal(err)
	}
	for balance, fits := range map[string]bool{
		`1.01`: true, `"1.0100"`: true, `1.005e1`: true, `123456789012345678901234.50`: true, `null`: true,
		`1.005`: false, `"1.005"`: false, `1005e-3`: false, `1e-99`: false,
	} {
		if _, err := c.Tools["put"].Bind(`{"id":"a","value":{"balance":` + balance + `}}`); (err == nil) != fits {
			t.Errorf("a put of %s got %v", balance, err)
		}
	}
}

func TestAScheduleWhoseInputTOMLRoundsIsRefused(t *testing.T) {
	for amount, fits := range map[string]bool{`19.99`: true, `"12345678901234567.89"`: true, `12345678901234567`: true, `12345678901234567.89`: false} {
		c, err := Parse("f", fmt.Appendf(nil, `schedules.s = { cron = "@daily", input.lines = [{ amount = %s }] }`, amount))
		if err != nil {
			t.Fatal(err)
		}
		if err := c.CheckStated("f"); (err == nil) != fits || !fits && !strings.Contains(err.Error(), "write it as a string") {
			t.Errorf("an input with %s got %v", amount, err)
		}
	}
}
