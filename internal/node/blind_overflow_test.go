//go:build integration

package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

func TestNoRunDeclinesOnAYesToAnAddThatOverflows(t *testing.T) {
	t.Parallel()
	c, db := prepare(t), pgtest.Start(t)
	db.Run(t, "CREATE TABLE counts (k text PRIMARY KEY, n bigint NOT NULL); INSERT INTO counts VALUES ('full', 9223372036854775807), ('roomy', 0); CREATE TABLE notes (note text)")
	c.text += strings.NewReplacer("DB", "db", "URL", db.URL, "min = 0\n", "").Replace(lossyConfig)
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	for i := range 3 {
		c.commitAll(fmt.Sprint("has the table described ", i), "db_add", "{'key':'roomy','n':1}")
	}
	w := c.begin("declines")
	if w.call("db_add", "{'key':'full','n':1}").Get("answer.kind").Str != "REFUSED" { // as it is if the description has aged
		w.send("Commit", "'calls':1,'decline':'it has been added'").has("repair.answers.0.kind", "REFUSED")
	}
}
