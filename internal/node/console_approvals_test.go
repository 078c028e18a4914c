//go:build integration

package node_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
	"sluice/internal/transport/auth"
)

func TestTheConsoleSaysThatAYesWasLate(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	b, w := c.browse(), c.begin("w")
	w.call("mail", "{'key':'a','fee':500.10,'dust':0.00000050,'speck':0.0000005}")
	asked, decision := w.ask()
	b.sees("#approvals", `"fee":500.10`, `"dust":0.00000050`, `"speck":0.0000005`)
	// A real yes is late only for as long again as its request lasted, which a busy machine could miss.
	b.evaluate(`(send => window.fetch = (url, request) => url.endsWith("Judge") ? Promise.resolve(Response.json({ late: true })) : send(url, request))(fetch)`)
	b.click("#approvals [data-kind=APPROVE]")
	b.click("#confirm")
	b.sees("#judge-error", "had expired", "kept for a retry of w")
	c.judge("DENY", asked)
	<-decision
}

func TestTheConsoleFindsARepeatedRequestOnALaterPage(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	var decisions []<-chan response
	ask := func(w attempt, id string) {
		decision := make(chan response, 1)
		go func() { decision <- w.commit() }()
		decisions = append(decisions, decision)
		c.await("it asks", func() bool { return c.curl("ListApprovals", "{}").Get(`pending.#(workflow=="` + id + `")`).Exists() })
	}
	for i := range 22 {
		w := c.begin(fmt.Sprint("w", i))
		w.call("mail", "{'key':'old'}")
		ask(w, fmt.Sprint("w", i))
	}
	b := c.browse()
	b.sees("#approvals", "w0", "w19")
	b.evaluate(`Date.now = (now => () => now)(Date.now())`) // so it follows the yes for as long as the test takes
	b.click("#approvals [data-kind=APPROVE]")
	b.evaluate(`(send => window.fetch = (url, request) => url.endsWith("Judge") ? Promise.resolve(Response.json({})) : send(url, request))(fetch)`)
	b.click("#confirm")
	c.named("w0").send("Abort", "").has("state", "ABORTED")
	again := c.named("w0")
	again.id = "'workflow':'w0','attempt':2"
	again.send("Begin", "")
	again.call("mail", "{'key':'new'}")
	ask(again, "w0")
	b.sees("#judge", "w0 again, since its effects have changed", `"key":"new"`)
	for range 22 {
		c.judge("DENY", c.oldestApproval())
	}
	for _, decision := range decisions {
		<-decision
	}
}

func TestTheConsoleShowsAnApproverOnlyTheApprovals(t *testing.T) {
	t.Parallel()
	file := newTokenFile(t)
	token, err := auth.AddToken(file.path, auth.Caller{Name: "finance", Role: auth.Approver})
	must(t, err)
	c := prepare(t).with(file, token)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	b := c.browse()
	b.sees("#trouble", "bearer token")
	b.enter("#sign-in input", token)
	b.sees("#approvals", "Nothing waits for approval")
	c.await("it shows no trouble, no sign-in and no other panel", func() bool {
		return b.evaluate(`[...document.querySelectorAll("#trouble, #sign-in, section")].filter(e => e.checkVisibility()).map(e => e.id)`) == "approvals-panel"
	})
}
