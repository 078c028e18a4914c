package cluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"sluice/internal/transport/socket/ports"
)

// Group owns child processes that all run one binary.
type Group struct {
	// Pins confines the processes of a role, or one by its name, to some cores, as taskset lists them. Set it before any starts.
	Pins map[string]string
	// OldBinary, if set, is what the runtime's processes run at first. Set it before any is added.
	OldBinary string

	binary string
	logDir string
	ctx    context.Context
	fail   context.CancelCauseFunc

	mu        sync.Mutex
	processes []*Process
}

// NewGroup returns an empty group that logs to logDir. The context it returns
// ends with a *DeathError as its cause when any process dies unasked.
func NewGroup(ctx context.Context, binary, logDir string) (*Group, context.Context, error) {
	if err := os.MkdirAll(logDir, 0o755); err != nil {
		return nil, nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	return &Group{binary: binary, logDir: logDir, ctx: ctx, fail: fail}, ctx, nil
}

// Add defines a process, without starting it.
func (g *Group) Add(name string, role Role, args ...string) *Process {
	p := &Process{Name: name, Role: role, group: g, args: args, binary: g.binary}
	if role.Runtime() && g.OldBinary != "" {
		p.binary = g.OldBinary
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.processes = append(g.processes, p)
	return p
}

// Processes returns all that were added, in that order.
func (g *Group) Processes() []*Process {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.processes)
}

// Close kills every process and waits until they are gone.
func (g *Group) Close() {
	g.fail(errClosed)
	var killing sync.WaitGroup
	for _, p := range g.Processes() {
		killing.Go(p.Kill)
	}
	killing.Wait()
}

// FreeAddr returns a loopback address that stays free for as long as the group lasts.
func (g *Group) FreeAddr() (string, error) {
	addr, release, err := ports.Reserve()
	if err == nil {
		context.AfterFunc(g.ctx, release)
	}
	return addr, err
}

// AwaitHTTP waits until a GET of url is answered with 200.
func AwaitHTTP(ctx context.Context, url string) error { return awaitOK(ctx, http.DefaultClient, url) }

func awaitOK(ctx context.Context, web *http.Client, url string) error {
	const patience = time.Minute
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("%s was not ready within %v", url, patience))
	defer cancel()
	for !answersOK(ctx, web, url) {
		if err := Sleep(ctx, 25*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func answersOK(ctx context.Context, web *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := web.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Sleep waits for d, or returns the cause of ctx if that ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return context.Cause(ctx)
}
