package gateway

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/wire"
)

const (
	// repeatOffersUs is how often unchanged offers are logged again. A group forgets them with the gateway's relay lease.
	repeatOffersUs = 500_000
	// A refused declaration is tried so often, with this pause, in case the worker that it disagrees with has only just ended.
	declareTries = 10
	declarePause = 100 * time.Millisecond
)

// hosting is the offers that were last logged.
type hosting struct {
	mu       sync.Mutex
	offers   *wire.Offers
	loggedUs int64
}

// offersToLog returns nil if the next heartbeat batch need not carry the offers.
func (g *Gateway) offersToLog() *wire.Offers {
	if g.Offers == nil {
		return nil
	}
	h, offers, now := &g.hosting, g.Offers(), g.View.ClockUs()
	h.mu.Lock()
	defer h.mu.Unlock()
	if offers == h.offers && now-h.loggedUs < repeatOffersUs {
		return nil
	}
	h.offers, h.loggedUs = offers, now
	return offers
}

// LogOffers logs the present offers. It returns with a catalog that is at least as new as the cluster's was then.
// If that has a contract which was offered, nobody can replace the contract until the offer is withdrawn.
func (g *Gateway) LogOffers(ctx context.Context) (*catalog.Catalog, error) {
	batch := &wire.HeartbeatBatch{Offers: g.Offers(), Level: wire.Level, Sick: g.Sick()}
	reply, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: batch}})
	if err != nil {
		return nil, err
	}
	return g.catalogAt(ctx, reply.ConfigurationVersion)
}

// Declare returns once this gateway uses a catalog that has a worker's declarations. check may refuse that catalog.
// owner is as in Grant.
func (g *Gateway) Declare(ctx context.Context, r *api.Register, owner, by string, check func(*catalog.Catalog) error) error {
	if unstated := catalog.CheckStatedFunctions(r.Declarations); unstated != nil {
		level, err := g.Level(ctx)
		if err != nil {
			return err
		}
		if level >= wire.Level { // until then, only its new functions must be: see Merge.CheckStatedFunctions
			return api.Errorf(api.Error_INVALID, "%s", strings.ToValidUTF8(unstated.Error(), "?"))
		}
	}
	tools, refusals := g.Catalog(), 0
	for {
		merge := catalog.MergeDeclarations(tools.Declarations, r.Declarations, r.First)
		if !merge.Changed {
			return nil
		}
		level, err := g.Level(ctx)
		if err != nil {
			return err
		}
		// Only a worker that has just started tries to replace a contract that it could share, so an argument that nobody has any more goes.
		if (refusals > 0 || !r.First) && functionsMayGainArguments(level) {
			if merge = catalog.MergeDeclarations(tools.Declarations, catalog.Beside(tools.Declarations, r.Declarations), r.First); !merge.Changed {
				return nil
			}
		}
		owners := ownersAfter(tools, merge.Declarations, owner)
		if err := checkRoom(merge.Declarations, owners, owner); err != nil {
			return api.Errorf(api.Error_INVALID, "with those that the cluster has, %s. "+
				"An operator can remove those that are not used with `sluice config forget`", err.Message)
		}
		var merged *catalog.Catalog
		declare, err := newDeclare(tools, merge, func(next *catalog.Catalog) error {
			merged = next
			return cmp.Or(merge.CheckStatedFunctions(), next.CheckKnownAt(level), check(next))
		})
		if err != nil {
			return api.Errorf(api.Error_INVALID, "%s", strings.ToValidUTF8(err.Error(), "?"))
		}
		declare.By, declare.Owners = by, owners
		merged.MarkNewlyOrdered(declare, tools)
		reply, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Declare{Declare: declare}})
		switch {
		case err != nil:
		case reply.Error == nil:
			tools, err = g.catalogAt(ctx, reply.Configuration.Version)
		case refusals == declareTries:
			return disagreement(merge, reply.Error)
		default:
			refusals++
			err = g.Relay.Sleep(ctx, declarePause)
		}
		if err != nil {
			return err
		}
	}
}

