package main

import (
	"context"
	"errors"
	"maps"
	"path/filepath"

	"sluice/internal/lab/bench"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/postgres"
	"sluice/internal/lab/workload"
)

// shop is the services of one run: the stubs and databases that `sluice bench` would start, behind the same links.
type shop struct {
	stubs   bench.Stubs
	servers []*postgres.Server
	hosts   map[string]postgres.Hosts
	network *cluster.Network
	urls    map[string]string // at which a worker finds each service
}

func (t trial) openShop(ctx context.Context, group *cluster.Group, w *workload.Workload) (s *shop, err error) {
	s = &shop{hosts: map[string]postgres.Hosts{}, network: cluster.NewNetwork(w.RTT)}
	if s.stubs, err = bench.StartStubs(ctx, group, t.Setup, t.dir); err != nil {
		return s, err
	}
	s.urls = maps.Clone(s.stubs)
	for _, service := range w.Databases() {
		addr, err := group.FreeAddr()
		if err != nil {
			return s, err
		}
		server, err := postgres.NewServer(addr, filepath.Join(t.logs(), service+".log"))
		if err != nil {
			return s, err
		}
		s.servers, s.hosts[service] = append(s.servers, server), postgres.Hosts{addr}
		if err := server.Lead(ctx, w, service); err != nil {
			return s, err
		}
		if w.RTT > 0 {
			if addr, err = s.network.Route("", service, addr); err != nil {
				return s, err
			}
		}
		s.urls[service] = postgres.Hosts{addr}.URL()
	}
	return s, nil
}

// sample describes the databases.
func (s *shop) sample() (processes []history.ProcessSample) {
	for _, server := range s.servers {
		processes = append(processes, history.ProcessSample{Name: server.Addr, Role: databaseRole, CPU: server.CPU()})
	}
	return processes
}

// writeLogs has every service complete its log.
func (s *shop) writeLogs(ctx context.Context, w *workload.Workload, dir string) error {
	err := finishStubs(ctx, s.stubs)
	for service, hosts := range s.hosts {
		err = errors.Join(err, postgres.WriteLog(ctx, hosts, w, service, dir))
	}
	return err
}

func (s *shop) close() (err error) {
	s.network.Close()
	for _, server := range s.servers {
		err = errors.Join(err, server.Close())
	}
	return err
}
