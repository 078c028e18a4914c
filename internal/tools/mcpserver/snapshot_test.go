package mcpserver

import (
	"testing"

	"sluice/client"
	"sluice/client/clienttest"
)

func TestASnapshotIsNeverStaleAndIsNotWrittenBack(t *testing.T) {
	cluster := clienttest.Start(t, `
[records.stock]
[tools]
get = { records = "stock", op = "get", key = "{key}" }
put = { records = "stock", op = "put", key = "{key}", value = "value" }
`)
	url := serveHTTP(t, client.Config{Gateways: []string{cluster.Gateway}})
	m, other := connect(t, url, ""), connect(t, url, "")
	set := func(key string, value int) {
		other.call("begin", nil, statusOpen)
		other.call("put", object{"key": key, "value": value}, statusOK)
		other.call("commit", nil, statusCommitted)
	}
	snapshot := func(want string, keys ...string) {
		t.Helper()
		var reads []object
		for _, key := range keys {
			reads = append(reads, object{"tool": "get", "arguments": object{"key": key}})
		}
		made := m.made
		equal(t, "the snapshot", string(m.call("snapshot", object{"reads": reads}, statusOK).Value), want)
		m.made = made
	}
	set("a", 1)
	set("x", 1)
	m.call("begin", nil, statusOpen)
	m.call("snapshot", object{"reads": []object{{"tool": "put"}}}, statusFailed, "may only read")
	m.call("snapshot", object{"reads": []object{{"tool": "get"}}}, statusFailed, "key")
	m.call("begin", nil, statusOpen)
	m.call("get", object{"key": "x"}, statusOK)
	snapshot("[1,null]", "a", "b")

	// Two repairs bring the run back to all that it had been told before that snapshot.
	for _, x := range []int{2, 1} {
		set("x", x)
		m.call("commit", nil, statusStale)
	}
	snapshot("[null]", "c")
	set("a", 2)
	m.call("put", object{"key": "a", "value": 0}, statusOK)
	m.call("commit", nil, statusStale, "only in a snapshot")
	m.call("commit", nil, statusCommitted)
}
