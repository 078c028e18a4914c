package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
)

// Stubs holds the URL of each stub service, by its name.
type Stubs map[string]string

// Config returns the gateways' configuration for some databases and these stubs, or front ends if there are no stubs.
func (s Stubs) Config(w *workload.Workload, databases Databases, claims string) ([]byte, error) {
	hosts, err := databases.hosts(w)
	if err = errors.Join(err, checkClaims(claims)); err != nil {
		return nil, err
	}
	urls := map[string]string{}
	maps.Copy(urls, s)
	for service := range hosts {
		urls[service] = hosts[service].URL()
	}
	if len(s) == 0 {
		return stub.FrontendConfig(w, urls, claims), nil
	}
	return stub.Config(w, urls, claims), s.validate(w)
}

func checkClaims(claims string) error {
	if claims != "begin" && claims != "lazy" {
		return fmt.Errorf("--claims must be begin or lazy, not %q", claims)
	}
	return nil
}

func (s Stubs) validate(w *workload.Workload) error {
	for _, name := range w.Stubs() {
		if s[name] == "" {
			return fmt.Errorf("--stubs lacks %s=URL", name)
		}
	}
	return nil
}

// StartStubs runs each service as a process that logs to the run directory.
// It leaves out those that are in PostgreSQL.
func StartStubs(ctx context.Context, group *cluster.Group, setup Setup, dir string) (Stubs, error) {
	w, _, err := setup.Load()
	if err != nil {
		return nil, err
	}
	stubs := Stubs{}
	for _, name := range w.Stubs() {
		addr, err := group.FreeAddr()
		if err != nil {
			return nil, err
		}
		stubs[name] = "http://" + addr
		debugAddr, err := group.FreeAddr()
		if err != nil {
			return nil, err
		}
		p := group.Add(name, cluster.Stub, "stub", name, "--debug-listen", debugAddr, "--workload", setup.File, "--seed", fmt.Sprint(setup.Seed),
			"--inventory", string(setup.Inventory), "--rtt", w.RTT.String(), "--scale", fmt.Sprint(setup.Scale), "--listen", addr, "--out", dir)
		p.DebugAddr = debugAddr
		if err := p.Start(); err != nil {
			return nil, err
		}
	}
	for _, url := range stubs {
		if err := cluster.AwaitHTTP(ctx, url+"/control/health"); err != nil {
			return nil, err
		}
	}
	return stubs, nil
}

// startFrontends starts one for each gateway, if the run has them, and returns the gateways' environments.
func (r *run) startFrontends(gateways int) (envs [][]string, err error) {
	for i := 0; r.Frontends && i < gateways; i++ {
		debugAddr, err := r.group.FreeAddr()
		if err != nil {
			return nil, err
		}
		var env []string
		args := []string{"stub-frontend", "--debug-listen", debugAddr}
		for service, url := range r.stubs {
			addr, err := r.group.FreeAddr()
			if err != nil {
				return nil, err
			}
			args = append(args, "--stubs", service+"="+url, "--listen", service+"="+addr)
			env = append(env, stub.URLVariable(service)+"=http://"+addr)
		}
		p := r.group.Add(fmt.Sprint("frontend-", i+1), cluster.Frontend, args...)
		p.DebugAddr, envs = debugAddr, append(envs, env)
		if err := p.Start(); err != nil {
			return nil, err
		}
	}
	return envs, nil
}

// ServeFrontends runs a front end to each stub that has an address to listen on, until the stubs have finished.
// Each service has a port of its own, since a gateway has only so many connections to one port.
func (s Stubs) ServeFrontends(ctx context.Context, listen map[string]string) error {
	serving, ctx := errgroup.WithContext(ctx)
	for service, address := range listen {
		serving.Go(func() error {
			if s[service] == "" {
				return fmt.Errorf("--stubs lacks %s=URL", service)
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			defer listener.Close()
			return stub.ServeFrontend(ctx, listener, strings.TrimPrefix(s[service], "http://"))
		})
	}
	return serving.Wait()
}

func (s Stubs) outage(ctx context.Context, service string, length time.Duration) error {
	_, err := s.control(ctx, service, http.MethodPost, fmt.Sprintf("outage?for=%dms", length.Milliseconds()))
	return err
}

// Pending counts the requests that have yet to take effect.
func (s Stubs) Pending(ctx context.Context) (total int64, err error) {
	for service := range s {
		health, err := s.control(ctx, service, http.MethodGet, "health")
		if err != nil {
			return 0, err
		}
		total += health.Pending
	}
	return total, nil
}

// Finish has each stub complete its log.
func (s Stubs) Finish(ctx context.Context) error {
	var finishing errgroup.Group
	for service := range s {
		finishing.Go(func() error {
			_, err := s.control(ctx, service, http.MethodPost, "finish")
			return err
		})
	}
	return finishing.Wait()
}

func (s Stubs) control(ctx context.Context, service, method, path string) (health stub.Health, err error) {
	body, err := fetch(ctx, method, s[service]+"/control/"+path)
	if err == nil {
		err = json.Unmarshal(body, &health)
	}
	return health, err
}

func fetch(ctx context.Context, method, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return cluster.Fetch(ctx, method, url, nil)
}
