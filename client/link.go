package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sluice/api"
)

const (
	// protocolLevel is the one that this SDK is written for. It refuses a cluster below that.
	protocolLevel = 5

	heartbeatInterval = 250 * time.Millisecond
	// Silence is counted in heartbeats and not by the clock. A paused worker misses
	// its ticks, so it does not blame the gateway when it wakes.
	silentBeats = 4
	// The wait grows to this while every gateway fails, or a cluster that is merely
	// slow could never be rejoined. A gateway that says it is busy gets it too.
	maxSilentBeats = 8
	// A client that is away from its first gateway tries that again within this many beats.
	returnBeats = 80
	// A client that is told to move tries every gateway, and makes at least this many tries. One address may be a load balancer's.
	leastTries = 4
)

var (
	errSilent    = errors.New("no heartbeat was confirmed: the gateway is stalled or has no leader")
	errReturning = errors.New("it is time to try the first gateway again")
	errMoving    = errors.New("it is time to look for a quicker gateway")
	errSlow      = errors.New("the gateway is much slower than the others")
)

// A link is what attempts need to make requests. It is replaced, never changed.
type link struct {
	// stream is nil until a heartbeat has been confirmed on it. So the lease is safe
	// before any attempt resumes, and none uses up an incarnation on a gateway that has no leader.
	stream   *stream
	lease    uint64 // 0 while the client has none
	replaced chan struct{}
}

// relink is called only by stayConnected's goroutine.
func (c *Client) relink(s *stream, lease uint64) {
	old := c.link.Load()
	if old.stream == s && old.lease == lease {
		return
	}
	c.link.Store(&link{stream: s, lease: lease, replaced: make(chan struct{})})
	close(old.replaced)
	c.advanceAttempts()
}

// stayConnected goes round the gateways for as long as the client lives. Each
// client has its own order, so those that leave a gateway spread over the rest,
// and it returns to the first, so that they spread out again after a restart.
func (c *Client) stayConnected() {
	defer close(c.stopped)
	defer c.advanceAttempts()
	gateways := c.config.Gateways
	rand.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
	if local := c.config.LocalGateway; local != "" {
		gateways = slices.Insert(gateways, 0, local)
	}
	failures := 0 // gateways in a row that did not serve for long
	for i := 0; c.ctx.Err() == nil; i++ {
		address, start := gateways[i%len(gateways)], time.Now()
		s := openStream(c.ctx, address, c.config)
		away, choosy := i%len(gateways) != 0, failures < max(len(gateways), leastTries)
		err := c.visit(s, min(silentBeats+failures/len(gateways), maxSilentBeats), away, choosy)
		if err == errReturning || err == errMoving {
			c.retiring, failures = s, 0
			go c.retire(s, c.clockUs)
			if err == errReturning {
				i = -1
			}
			continue
		}
		s.fail(nil)
		served := c.link.Load().stream == s && time.Since(start) > heartbeatInterval
		c.leave(address, err)
		if served {
			failures = 0
		} else if failures++; failures%len(gateways) == 0 {
			sleep(c.ctx, jitter(heartbeatInterval)-time.Since(start))
		}
	}
}

func (c *Client) leave(address string, reason error) {
	if c.link.Load().stream.alive() {
		return // the gateway that it is trying to leave still serves
	}
	c.relink(nil, c.Lease())
	if c.ctx.Err() != nil {
		return
	}
	handshake, refused := errors.AsType[*HandshakeError](reason)
	_, isUnwelcome := errors.AsType[unwelcome](reason)
	reason = fmt.Errorf("gateway %s: %w", address, reason)
	c.config.Logger.Warn("leaving a gateway", "worker", c.config.Name, "reason", reason)
	c.mu.Lock()
	c.lastError = reason
	c.mu.Unlock()
	if isUnwelcome || refused && handshake.Denied() {
		c.refused(address, reason)
	} else {
		delete(c.refusing, address)
	}
}

// refused fails workflows once every gateway refuses the token. The client goes on trying, since it may be put back.
func (c *Client) refused(address string, reason error) {
	connected := c.clockUs != 0 || c.Lease() != 0
	if connected && len(c.refusing) == 0 {
		c.config.alarms.Error("the worker's token was refused", "worker", c.config.Name, "reason", reason)
	}
	c.refusing[address] = true
	mayAccept := func(gateway string) bool { return gateway != "" && !c.refusing[gateway] }
	if mayAccept(c.config.LocalGateway) || slices.ContainsFunc(c.config.Gateways, mayAccept) {
		return
	}
	reason = fmt.Errorf("every gateway refuses this worker or its token: %w", reason)
	if !connected {
		c.cancel(reason) // fails Dial at once
	}
	for _, t := range c.openAttempts() {
		if giveUp := t.workflow.giveUp; giveUp != nil {
			giveUp(reason)
		}
	}
}

