package node_test

import (
	"net/http"
	"strings"
	"testing"
)

const seatTool = "\n[tools.seat]\nservice = 'shop'\nnever_refuses = true\nresources = []\nschema.additionalProperties = true\nrequest = { path = '/sit' }\n"

func TestAnUpgradeWaitsForAQuoteThatWouldFailAfterIt(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += seatTool
	c.configure()
	c.launchAtLevel(5)
	quote := func(workflow string) {
		w := c.begin(workflow)
		w.call("seat", "{'key':'7'}")
		w.call("mail", "{'key':'{{sluice:0.reference}}'}").has("answer.kind", "HELD")
		w.commit().has("outcome.state", "COMMITTED")
	}
	quote("before")
	c.await("every node knows the level", func() bool { return !strings.Contains(c.curl("Upgrade", "{}").Raw, "is not known to") })
	c.curl("Upgrade", "{}").fails(http.StatusBadRequest, "INVALID", `the result of seat will have "reference"`)
	must(t, c.apply(false, "path = '/sit'", "path = '/sit', done.has = ['reference']"))
	c.curl("Upgrade", "{}").has("level", "6")
	quote("after")
}

func TestAtLevel5AFileIsMendedInSteps(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	const read = "\n[tools.NAME]\nservice = 'shop'\ntier = 'read'\nrequest = { path = '/', done = '2xx' }\n"
	c.text += strings.ReplaceAll(read, "NAME", "first") + strings.ReplaceAll(read, "NAME", "second")
	c.configure()
	c.launchAtLevel(5)
	mendFirst, mendSecond := []string{"[tools.first]", "[tools.first]\nresources = []"}, []string{"[tools.second]", "[tools.second]\nresources = []"}
	must(t, c.apply(false, mendFirst...))
	if err := c.apply(false, mendSecond...); err == nil || !strings.Contains(err.Error(), "tools.first: must say") {
		t.Fatalf("a file that lacks more than the stored one got %v", err)
	}
	c.await("the upgrade names the rest", func() bool { return strings.Contains(c.curl("Upgrade", "{}").Raw, "tools.second: must say") })
	must(t, c.apply(false, append(mendFirst, mendSecond...)...))
	c.curl("Upgrade", "{}").has("level", "6")
}
