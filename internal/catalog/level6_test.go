package catalog

import (
	"fmt"
	"strings"
	"testing"
)

func TestKeysThatTheLastReleaseLacksWaitForLevel7(t *testing.T) {
	for key, text := range map[string]string{
		"records.r.scale": "[records.r]\nservice = 's'\ntable = 't'\nkey_columns = ['k']\ncolumns = ['n']\nscale.n = 2",
		"tools.t.draws":   "[tools.t]\nservice = 's'\ntier = 'bufferable'\ndraws = 't.id'\nrequest = { sql = 'INSERT INTO t VALUES ($1)', params = ['{@id}'] }",
	} {
		c := parseStated(t, "driver = 'postgres'\nurl = 'postgres://localhost/db'", text)
		if err := c.CheckKnownAt(6); !strings.Contains(fmt.Sprint(err), key) || c.CheckKnownAt(7) != nil {
			t.Errorf("%s gets %v at level 6, and %v at 7", key, err, c.CheckKnownAt(7))
		}
	}
}
