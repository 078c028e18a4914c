//go:build integration

package pgdriver_test

import (
	"fmt"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
)

func TestAnUndoPutsBackTheJSONThatItsCallReturned(t *testing.T) {
	restores := func(columnType, returning string, values ...string) func(*lab) {
		return func(l *lab) {
			l.start("CREATE DOMAIN document AS jsonb; CREATE TYPE colour AS ENUM ('red'); CREATE TABLE t (v "+columnType+")",
				statement("remove", "reversible", "DELETE FROM t RETURNING "+returning, ""),
				"[tools.remove.undo]\nsql = 'INSERT INTO t VALUES ($1)'\nparams = ['{@result.rows.0.v}']\n")
			for i, value := range values {
				l.db.Run(l, "DELETE FROM t; INSERT INTO t VALUES ('"+value+"')")
				call := l.call("remove", "{}").Call
				for _, undo := range []bool{false, true} {
					call.Undo, call.Key = undo, fmt.Sprint(i, undo)
					call.Result = l.sendUntilAnswered(call)
				}
				l.want("SELECT v::text FROM t", value)
			}
		}
	}
	documents := []string{`"90210"`, `"true"`, `"dark"`, `"a\"b"`, `5`, `{"a": "1"}`}
	runAll(t, map[string]func(*lab){
		"jsonb":         restores("jsonb", "v", documents...),
		"json":          restores("json", "v", `"90210"`, `5`, `"dark"`, `{"a":1,"a":2}`),
		"a domain":      restores("document", "v", documents...),
		"jsonb as text": restores("jsonb", "v::text", documents...),
		"text":          restores("text", "v", "dark", `"dark"`),
		"an enum":       restores("colour", "v", "red"),
	})
}

// sendUntilAnswered returns the result of a statement that must not be refused.
func (l *lab) sendUntilAnswered(call *driver.Call) []byte {
	l.Helper()
	var answer driver.Answer
	l.await(func() bool {
		answer = l.driver.Send(l.Context(), soon(), call)
		return answer.Kind == driver.Done || answer.Kind == driver.Refused
	})
	if answer.Kind != driver.Done {
		l.Fatal(answer.Reason)
	}
	return answer.Value
}

// storesAString gives a jsonb column the argument "90210".
func storesAString(t *testing.T, sql, params string) {
	runAll(t, map[string]func(*lab){"as a string": func(l *lab) {
		l.start("CREATE TABLE t (v jsonb)", statement("store", "irreversible", sql, params))
		call := l.call("store", `{"v":"90210"}`).Call
		call.Key = "key"
		l.sendUntilAnswered(call)
		l.want("SELECT v::text FROM t", `"90210"`)
	}})
}

func TestAStringArgumentStaysAStringInJSON(t *testing.T) {
	if knownbug.Open(t, "string-into-a-json-parameter") {
		return
	}
	storesAString(t, "INSERT INTO t VALUES ($1)", "params = ['{v}']")
}

func TestAWrappedArgumentKeepsItsTypeInJSON(t *testing.T) {
	storesAString(t, "INSERT INTO t VALUES ($1::jsonb -> 0)", "params = [['{v}']]")
}
