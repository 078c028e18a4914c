package catalog

import (
	"strings"
	"testing"
)

func TestOnlyATableChains(t *testing.T) {
	const table = "[records.r]\nservice = 's'\ntable = 't'\nkey_columns = ['k']\ncolumns = ['n']\n"
	const database = "driver = 'postgres'\nurl = 'postgres://localhost/db'"
	plain, chained := parseStated(t, database, table), parseStated(t, database, table+"chains = true")
	if plain.Records["r"].Chains || !chained.Records["r"].Chains {
		t.Error("the key is on by default, or has no effect")
	}
	if plain.Records["r"].Terms != chained.Records["r"].Terms {
		t.Error("the key could not be set while the collection is busy")
	}
	if _, err := Parse("f", []byte("[records.embedded]\nchains = true")); err == nil || !strings.Contains(err.Error(), "chains") {
		t.Errorf("an embedded collection that chains gets %v", err)
	}
}
