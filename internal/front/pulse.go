package front

import (
	"context"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/gateway"
)

const (
	pulseEvery = 50 * time.Millisecond
	// pulsePatience is as long as any worker waits for a heartbeat's answer.
	pulsePatience = 2 * time.Second
)

// pulse gathers the workers' heartbeats into one command.
type pulse struct {
	gateway *gateway.Gateway
	door    *door

	mu         sync.Mutex
	heartbeats []*api.Heartbeat
	owners     []string // empty without tokens
	answers    []func(*api.Lease, error)
}

// add calls answer once, from another goroutine. answer must not block.
func (p *pulse) add(ctx context.Context, h *api.Heartbeat, owner string, answer func(*api.Lease, error)) {
	if h.Lease == 0 {
		go func() { answer(p.gateway.Grant(ctx, h.Worker, owner)) }()
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heartbeats, p.answers = append(p.heartbeats, h), append(p.answers, answer)
	if owner != "" {
		p.owners = append(p.owners, owner)
	}
}

func (p *pulse) run(ctx context.Context) error {
	ticker := time.NewTicker(pulseEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		p.mu.Lock()
		go p.send(ctx, p.heartbeats, p.owners, p.answers)
		p.heartbeats, p.owners, p.answers = nil, nil, nil
		p.mu.Unlock()
	}
}

func (p *pulse) send(ctx context.Context, heartbeats []*api.Heartbeat, owners []string, answers []func(*api.Lease, error)) {
	ctx, cancel := context.WithTimeout(ctx, pulsePatience)
	defer cancel()
	renewal := p.gateway.Pulse(ctx, heartbeats, owners...)
	busy := p.door.busy()
	for i, answer := range answers {
		lease, err := renewal(i)
		if err == nil {
			lease.Busy = busy
		}
		answer(lease, err)
	}
}
