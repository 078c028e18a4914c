package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"sluice/internal/catalog"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/postgres"
	"sluice/internal/lab/workload"
)

// databases has each service's hosts, which are a round trip away.
type databases map[string]postgres.Hosts

func (all databases) String() string {
	var services []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		services = append(services, name+"="+strings.Join(all[name], ","))
	}
	return strings.Join(services, "+")
}

func parseDatabases(text string) databases {
	all := databases{}
	for service := range strings.SplitSeq(text, "+") {
		if name, hosts, ok := strings.Cut(service, "="); ok {
			all[name] = strings.Split(hosts, ",")
		}
	}
	return all
}

// startDatabases returns a stop that must be called even after an error.
func startDatabases(ctx context.Context, w *workload.Workload, standbys bool) (all databases, stop func(), err error) {
	network := cluster.NewNetwork(cmp.Or(*rtt, w.RTT))
	var servers []*postgres.Server
	all, stop = databases{}, func() {
		network.Close()
		for _, s := range servers {
			_ = s.Close() // nothing can be done about it
		}
	}
	add := func(service string, start func(*postgres.Server) error) error {
		free, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		free.Close()
		s, err := postgres.NewServer(free.Addr().String(), os.DevNull)
		if err != nil {
			return err
		}
		servers = append(servers, s)
		route, err := network.Route("", "", s.Addr)
		all[service] = append(all[service], route)
		return errors.Join(err, start(s))
	}
	for _, service := range w.Databases() {
		err = add(service, func(s *postgres.Server) error { return s.Lead(ctx, w, service) })
		if err == nil && standbys {
			err = add(service, func(s *postgres.Server) error { return s.Follow(ctx, all[service][0]) })
		}
		for _, host := range all[service] { // nobody reads the slot, which would keep all of the log
			if err == nil {
				err = query(ctx, postgres.Hosts{host}, "SELECT 1 FROM pg_drop_replication_slot('checker')", []any{new(int)}, func() {})
			}
		}
		if err != nil {
			break
		}
	}
	if *jitter {
		network.Jitter()
	}
	return all, stop, err
}

// query calls each whenever it has scanned a row.
func query(ctx context.Context, hosts postgres.Hosts, sql string, into []any, each func()) error {
	conn, err := pgx.Connect(ctx, hosts[:1].URL())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, sql) // ForEachRow returns its error
	_, err = pgx.ForEachRow(rows, into, func() error { each(); return nil })
	return err
}

func (all databases) catalog() (*catalog.Catalog, error) {
	const collection = "[records.%s]\nservice = %q\ntable = %q\nkey_columns = [%q]\ncolumns = [%s]\n"
	text := fmt.Sprintf(collection, workload.Inventory, workload.Inventory, "inventory", "key", "'n'")
	if all[workload.Ledger] != nil {
		text += fmt.Sprintf(collection, workload.Ledger, workload.Ledger, "accounts", "key", "'balance'")
		text += fmt.Sprintf(collection, "entries", workload.Ledger, "entries", "id", "'account', 'amount'")
	}
	for name, hosts := range all {
		text += fmt.Sprintf("[services.%s]\ndriver = 'postgres'\nurl = %q\n", name, hosts.URL())
	}
	return catalog.Parse("sluice.toml", []byte(text))
}

// totals is what a race checks: the sum of the rows that only intents add to, and the number of their entries.
type totals struct{ added, entries int64 }

func (all databases) totals(ctx context.Context, summed []string) (t totals, err error) {
	sum := "SELECT coalesce(sum(n), 0)::int8 FROM inventory WHERE split_part(key, '/', 1) = ANY ('{" + strings.Join(summed, ",") + "}')"
	err = query(ctx, all[workload.Inventory], sum, []any{&t.added}, func() {})
	if hosts := all[workload.Ledger]; hosts != nil && err == nil {
		err = query(ctx, hosts, "SELECT count(*) FROM entries WHERE starts_with(id, '"+entryPrefix+"')", []any{&t.entries}, func() {})
	}
	return t, err
}
