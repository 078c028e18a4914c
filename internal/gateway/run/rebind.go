package run

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/wire"
)

// rebind binds a run's calls to the catalog that is in use, and returns its version. A call whose
// tool has other terms now gets another name, so its read or its reversible call is made again.
func (t *Attempt) rebind() (version uint64) {
	tools := t.runner.View.Catalog()
	for _, c := range t.calls {
		t.rebindCall(c, tools)
	}
	t.dropOutdatedBases(tools)
	return tools.Version
}

// rebindCall returns what takes c's place in its run.
func (t *Attempt) rebindCall(c *Call, tools *catalog.Catalog) *Call {
	if c.version == tools.Version {
		return c
	}
	rebound := *c // whoever answers c may be reading it
	t.bind(&rebound, tools)
	rebound.named = false
	t.calls = slices.Clone(t.calls)
	t.calls[c.index] = &rebound
	t.forgetNamesAfter(c.index)
	return &rebound
}

// A gateway hears of a new version only with its next heartbeat, so it asks the leader before it calls a call invalid (I30):
//
//	a worker declares a tool through gateway 1, and submits a workflow that calls it
//	gateway 2 says that there is no such tool, and the workflow fails for good, or commits on that answer

// bindToLatest returns what takes the place of a call that is about to be answered.
func (t *Attempt) bindToLatest(ctx context.Context, c *Call) (*Call, error) {
	if c.invalid == nil || t.outcome != nil {
		return c, nil
	}
	if err := t.awaitLatestConfiguration(ctx); err != nil {
		return c, err
	}
	return t.rebindCall(c, t.runner.View.Catalog()), nil
}

// rebindToLatest is rebind before a review, which would tell the workflow of a call that has become invalid.
func (t *Attempt) rebindToLatest(ctx context.Context) (version uint64, err error) {
	version = t.rebind()
	if !slices.ContainsFunc(t.calls, func(c *Call) bool { return c.invalid != nil && c.told.kind() != failedTag }) {
		return version, nil
	}
	err = t.awaitLatestConfiguration(ctx)
	return t.rebind(), err
}

func (t *Attempt) awaitLatestConfiguration(ctx context.Context) error {
	q := &wire.Query{VersionOnly: true, Body: &wire.Query_Configuration{Configuration: &api.GetConfigurationRequest{}}}
	reply, err := t.await(func() (*wire.Reply, error) { return t.runner.confirm(ctx, q) })
	if err != nil {
		return err
	}
	return t.awaitConfiguration(ctx, reply.ConfigurationVersion)
}

// correctDescriptions adds to a repair each call whose tool uses records otherwise than its worker took it to. An answer
// cannot tell the worker in time, since a call is bound anew at each seal:
//
//	a function sets a count to 50, and calls a statement that is listed as using no records     so the write waits until it returns
//	the statement has been changed to take one from that count                                  the write would undo that
func (t *Attempt) correctDescriptions(repair *api.Repair, reliedOn []*api.Tool) {
	if len(reliedOn) == 0 {
		return
	}
	described := map[string]*api.Tool{}
	for _, tool := range reliedOn {
		described[tool.Name] = tool
	}
	for _, c := range t.calls {
		if c.invalid != nil || c.Tool.Collection() == "" {
			continue
		}
		old := described[c.asked.tool]
		if old == nil || old.Collection == c.Tool.Collection() && old.Tier == c.Tool.Tier.String() {
			continue
		}
		delete(described, c.asked.tool)
		repair.Tools = append(repair.Tools, c.Tool.Describe())
		i, listed := slices.BinarySearchFunc(repair.Changes, uint32(c.index), func(change *api.Change, index uint32) int {
			return cmp.Compare(change.Index, index)
		})
		if !listed {
			repair.Changes = slices.Insert(repair.Changes, i, &api.Change{
				Index: uint32(c.index), Tool: c.Tool.Name, ArgumentsJson: string(c.Arguments),
				Description: fmt.Sprintf("%s has been configured anew, and the records that it uses may differ.", c.Tool.Name),
			})
		}
	}
}

// dropOutdatedBases forgets the records of each collection that has changed since they may have been loaded. Their
// positions do not show that: a gateway that is behind loads from the old table after the log has made the change.
func (t *Attempt) dropOutdatedBases(tools *catalog.Catalog) {
	if t.basesSince >= tools.Version {
		return
	}
	maps.DeleteFunc(t.bases, func(resource string, _ *base) bool {
		collection, _, _ := strings.Cut(resource, "/")
		return !tools.Honors(wire.RecordsRoute(collection), t.basesSince)
	})
	t.forgetListings(func(s *wire.Search) bool { return !tools.Honors(wire.RecordsRoute(s.Collection), t.basesSince) })
	t.basesSince = tools.Version
}

func (t *Attempt) awaitConfiguration(ctx context.Context, version uint64) (err error) {
	for t.runner.View.Catalog().Version < version && err == nil {
		t.unlocked(func() { err = t.runner.Relay.Sleep(ctx, view.ConfigureEvery) })
	}
	if err != nil {
		return unavailable(err)
	}
	return nil
}
