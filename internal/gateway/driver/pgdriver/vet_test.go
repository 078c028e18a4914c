//go:build integration

package pgdriver_test

import "testing"

func TestAnIrreversibleStatementIsVettedAsFarAsItIsKnown(t *testing.T) {
	runAll(t, map[string]func(*lab){"by its parameters": func(l *lab) {
		l.start("CREATE DOMAIN name_of_row AS text CHECK (VALUE <> ''); CREATE TABLE t (k name_of_row, m int, n int)",
			statement("note", "irreversible", "INSERT INTO t VALUES ($1, $2, $3)", "params = ['{@key}', '{m}', '{n}']"),
			statement("later", "irreversible", "INSERT INTO not_yet VALUES ($1)", "params = ['{n}']"))
		l.wantVetted(l.call("note", `{"m":1,"n":2}`), "")
		l.wantVetted(l.call("note", `{"m":"{{sluice:0.id}}","n":2}`), "")
		l.wantVetted(l.call("note", `{"m":"{{sluice:0.id}}","n":2.0}`), "22P02")
		l.wantVetted(l.call("later", `{"n":2}`), "")
	}})
}
