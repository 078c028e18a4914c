package pgdriver

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A primary that freezes, or whose packets are dropped, fails no request: its sessions just wait, and so does each new one that tries
// the url's hosts in turn. A time-out cannot tell that from a slow statement. So the driver watches all of the url's addresses side by side,
// each through a connection of its own, and acts only on finding something better:
//
//   - A look that finds another primary starts a new term, which ends the sessions that wait.
//   - No session is opened at an address while another has a better rank.
//
// A list of hosts is always watched, so that an old primary is left even if it goes on answering. A single host, whose name
// or proxy may move, is watched only while a socket has stalled.

const (
	lookInterval = 250 * time.Millisecond
	// lookTimeout bounds a look, and the connecting before it. An address gets one new connection in that time.
	lookTimeout = time.Second
)

// finding is what a look at an address has found.
type finding int

const (
	nothingYet finding = iota
	silence
	noPrimary // a standby, an old primary or an error
	reached
)

// address is one of the addresses that the url's hosts have, or have had.
type address struct {
	stop     context.CancelFunc // its looks; nil if no host has it now
	since    time.Time
	term     uint64 // the last whose server it has led to
	lastLook finding
}

// rank is 2 if an address leads to the present server, 1 if it did, and otherwise 0.
func (p *primary) rank(a *address) int {
	switch {
	case a.term != p.term || p.term == 0:
		return 0
	case a.lastLook != reached:
		return 1
	}
	return 2
}

func (p *primary) isPassedOver(name string) bool {
	a := p.addresses[name]
	if a == nil {
		return false
	}
	for _, other := range p.addresses {
		if other.stop != nil && p.rank(other) > p.rank(a) {
			return true
		}
	}
	return p.replaced && a.lastLook == silence
}

// Replaced says that another driver has the service now, so that a request which waits for a silent address had better fail.
func (d *Driver) Replaced() {
	d.primary.mu.Lock()
	defer d.primary.mu.Unlock()
	d.primary.replaced = true
}

