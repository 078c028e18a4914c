//go:build integration

package pgdriver_test

import (
	"fmt"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// restores has an undo insert what its call has deleted.
func restores(rule wire.Payload_Strings, columnType, returning string, values ...string) func(*lab) {
	return func(l *lab) {
		l.start("CREATE DOMAIN document AS jsonb; CREATE TYPE colour AS ENUM ('red'); CREATE TABLE t (v "+columnType+")",
			statement("remove", "reversible", "DELETE FROM t RETURNING "+returning, ""),
			"[tools.remove.undo]\nsql = 'INSERT INTO t VALUES ($1)'\nparams = ['{@result.rows.0.v}']\n")
		for i, value := range values {
			l.db.Run(l, "DELETE FROM t; INSERT INTO t VALUES ('"+value+"')")
			call := l.call("remove", "{}").Call
			call.Strings = rule
			for _, undo := range []bool{false, true} {
				call.Undo, call.Key = undo, fmt.Sprint(i, undo)
				call.Result = l.sendUntilAnswered(call)
			}
			l.want("SELECT v::text FROM t", value)
		}
	}
}

var documents = []string{`"90210"`, `"true"`, `"dark"`, `"a\"b"`, `5`, `{"a": "1"}`}

func TestAnUndoPutsBackTheJSONThatItsCallReturned(t *testing.T) {
	runAll(t, restorations(wire.Payload_KEPT))
}

func restorations(rule wire.Payload_Strings) map[string]func(*lab) {
	return map[string]func(*lab){
		"jsonb":    restores(rule, "jsonb", "v", documents...),
		"json":     restores(rule, "json", "v", `"90210"`, `5`, `"dark"`, `{"a":1,"a":2}`),
		"a domain": restores(rule, "document", "v", documents...),
		"text":     restores(rule, "text", "v", "dark", `"dark"`),
		"an enum":  restores(rule, "colour", "v", "red"),
	}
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

const jsonSchema = "CREATE DOMAIN document AS jsonb; CREATE DOMAIN letter AS document; CREATE TABLE t (n serial, v %s)"

func jsonTools(parameter string) string {
	insert, params := "INSERT INTO t (v) VALUES ("+parameter+")", "params = ['{v}']"
	return statement("apart", "irreversible", insert, params) + statement("lane", "bufferable", insert, params) +
		statement("count", "read", "SELECT count(*) FROM t WHERE to_jsonb(v) = "+parameter, params)
}

func TestAStringStaysAStringInJSON(t *testing.T) {
	stores := func(columnType, parameter, want string) func(*lab) {
		return func(l *lab) {
			l.start(fmt.Sprintf(jsonSchema, columnType), jsonTools(parameter))
			const zip = `{"v":"90210"}`
			l.one("accepted", l.call("lane", zip))
			l.one("accepted", l.call("lane", zip)) // whose types are known
			l.sendUntilAnswered(l.call("apart", zip).Call)
			l.want("SELECT v::text, count(*) FROM t GROUP BY 1", want+",3")

			read := l.call("count", zip)
			read.Result = &wire.Result{Value: l.sendUntilAnswered(read.Call)}
			l.wantIn(string(read.Result.Value), `{"count":3}`)
			l.open()
			l.one("accepted", read)
		}
	}
	runBothWays(t, map[string]func(*lab){
		"jsonb":                stores("jsonb", "$1", `"90210"`),
		"json":                 stores("json", "$1", `"90210"`),
		"a domain of a domain": stores("letter", "$1", `"90210"`),
		"but not in text":      stores("text", "$1", "90210"),
		"nor as JSON text":     stores("jsonb", "$1::text::jsonb", "90210"),
		"and is accepted at the call": func(l *lab) {
			l.start(fmt.Sprintf(jsonSchema, "jsonb"), jsonTools("$1"))
			if answer := l.driver.Vet(l.Context(), soon(), new(l.call("lane", `{"v":"dark"}`))); answer.Kind != driver.Done {
				l.Fatal(answer.Reason)
			}
		},
	})
}

func TestAStringFollowsAChangeOfItsColumnsType(t *testing.T) {
	runBothWays(t, map[string]func(*lab){"to JSON and back": func(l *lab) {
		l.start(fmt.Sprintf(jsonSchema, "text"), jsonTools("$1"))
		store := steps{l.call("lane", `{"v":"5"}`)}
		for _, change := range [][2]string{{"text", "5;5"}, {"jsonb", `"5";"5"`}, {"text", "5;5"}, {"letter", `"5";"5"`}, {"int", "5;5"}} {
			l.db.Run(l, "TRUNCATE t; ALTER TABLE t ALTER v TYPE "+change[0]+" USING NULL")
			l.decide("accepted accepted", store, store)
			l.want("SELECT v::text FROM t", change[1])
		}
	}})
}
