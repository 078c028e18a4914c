package node_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

// startSteady starts a cluster in which no busy machine moves a job to the other gateway, or ends a blocker.
func startSteady(t *testing.T) *cluster {
	c := prepare(t, "idle = '5m'", "timeout = '5m'")
	c.configure("relay_lease = '5s'", "relay_lease = '1m'")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

// get fetches a path from the first gateway.
func (c *cluster) get(path string) (status int, body string) {
	transport := &http.Transport{TLSClientConfig: c.clientTLS(), DisableKeepAlives: true}
	transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) { return dialTCP(address) }
	web := http.Client{Timeout: maxWait, Transport: transport}
	request, err := http.NewRequest(http.MethodGet, c.address(path), nil)
	must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	r, err := web.Do(request)
	must(c.t, err)
	defer r.Body.Close()
	text, err := io.ReadAll(r.Body)
	must(c.t, err)
	return r.StatusCode, string(text)
}

func (c *cluster) address(path string) string {
	if c.config.TLS != nil {
		return "https://" + c.gateways[0] + path
	}
	return "http://" + c.gateways[0] + path
}

// awaitMetrics returns the first scrape that has all these lines.
func (c *cluster) awaitMetrics(lines ...string) (scrape string) {
	c.t.Helper()
	c.await(fmt.Sprintf("the metrics have %q", lines), func() bool {
		_, scrape = c.get("/metrics")
		return !slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(scrape, "\n"+line+"\n") })
	})
	return scrape
}

// repaired commits w, after a refusal and a repair.
func (c *cluster) repaired() {
	w := c.begin("w")
	w.call("take", "{'key':'b','n':11}").has("answer.kind", "REFUSED")
	w.call("get", "{'key':'a'}")
	c.once("rival", "take", "{'key':'a','n':1}")
	w.commit().has("repair.changes.0.tool", "get")
	w.call("get", "{'key':'a'}")
	w.call("mail", "{'key':'9 left'}")
	w.commit().has("outcome.state", "COMMITTED")
}

// blocked has a workflow wait at the gate behind holder's scope, until release.
func (c *cluster) blocked(holder, key string) (release func()) {
	c.curl("Begin", "{'workflow':'"+holder+"','attempt':1,'scope':['stock/"+key+"']}").has("outcome.state", "OPEN")
	w := c.begin("waiter")
	w.call("put", "{'key':'"+key+"','n':1}")
	var committing sync.WaitGroup
	committing.Go(func() { w.commit().has("outcome.state", "COMMITTED") })
	c.await("it waits", func() bool { return c.status().Get("waiting").Int() == 1 })
	return func() {
		c.curl("Abort", "{'workflow':'"+holder+"','attempt':1}")
		committing.Wait()
	}
}

func TestATimelineTellsAWorkflowsStory(t *testing.T) {
	t.Parallel()
	c := startSteady(t)
	c.repaired()
	var story []string
	c.await("the mail is released", func() bool {
		story = nil
		for _, e := range c.curl("GetTimeline", "{'workflow':'w'}").Get("events").Array() {
			story = append(story, strings.Join(strings.Fields(fmt.Sprintln(e.Get("kind"), e.Get("name"), e.Get("tier"), e.Get("resource"), e.Get("result"))), " "))
		}
		return len(story) == 10
	})
	// The relay hears of the commit at the same time as the worker, and may even be first.
	story = slices.DeleteFunc(story, func(e string) bool { return e == "RELEASE shop DONE" })
	want := []string{"BEGIN", "CALL take bufferable stock/b REFUSED", "CALL get read stock/a OK", "SEAL", "REPAIR get stock/a",
		"CALL get read stock/a OK", "CALL mail irreversible HELD", "SEAL", "COMMIT"}
	if !slices.Equal(story, want) {
		t.Errorf("got %q, want %q", story, want)
	}
}

