package stub

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"sluice/client"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// startDecidingCluster has an inventory that decides commits, and refuses stock above 10. Stock starts at 7.
func startDecidingCluster(t *testing.T) *cluster {
	c := startCluster(t, "", `
		services.inventory = { never_refuses = "REMOVE", decide.path = "/decisions", key_lifetime = "24h" }
		records.inventory.store = "REMOVE"`)
	c.load.Keys["stock"].Max = new(int64(10))
	return c
}

// restockAndMail charges a customer, adds to stock/1 and mails.
func restockAndMail(qty int) func(*agent) {
	return func(a *agent) {
		a.call("charge", client.Args{"account": "customer/1", "amount": 1, "memo": "m"})
		a.call("reserve", client.Args{"key": "stock/2", "qty": 1})
		a.call("restock", client.Args{"key": "stock/1", "qty": qty})
		a.mail("order/1", "restocked")
	}
}

func (c *cluster) wantWritesAndMails(writes, mails int) {
	c.t.Helper()
	c.Drain(c.t)
	c.want(history.Write, writes)
	c.want(history.Message, mails)
	if parked := c.parked(); len(parked) > 0 {
		c.t.Fatal(parked)
	}
}

func TestAWorkflowThatTheStoreRefusesAbortsWhole(t *testing.T) {
	c := startDecidingCluster(t)
	c.wantError(c.run(restockAndMail(4)), "stock/1 cannot hold 11")
	c.wantWritesAndMails(0, 0)
	c.want(history.Reversal, 1)
	c.must(c.run(restockAndMail(3)))
	c.wantWritesAndMails(2, 1)
}

func TestOnlyAVerdictUnderTheKeyCounts(t *testing.T) {
	c := startDecidingCluster(t)
	lie := func(takesEffect bool, status int, body string) Habit {
		return Habit{Path: "/decisions", Times: 1, TakesEffect: takesEffect, Status: status, Body: body}
	}
	c.misbehave(workload.Inventory, lie(true, http.StatusNotFound, `{}`), lie(true, http.StatusOK, `{"key":"other","verdict":"refused"}`))
	c.must(c.run(restockAndMail(1)))
	c.wantWritesAndMails(2, 1)

	c.misbehave(workload.Inventory, lie(false, http.StatusOK, `{}`), lie(false, http.StatusOK, `{"verdict":"accepted"}`))
	c.wantError(c.run(restockAndMail(4)), "cannot hold")
	c.wantWritesAndMails(2, 1)
}

func TestAnotherWriterOfTheStoreCausesARepair(t *testing.T) {
	c := startDecidingCluster(t)
	write := sync.OnceFunc(func() {
		c.must(postJSON(c.urls[workload.Inventory]+"/writes", `{"writes":[{"key":"stock/1","version":0,"value":2}]}`))
	})
	c.must(c.run(func(a *agent) {
		var n int
		n, a.err = client.Call[int](a.ctx, a.tx, "get", client.Args{"key": "stock/1"})
		write()
		a.call("put", client.Args{"key": "stock/1", "value": n + 1})
	}))
	c.wantWritesAndMails(2, 0)
	if last := c.seen(history.Write)[1]; last.Value != 3 {
		t.Fatalf("got %+v, want 3", last)
	}
}

func postJSON(url, body string) error {
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestTheInventoryRemembersARefusal(t *testing.T) {
	load := testWorkload(t, "")
	load.Keys["stock"].Max = new(int64(10))
	inventory, _ := NewService(workload.Inventory, Env{Workload: load, Now: history.Now, Log: func(history.Effect) {}})
	for _, c := range []struct{ key, step, want string }{
		{"a", `"op":"add","amount":4,"granted":true`, `"verdict":"refused"`},
		{"b", `"op":"check","min":8,"granted":true`, `"verdict":"stale","step":1,"found":7`},
		{"c", `"op":"add","amount":-7,"min":0,"granted":true`, `"verdict":"accepted"`},
		{"a", `"op":"add","amount":4,"granted":true`, `"verdict":"refused"`},
		{"c", `"op":"add","amount":-7,"min":0,"granted":true`, `"verdict":"accepted"`},
		{"d", `"op":"expect","value":0`, `"verdict":"accepted"`},
	} {
		request := Request{Method: "POST", Path: "/decisions", Key: c.key, Body: []byte(`{"steps":[{"key":"stock/1",` + c.step + `}]}`)}
		if got := inventory.Receive(request).Apply().Body; !strings.Contains(string(got), c.want) {
			t.Fatalf("%v: got %s", c, got)
		}
	}
}

func TestADeclineOnARecordThatAnotherWriterHasChangedIsRepaired(t *testing.T) {
	c := startDecidingCluster(t)
	restock := sync.OnceFunc(func() {
		c.must(postJSON(c.urls[workload.Inventory]+"/writes", `{"writes":[{"key":"stock/1","version":0,"value":9}]}`))
	})
	reserve := func(a *agent) {
		a.call("restock", client.Args{"key": "stock/2", "qty": 1})
		a.call("reserve", client.Args{"key": "stock/1", "qty": 8})
		restock()
	}
	c.must(c.run(reserve))
	c.wantWritesAndMails(3, 0)
	c.wantError(c.run(reserve), "reserve was refused")
	c.wantWritesAndMails(3, 0)
}