// visit keeps the lease alive through one gateway until that fails, and says why it did.
// If the client is away from its first gateway, or is told to move, the visit ends after a while with the stream still serving.
// A choosy client has not yet looked everywhere in vain, and so moves at once.
func (c *Client) visit(s *stream, maxWait int, away, choosy bool) error {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	c.heartbeat(s)
	for silent, stay := 0, returnBeats/2+rand.N(returnBeats/2); ; {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case beat := <-s.beats:
			if refusal := beat.resp.GetError(); refusal.GetCode() == api.Error_INVALID {
				return unwelcome{refusal}
			}
			if lease := beat.resp.GetLease(); lease != nil && lease.Level < protocolLevel {
				return unwelcome{api.Errorf(api.Error_INVALID, "the cluster is older than 0.4.0, or its upgrade is not finished: upgrade it, and run `sluice upgrade finish`")}
			}
			move := beat.resp.GetLease().GetMove() && (choosy || stay <= 0)
			if present := c.link.Load().stream; move && present != s && present.alive() {
				return errSlow
			}
			if c.confirm(s, beat) {
				if silent, maxWait = 0, silentBeats; beat.resp.GetLease().GetBusy() {
					maxWait = maxSilentBeats
				}
			}
			if move {
				return errMoving
			}
		case <-ticker.C:
			if silent++; silent >= maxWait && len(s.beats) == 0 {
				return errSilent
			}
			if stay--; away && stay <= 0 && !c.retiring.alive() {
				return errReturning
			}
			if c.Lease() != 0 { // otherwise one is being taken, and this would take another
				c.heartbeat(s)
			}
		}
	}
}

// retire keeps a stream, and the lease, alive until another has taken over and the attempts that
// began on this one have ended. Moving them would repeat the calls that they are waiting for.
func (c *Client) retire(s *stream, clockUs int64) {
	defer c.advanceAttempts()
	defer s.fail(nil)
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for silent := 0; silent < silentBeats || len(s.beats) > 0; {
		select {
		case <-s.ctx.Done():
			return
		case beat := <-s.beats:
			if lease := beat.resp.GetLease(); lease != nil {
				silent, clockUs = 0, max(clockUs, lease.ClockUs)
			}
		case <-ticker.C:
			lease := c.Lease()
			if lease == 0 || !c.uses(s) {
				return
			}
			silent++
			s.sendHeartbeat(&api.Heartbeat{Lease: lease, ClockUs: clockUs, Level: protocolLevel, Moved: c.link.Load().stream != s})
		}
	}
}

func (c *Client) uses(s *stream) bool {
	return c.link.Load().stream == s || c.host.Load().uses(s) || slices.ContainsFunc(c.openAttempts(), func(t *attempt) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.stream == s
	})
}

// unwelcome is the answer to a heartbeat that will never be taken, such as one that names no cluster.
type unwelcome struct{ error }

// A beat is the answer to a heartbeat that renewed lease.
type beat struct {
	lease uint64
	resp  *api.Response
}

func (c *Client) heartbeat(s *stream) {
	heartbeat := &api.Heartbeat{Lease: c.Lease(), ClockUs: c.clockUs, Cluster: c.cluster, Level: protocolLevel}
	if heartbeat.Lease == 0 {
		heartbeat.Worker = c.config.Name
	}
	s.sendHeartbeat(heartbeat)
}

// confirm acts on a heartbeat's answer, and reports whether it came from a leader.
func (c *Client) confirm(s *stream, b beat) bool {
	lease, lost := b.resp.GetLease(), b.resp.GetError().GetCode() == api.Error_LEASE_LOST
	clear(c.refusing)
	switch {
	case b.lease != c.Lease(): // about a lease that is already given up
	case lease != nil:
		s.backlogged.Store(lease.Backlogged)
		c.inDatabase.Store(s.welcome.RecordsInDatabase)
		c.clockUs, c.cluster = max(c.clockUs, lease.ClockUs), cmp.Or(c.cluster, lease.Cluster)
		if b.lease != 0 && c.link.Load().stream != s {
			c.heartbeat(s) // the one just answered was dated before the outage
		}
		c.relink(s, lease.Id)
	case lost:
		c.config.Logger.Warn("the lease expired", "worker", c.config.Name, "lease", b.lease)
		c.relink(s, 0)
		c.heartbeat(s)
	}
	return lease != nil || lost
}

// jitter returns between half of d and all of it.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