func TestTheHottestResourcesAreThoseThatHoldWorkflowsUp(t *testing.T) {
	t.Parallel()
	c := startSteady(t)
	c.repaired()
	defer c.blocked("holder", "c")()
	c.curl("GetActivity", "{'window_ms':600000}").has("commits", "2", "resources.#.resource", `["stock/a","stock/c","stock/b"]`,
		"resources.#.repairs", "[1,0,0]", "resources.#.waiting", "[0,1,0]", "resources.#.calls", "[3,1,1]", "resources.1.frontier", "holder")
	c.curl("ListWorkflows", "{'waiting':true}").has("workflows.#.workflow", `["waiter"]`)
	c.curlAt(1, "GetActivity", "{}").has("commits", "0", "resources.#.resource", `["stock/c"]`)
}

func TestTheMetricsCountWhatHappenedAndHaveAllThatTheAlertsUse(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t)
		c.newGroup(1).found().add()
		c.repaired()
		c.begin("undone").send("Abort", "")
		c.curl("Begin", "{}")
		c.shop.fail("/page", http.StatusInternalServerError)
		c.once("parked", "page", "{'key':'1'}")
		c.bareWorker("starting", wire.Level).take(0)
		scrape := c.awaitMetrics(`sluice_free_slots{name="job"} 0`, `sluice_oldest_due_submission_seconds{name="job"} 0`, "sluice_commits_total 3", "sluice_gateway_wait_seconds_count 3", "sluice_repairs_total 1", "sluice_gateway_repairs_total 1",
			`sluice_gateway_refusals_total{code="REFUSED"} 1`, `sluice_gateway_refusals_total{code="INVALID"} 1`, `sluice_gateway_aborts_total{code="REQUESTED"} 1`,
			"sluice_parked_effects 1", `sluice_outbox_owed{service="pager"} 1`, `sluice_outbox_limit{service="pager"} 2`, `sluice_replica_caught_up{replica="3"} 1`,
			`sluice_home_up{home="1"} 1`, `sluice_home_owed{home="1"} 1`, `sluice_home_replica_caught_up{home="1",replica="3"} 1`)
		alerts, err := os.ReadFile("../../docs/alerts.yml")
		must(t, err)
		for _, name := range regexp.MustCompile(`sluice_\w+`).FindAllString(string(alerts), -1) {
			if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(scrape) {
				t.Errorf("an alert uses %s, which is not a metric", name)
			}
		}
	})
}

func TestTheMembersAreShownEvenWithoutALeader(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	stopReplicas := c.launch(replica.Config{Found: true}, vfs.NewMem())
	awaitMembers := func(want string) {
		c.await("the members are "+want, func() bool {
			s := c.curl("GetStatus", "{'members':true}")
			states := strings.Fields(strings.Trim(fmt.Sprint(s.Get("replicas.#.state").Array()), "[]"))
			return fmt.Sprint(slices.Sorted(slices.Values(states)), strings.Count(s.Get("connected").Raw, c.gateways[1])) == want
		})
	}
	awaitMembers("[FOLLOWER FOLLOWER LEADER] 1")
	stopReplicas[0]()
	stopReplicas[1]()
	awaitMembers("[BEHIND UNREACHABLE UNREACHABLE] 0")
	if scrape := c.awaitMetrics("sluice_leader 0"); strings.Contains(scrape, "sluice_commits_total") {
		t.Error("a counter that is not known is reported")
	}
}

func TestTheMetricsNeedAViewerAndTheConsolesFilesNobody(t *testing.T) {
	as := guarded(t)
	for holder, want := range map[string]int{"nobody": http.StatusUnauthorized, "ann": http.StatusForbidden, "viewer": http.StatusOK} {
		if status, _ := as[holder].get("/metrics"); status != want {
			t.Errorf("%s gets %d for the metrics, want %d", holder, status, want)
		}
	}
	if _, page := as["nobody"].get("/"); !strings.Contains(page, "console.js") {
		t.Errorf("the root is %q", page)
	}
}
