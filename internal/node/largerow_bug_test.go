package node_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
	"sluice/internal/node"
)

// awaitLargeApprovals has 24 workflows wait for a person. Each has read 50 documents of 60 kB and holds one
// short mail, which is within every default limit.
func awaitLargeApprovals(t *testing.T) (*cluster, *group) {
	c := prepare(t)
	c.text += "[records.documents]\n"
	c.configure("[tools.mail]", "[tools.mail]\napproval = '1h'")
	orderer := c.startWithHomes(0)[0]
	orderer.awaitCaughtUp()
	const documents, workflows = 50, 24
	for i := range documents {
		c.once(fmt.Sprint("put-", i), "documents.put", fmt.Sprintf("{'key':'%d','value':'%s'}", i, strings.Repeat("x", 60_000)))
	}
	sluice := api.NewSluiceClient(c.connect(c.gateways[0]))
	for n := range workflows {
		id := fmt.Sprint("review-", n)
		w := c.begin(id)
		for i := range documents {
			w.call("documents.get", fmt.Sprintf("{'key':'%d'}", i)).has("answer.kind", "OK")
		}
		w.call("mail", fmt.Sprintf("{'key':'%d'}", n))
		ended := make(chan string, 1)
		go func() {
			r, err := sluice.Commit(t.Context(), &api.CommitRequest{Workflow: id, Attempt: 1, Calls: new(uint32(documents + 1))})
			ended <- fmt.Sprint(r, err)
		}()
		c.await("it asks for approval, or is refused", func() bool {
			return len(ended) > 0 || c.curlAt(1, "ListApprovals", "{}").Get("pending.#(workflow=="+id+")").Exists()
		})
		if len(ended) > 0 {
			t.Logf("%s does not wait: %s", id, <-ended)
		}
	}
	return c, orderer
}

func TestABackupCanBeTakenWhileLargeWorkflowsAwaitApproval(t *testing.T) {
	if knownbug.Open(t, "large-row-over-frame") {
		return
	}
	c, _ := awaitLargeApprovals(t)
	var err error
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		err = node.Backup(ctx, c.config.Replicas[2], nil, func(uint32) (io.Writer, error) { return io.Discard, nil })
		if cancel(); err == nil {
			return
		}
	}
	t.Fatal(err)
}

func TestAReplicaCanBeReplacedWhileLargeWorkflowsAwaitApproval(t *testing.T) {
	if knownbug.Open(t, "large-row-over-frame") {
		return
	}
	c, orderer := awaitLargeApprovals(t)
	since := c.status().Get("clock_us").Int()
	c.await("every replica has taken a checkpoint", func() bool { return c.status().Get("clock_us").Int() > since+10e6 })
	replaced := orderer.leader()%3 + 1
	orderer.powerOff(replaced)
	orderer.members[replaced].disk = newCrashDisk()
	orderer.powerOn(replaced)
	for start := time.Now(); !orderer.statusOf(replaced).CaughtUp; time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > 40*time.Second {
			t.Fatalf("the empty replica has not copied 80 MB in 40 s: %+v", orderer.statusOf(replaced))
		}
	}
}

func TestASurvivorIsRecoveredWhileLargeWorkflowsAwaitApproval(t *testing.T) {
	if knownbug.Open(t, "large-row-over-frame") {
		return
	}
	c, orderer := awaitLargeApprovals(t)
	since := c.status().Get("clock_us").Int()
	c.await("every replica has taken a checkpoint", func() bool { return c.status().Get("clock_us").Int() > since+10e6 })
	survivor := orderer.leader()
	orderer.powerOff(1, 2, 3)
	must(t, orderer.recoverFrom(survivor))
}
