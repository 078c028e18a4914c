package bench

import (
	"context"
	"errors"
	"net/url"
	"path/filepath"
	"time"

	"sluice/internal/lab/postgres"
	"sluice/internal/lab/workload"
)

// ErrLocalOnly is the answer to a workload that needs parts which only `sluice bench` starts.
var ErrLocalOnly = errors.New("a workload with PostgreSQL or outsiders cannot be run in parts: use sluice bench")

// RunsInParts reports whether the workload needs nothing but stubs and workers.
func RunsInParts(w *workload.Workload) bool { return w.Store == workload.Stub && len(w.Outsiders) == 0 }

// startDatabase starts and fills PostgreSQL, if that is the workload's inventory.
func (r *run) startDatabase(ctx context.Context) error {
	if r.workload.Store != workload.Postgres {
		return nil
	}
	addr, err := r.group.FreeAddr()
	if err != nil {
		return err
	}
	if r.database, err = postgres.Create(addr, filepath.Join(r.dir, "logs", workload.Inventory+".log")); err != nil {
		return err
	}
	if err := r.database.Start(ctx); err != nil {
		return err
	}
	return r.database.Fill(ctx, r.workload)
}

func (r *run) closeDatabase() error {
	if r.database == nil {
		return nil
	}
	return r.database.Close()
}

// urls says where each service is.
func (r *run) urls() map[string]string {
	urls := map[string]string{}
	if r.database != nil {
		urls[workload.Inventory] = r.database.URL
	}
	for name, url := range r.stubs {
		urls[name] = url
	}
	return urls
}

// delayDatabase puts the network between the gateways and PostgreSQL. A stub adds the round trip itself,
// since a proxy would need two more files for each of its thousands of connections.
func (r *run) delayDatabase(urls map[string]string) (map[string]string, error) {
	if r.database == nil || r.workload.RTT == 0 {
		return urls, nil
	}
	address, err := url.Parse(r.database.URL)
	if err != nil {
		return nil, err
	}
	address.Host, err = r.network.Route("", "", address.Host)
	urls[workload.Inventory] = address.String()
	return urls, err
}

// outage makes a service answer nothing for a while, and returns at once.
func (r *run) outage(ctx context.Context, service string, length time.Duration) error {
	if service != workload.Inventory || r.database == nil {
		return r.stubs.outage(ctx, service, length)
	}
	r.database.Pause()
	time.AfterFunc(length, r.database.Resume)
	return nil
}