// Forget removes the declarations of the hosted functions that match a pattern, and returns the configuration without them.
// For "records." and a pattern, it removes those of the collections that match.
func (g *Gateway) Forget(ctx context.Context, name, by string) (*wire.Configuration, error) {
	isIt := func(d *api.Declaration) bool {
		matches, _ := path.Match(name, catalog.Identify(d).Name)
		return d.GetTool() != nil && matches
	}
	kind := "function"
	if pattern, ok := strings.CutPrefix(name, "records."); ok { // no function has a dot in its name
		kind = "collection"
		isIt = func(d *api.Declaration) bool {
			matches, _ := path.Match(pattern, d.GetCollection().GetName())
			return d.GetCollection() != nil && matches
		}
	}
	present, err := g.Configuration(ctx)
	if err == nil && !slices.ContainsFunc(present.Declarations, isIt) {
		return nil, api.Errorf(api.Error_NOT_FOUND, "no worker has declared a %s named %.100q", kind, name)
	}
	for err == nil && slices.ContainsFunc(present.Declarations, isIt) {
		present, err = g.tryToForget(ctx, present, isIt, by)
	}
	return present, err
}

func (g *Gateway) tryToForget(ctx context.Context, present *wire.Configuration, isIt func(*api.Declaration) bool, by string) (*wire.Configuration, error) {
	tools, err := g.catalogAt(ctx, present.Version)
	if err != nil {
		return nil, err
	}
	rest := catalog.Merge{Declarations: slices.DeleteFunc(slices.Clone(tools.Declarations), isIt)}
	for _, d := range tools.Declarations {
		if d.GetTool() != nil && isIt(d) {
			rest.Replaced = append(rest.Replaced, wire.HostedService(catalog.Identify(d).Name))
		}
	}
	declare, err := newDeclare(tools, rest, func(*catalog.Catalog) error { return nil })
	if err != nil {
		return nil, api.Errorf(api.Error_INVALID, "%v", err) // as when a tool of the file has it as its hold
	}
	declare.By, declare.Owners = by, ownersAfter(tools, rest.Declarations, "")
	reply, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Declare{Declare: declare}})
	if refusal := reply.GetError(); refusal != nil {
		return nil, api.Errorf(refusal.Code, "it cannot be forgotten now, because %s", obstacle(refusal))
	}
	return reply.GetConfiguration(), err
}

// obstacle leaves out the advice that is for a configuration file.
func obstacle(refusal *api.Error) string {
	reason, _, _ := strings.Cut(refusal.Message, ", which this configuration")
	if rest, ok := strings.CutPrefix(reason, "this configuration drops or moves "); ok {
		collection, _, _ := strings.Cut(rest, ",")
		return collection + " has records"
	}
	return reason
}

func newDeclare(present *catalog.Catalog, merge catalog.Merge, check func(*catalog.Catalog) error) (*wire.Declare, error) {
	declare := &wire.Declare{Replaces: present.Version, Declarations: merge.Declarations, Changed: merge.Replaced}
	next, err := catalog.ParseWith("the worker's declarations", []byte(present.Text), merge.Declarations)
	if err != nil {
		return nil, err
	}
	declare.Settings, declare.DroppedTools = next.Settings(), present.ToolsDroppedBy(next)
	next.MarkRestated(declare.Settings.Routes, present)
	return declare, check(next)
}

func disagreement(merge catalog.Merge, refusal *api.Error) *api.Error {
	if len(merge.Differences) == 0 {
		return refusal
	}
	return api.Errorf(api.Error_INVALID, "this worker disagrees with the cluster about %s. That cannot change now, because %s. "+
		"Give the new function a higher version, so that both can run", strings.Join(merge.Differences, ", and about "), obstacle(refusal))
}

// catalogAt waits until the gateway has loaded a version, or a later one.
func (g *Gateway) catalogAt(ctx context.Context, version uint64) (*catalog.Catalog, error) {
	for g.Catalog().Version < version {
		if err := g.Relay.Sleep(ctx, view.ConfigureEvery); err != nil {
			return nil, err
		}
	}
	return g.Catalog(), nil
}
