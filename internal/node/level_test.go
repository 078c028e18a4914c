package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

// This is a replica that was put back to its old release after the gateway had asked it.
func TestAReplicaStopsAtALevelThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	failures, _ := c.startFallible(emptyDisks())
	c.once("w", "note", "{'key':'1'}")
	c.curl("Upgrade", "{}").has("level", fmt.Sprint(wire.Level))

	link := leaderclient.Dial(leaderclient.Config{Gateway: 99, Replicas: c.config.Replicas})
	defer link.Close()
	link.Send(&wire.Command{Body: &wire.Command_RaiseLevel{RaiseLevel: wire.Level + 1}})
	select {
	case err := <-failures:
		if _, ok := errors.AsType[*wire.LevelError](err); !ok {
			t.Fatalf("a replica ended with %v", err)
		}
	case <-time.After(maxWait):
		t.Fatal("the replicas go on")
	}
}

func TestAGatewayThatWouldSkipALevelIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.once("w", "note", "{'key':'1'}")
	link := leaderclient.Dial(leaderclient.Config{Gateway: 99, Replicas: c.config.Replicas})
	defer link.Close()
	for newest, refused := range map[uint32]bool{wire.Level: false, wire.Level + 1: false, wire.Level + 2: true} {
		reply, err := link.Do(t.Context(), &wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Level: newest}}})
		must(t, err)
		if (reply.Error != nil) != refused {
			t.Errorf("a gateway that knows level %d was told %v", newest, reply.Error)
		}
	}
}

// launchAtLevel starts a cluster whose nodes have all been upgraded, and which is still at an older level.
func (c *cluster) launchAtLevel(level uint32, stored ...*api.Declaration) *cluster {
	t := c.t
	c.beforeGateways = func() {
		link := leaderclient.Dial(leaderclient.Config{Gateway: wire.LocalGateway | 99, Replicas: c.config.Replicas})
		defer link.Close()
		join := &wire.Join{Level: level, Text: c.config.Catalog.Text, Settings: c.config.Catalog.Settings()}
		_, err := link.Do(t.Context(), &wire.Command{Body: &wire.Command_Join{Join: join}})
		must(t, err)
		if len(stored) > 0 {
			tools, err := catalog.ParseWith("stored", []byte(join.Text), stored)
			must(t, err)
			declare := &wire.Declare{Declarations: stored, Settings: tools.Settings()}
			_, err = wire.UnlessRefused(link.Do(t.Context(), &wire.Command{Body: &wire.Command_Declare{Declare: declare}}))
			must(t, err)
		}
	}
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

func TestAClusterOfTheLevelBeforeIsUpgraded(t *testing.T) {
	t.Parallel()
	c := prepare(t).launchAtLevel(wire.Level - 1)
	c.once("before", "note", "{'key':'1'}")
	c.await("the upgrade finishes", func() bool { return c.curl("Upgrade", "{}").Get("level").Int() == wire.Level })
	c.once("after", "note", "{'key':'2'}")
}

func TestAnUpgradeWaitsUntilAStoredFunctionIsMended(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.launchAtLevel(wire.Level-1, &api.Declaration{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: "look", Tier: "read"}}})
	c.await("the upgrade names the function", func() bool { return strings.Contains(c.curl("Upgrade", "{}").Raw, "look: must say what it reads") })
	if level := c.status().Get("level").Int(); level != wire.Level-1 {
		t.Fatalf("the cluster has gone to level %d", level)
	}
	mended := &api.ToolDeclaration{Name: "look", Tier: "read", NoResources: true}
	if err := c.bareWorker("w", wire.Level).register(mended, true); err != nil {
		t.Fatal(err)
	}
	c.curl("Upgrade", "{}").has("level", fmt.Sprint(wire.Level))
}

func TestUntilAnUpgradeIsFinishedAFileIsMendedInSteps(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	const read = "\n[tools.NAME]\nservice = 'shop'\ntier = 'read'\nrequest = { path = '/', done = '2xx' }\n"
	c.text += strings.ReplaceAll(read, "NAME", "first") + strings.ReplaceAll(read, "NAME", "second")
	c.configure()
	c.launchAtLevel(wire.Level - 1)
	mendFirst, mendSecond := []string{"[tools.first]", "[tools.first]\nresources = []"}, []string{"[tools.second]", "[tools.second]\nresources = []"}
	must(t, c.apply(false, mendFirst...))
	if err := c.apply(false, mendSecond...); err == nil || !strings.Contains(err.Error(), "tools.first: must say") {
		t.Fatalf("a file that lacks more than the stored one got %v", err)
	}
	c.await("the upgrade names the rest", func() bool { return strings.Contains(c.curl("Upgrade", "{}").Raw, "tools.second: must say") })
	must(t, c.apply(false, append(mendFirst, mendSecond...)...))
	c.curl("Upgrade", "{}").has("level", fmt.Sprint(wire.Level))
}
