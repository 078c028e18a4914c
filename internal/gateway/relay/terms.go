package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// versionPoll is how often a wait for a new configuration looks whether it has come.
const versionPoll = 10 * time.Millisecond

// Reconfigure has all work use a later version of the catalog from its next request on.
// One goroutine at a time may call it.
func (c *Relay) Reconfigure(tools *catalog.Catalog, drivers map[string]driver.Driver) {
	before := c.latest.Load()
	config := before.config
	config.Catalog, config.Drivers = tools, drivers
	next := newUnseen(config)
	for name, service := range before.config.Catalog.Services {
		if now := tools.Services[name]; now != nil && now.Definition == service.Definition {
			next.breakers[name] = before.breakers[name]
		}
	}
	next.latest, next.leaving, next.day, next.trips = c.latest, c.leaving, c.day, c.trips
	next.audited, next.promotions, next.lastStatements = c.audited, c.promotions, c.lastStatements
	next.floors, next.witnessed, next.unproved = c.floors, c.witnessed, c.unproved
	next.overseeDrivers()
	c.latest.Store(next)
}

// Catalog returns the latest version.
func (c *Relay) Catalog() *catalog.Catalog { return c.latest.Load().config.Catalog }

// Sleep pauses by the relay's clock.
func (c *Relay) Sleep(ctx context.Context, duration time.Duration) error {
	return c.config.Clock.Sleep(ctx, duration)
}

// awaitVersion returns once the catalog is at least at that version.
func (c *Relay) awaitVersion(ctx context.Context, version uint64) error {
	for c.Catalog().Version < version {
		if err := c.Sleep(ctx, versionPoll); err != nil {
			return err
		}
	}
	return nil
}

func neededVersion(job *wire.Job) (version uint64) {
	for _, effect := range job.Effects {
		version = max(version, effect.ConfigurationVersion)
	}
	return version
}

// termsChanged names the part of the configuration that no longer is as a job needs it.
type termsChanged string

func (t termsChanged) Error() string {
	return string(t) + " was dropped or changed after the effect was made, and a retry would send it on the present terms"
}

func (c *Relay) changedTerms(job *wire.Job) error {
	tools := c.config.Catalog
	for _, effect := range job.GetEffects() {
		if effect.ConfigurationVersion >= tools.Version {
			continue
		}
		for _, route := range effect.Routes() {
			if !tools.Honors(route, effect.ConfigurationVersion) {
				return termsChanged(route)
			}
		}
	}
	return nil
}

// isOnOtherTerms reports whether an operator has retried an effect after its terms were changed.
func (c *Relay) isOnOtherTerms(effect *wire.Effect) bool {
	first := effect.VersionAtCommit
	return first != nil && *first < effect.ConfigurationVersion && !c.config.Catalog.Honors(effect.Route(), *first)
}

// refit returns the arguments of such an effect, if they fit the terms of its retry.
func (c *Relay) refit(tool *catalog.Tool, arguments []byte, effect *wire.Effect) ([]byte, error) {
	if effect.Reversible && tool.Undo == nil {
		return nil, misfit(errors.New("its workflow counts on undoing it, and its tool has no undo now"))
	}
	arguments, err := c.config.Catalog.AsCommitted(tool, effect.ConfigurationVersion).Refit(arguments, effect.References, effect.Undo)
	if err == nil {
		err = c.config.Catalog.CheckStillSent(tool, arguments, *effect.VersionAtCommit, effect.Undo)
	}
	if err != nil {
		return nil, misfit(err)
	}
	return arguments, nil
}

// misfit is the reason for parking again an effect that its new terms cannot carry.
func misfit(why error) error {
	return fmt.Errorf("it was made on other terms, and does not fit the present ones: %w. "+
		"Apply a file that it fits and retry it, or carry it out yourself and resolve it as done", why)
}

// checkTerms finds a catalog that is new enough for the retry loop's job, and fails if that has other terms for it.
func (e *retryLoop) checkTerms(ctx context.Context) error {
	if err := e.awaitVersion(ctx, neededVersion(e.job)); err != nil {
		return err
	}
	e.Relay = e.latest.Load()
	return e.changedTerms(e.job)
}

// followConfiguration moves to the latest catalog between two requests. A job that is
// failing because its service has moved would otherwise try the old address for ever.
func (e *retryLoop) followConfiguration() error {
	latest := e.latest.Load()
	service := latest.config.Catalog.Services[e.service.Name]
	if latest == e.Relay && service == e.service {
		return nil
	}
	if err := latest.changedTerms(e.job); err != nil {
		return err
	}
	if service == nil || service.Driver != e.service.Driver {
		return termsChanged("services." + e.service.Name)
	}
	if service.Definition != e.service.Definition {
		e.retryAfter = 0
	}
	e.Relay = latest
	e.aim(service)
	return nil
}

// parkUnroutable parks a job whose terms have changed.
func (e *retryLoop) parkUnroutable(reason termsChanged) *wire.Result {
	if len(e.waits) > 0 {
		return ended(wire.Result_IN_DOUBT, "it may have been sent, and now %v", reason)
	}
	result := unsendable(e.job, reason)
	if result.Kind == wire.Result_REFUSED && e.job.Effects[0].PendingCall { // its workflow must not be told of a refusal that no service gave
		return ended(wire.Result_IN_DOUBT, "it has had no effect so far, and %v", reason)
	}
	return e.withoutAVerdict(result)
}