// hostsOf lists a configuration's hosts. One that may do without TLS is listed twice.
func hostsOf(config *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

func setHosts(config *pgconn.Config, hosts []*pgconn.FallbackConfig) {
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = hosts[0].Host, hosts[0].Port, hosts[0].TLSConfig, hosts[1:]
}

func (p *primary) hasSeveralHosts() bool {
	return slices.ContainsFunc(p.config.Fallbacks, func(h *pgconn.FallbackConfig) bool { return h.Host != p.config.Host || h.Port != p.config.Port })
}

// awaitFirstLooks starts the watch. It keeps the first session from settling on an old primary that is listed before its successor.
func (p *primary) awaitFirstLooks(ctx context.Context) error {
	p.startWatch()
	for p.hasSeveralHosts() && !p.hasLooked() {
		if !pause(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// hasLooked reports whether every address has had its chance.
func (p *primary) hasLooked() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range p.addresses {
		if a.stop != nil && a.lastLook == nothingYet && (p.term == 0 || time.Since(a.since) < lookInterval) {
			return false
		}
	}
	return p.addresses != nil
}

// watch runs until ctx ends.
func (p *primary) watch(ctx context.Context) {
	var resolved time.Time
	for running := true; running; running = pause(ctx, lookInterval) {
		if stalled := p.tendSockets(); !stalled && !p.hasSeveralHosts() {
			p.watchOnly(ctx, nil)
		} else if time.Since(resolved) >= lookTimeout {
			resolved = time.Now()
			p.watchOnly(ctx, p.resolve(ctx))
		}
	}
}

// tendSockets cuts the stalled sockets that have a better place to go, and reports whether any has stalled.
func (p *primary) tendSockets() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stalled = false
	for s := range p.sockets {
		if !s.isStalled() {
			continue
		}
		p.stalled = true
		if s.term != p.term && !p.leadsToPresent(s) || p.isPassedOver(s.address) && p.addresses[s.address].lastLook == silence {
			s.cut()
		}
	}
	return p.stalled
}

// leadsToPresent reports whether a socket that was dialled before the present term cannot have gone to an earlier server.
func (p *primary) leadsToPresent(s *socket) bool { return p.term == 1 && !p.isPassedOver(s.address) }

// resolve returns a configuration for each address that the url's hosts have now.
func (p *primary) resolve(ctx context.Context) map[string]*pgconn.Config {
	hosts := map[string][]*pgconn.FallbackConfig{}
	for _, h := range hostsOf(p.config) {
		numbers := []string{h.Host}
		if network, _ := pgconn.NetworkAddress(h.Host, h.Port); network == "tcp" {
			ctx, cancel := context.WithTimeout(ctx, lookTimeout)
			numbers, _ = p.config.LookupFunc(ctx, h.Host) // a session that meets the same error reports it
			cancel()
		}
		for _, number := range numbers {
			_, name := pgconn.NetworkAddress(number, h.Port)
			hosts[name] = append(hosts[name], &pgconn.FallbackConfig{Host: number, Port: h.Port, TLSConfig: h.TLSConfig})
		}
	}
	configs := map[string]*pgconn.Config{}
	for name := range hosts {
		configs[name] = p.config.Copy()
		configs[name].ConnectTimeout = lookTimeout
		configs[name].RuntimeParams["application_name"] = "sluice watch"
		setHosts(configs[name], hosts[name])
	}
	return configs
}

// watchOnly starts and stops the looks at addresses.
func (p *primary) watchOnly(ctx context.Context, configs map[string]*pgconn.Config) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.addresses == nil {
		p.addresses = map[string]*address{}
	}
	for name, a := range p.addresses {
		if a.stop != nil && configs[name] == nil {
			a.stop()
			a.stop = nil
		}
	}
	for name, config := range configs {
		if p.addresses[name] == nil {
			p.addresses[name] = &address{since: time.Now()}
		}
		if a := p.addresses[name]; a.stop == nil {
			looks, stop := context.WithCancel(ctx)
			a.stop = stop
			go p.watchAddress(looks, name, config)
		}
	}
}

func (p *primary) watchAddress(ctx context.Context, name string, config *pgconn.Config) {
	for ctx.Err() == nil {
		renewal := time.Now().Add(lookTimeout)
		if conn, err := p.login.connect(ctx, config); err != nil {
			p.noteFailedLook(ctx, name, err)
		} else {
			p.lookThrough(ctx, conn, name, renewal)
		}
		pause(ctx, time.Until(renewal))
	}
}

// lookThrough looks until its connection fails. While a socket has stalled, it gives the connection up at the time of renewal:
// a proxy may lead elsewhere by then, although the old primary still answers, and only its commits wait for a standby that has left.
func (p *primary) lookThrough(ctx context.Context, conn *pgconn.PgConn, name string, renewal time.Time) {
	defer closeConnection(conn)
	for {
		look, cancel := context.WithTimeout(ctx, lookTimeout)
		found, _, err := p.identify(look, conn)
		cancel()
		if err == nil {
			_, err = p.reach(found, name)
		}
		if err != nil {
			p.noteFailedLook(ctx, name, err)
		}
		if err != nil && !errors.Is(err, errNotPrimary) || !pause(ctx, lookInterval) {
			return
		}
		p.mu.Lock()
		outdated := p.stalled && time.Now().After(renewal) || err == nil && found.started != p.server.started
		p.mu.Unlock()
		if outdated {
			return
		}
	}
}

func (p *primary) noteFailedLook(ctx context.Context, name string, err error) {
	if ctx.Err() != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.addresses[name]
	if p.rank(a) == 2 {
		slog.Warn("the database's primary does not answer, or takes no writes; its url's addresses are watched for another", "service", p.service)
	}
	a.lastLook = noPrimary
	if errors.Is(err, context.DeadlineExceeded) || pgconn.Timeout(err) {
		a.lastLook = silence
	}
}

func closeConnection(conn *pgconn.PgConn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx) // the socket is closed in any case
}

// pause reports whether ctx has outlasted it.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
