//go:build integration

package drivers_test

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"testing"

	"sluice/client"
)

// No run makes the writes of the last, so what a verdict has shown of those is of no use to it.
func TestPGReadBackAfterAWriteWithAFreshID(t *testing.T) {
	s := pgEdgeShop(t, `CREATE TABLE lines (k text PRIMARY KEY, ref text, price numeric(8,2), n int NOT NULL DEFAULT 5);
		CREATE TABLE stamps (k text PRIMARY KEY, ref text, n serial);
		INSERT INTO lines (k) VALUES ('s1'), ('s2'), ('s3')`, `
		[records]
		lines = { service = "s", table = "lines", key_columns = ["k"], columns = ["ref", "price", "n"] }
		stamps = { service = "s", table = "stamps", key_columns = ["k"], columns = ["ref", "n"] }
		[tools]
		put = { records = "lines", op = "put", key = "{k}", value = "row" }
		get = { records = "lines", op = "get", key = "{k}" }
		has = { records = "lines", op = "check", key = "{k}", field = "n", min = "n" }
		take = { records = "lines", op = "add", key = "{k}", field = "n", amount = "n", negate = true, min = 0 }
		restock = { records = "lines", op = "add", key = "{k}", field = "n", amount = "n" }
		stamp = { records = "stamps", op = "put", key = "{k}", value = "row" }
		get_stamp = { records = "stamps", op = "get", key = "{k}" }
		empty = { service = "s", resources = [], request = { sql = "UPDATE lines SET n = 0, ref = $2 WHERE k = $1", params = ["{k}", "{ref}"] } }`)
	c := s.start()
	for _, story := range []struct{ key, write, read, want string }{
		{"p1", "put", "get", `"price":1.50`},
		{"p2", "put", "has", "true"},
		{"p3", "put", "take", "null"},
		{"p4", "put", "restock", "null"},
		{"s1", "empty", "get", `"n":0`},
		{"s2", "empty", "has", "refused"},
		{"s3", "empty", "take", "refused"},
		{"t1", "stamp", "get_stamp", "as a default of now() or a sequence does"},
	} {
		got, err := pgEdgeRun(c, maxWait, func(ctx context.Context, tx *client.Tx) (string, error) {
			ref := rand.Text()
			arguments := map[string]client.Args{
				"put":   {"k": story.key, "row": client.Args{"ref": ref, "price": 1.5}},
				"stamp": {"k": story.key, "row": client.Args{"ref": ref}},
				"empty": {"k": story.key, "ref": ref},
			}[story.write]
			got, err := pgEdgeCalls(call{story.write, arguments}, call{story.read, client.Args{"k": story.key, "n": 2}})(ctx, tx)
			if _, refused := errors.AsType[*client.RefusedError](err); refused {
				return "refused", nil
			}
			return got, err
		})
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, story.want) || err != nil && story.write != "stamp" {
			t.Errorf("%s and then %s: got %s, want %s", story.write, story.read, got, story.want)
		}
	}
}
