package run

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// A submitted workflow that would wait long for something sick **gives way**: it aborts, and waits as a submission until that calls it (W32). Otherwise:
//
//	one service is down, and five workflows a second wait for it     after 20 s they have every slot of their worker
//	the workflows that need only other services                      wait for as long as the outage lasts
//
// The gateway sees the wait, and the log decides: see txn/giveway.go.

const (
	// leastSilentCalls must be waiting for a tool before others give way. So few take no worker's slots, and show when it is back.
	leastSilentCalls = 8
	// lockPatience is how long a commit waits for another program's lock. Once one has given way, others do so at once for as long.
	lockPatience = 3 * time.Second
)

// obstacles is what keeps a gateway's submitted workflows waiting.
type obstacles struct {
	mu    sync.Mutex
	tools map[string]*silence
	locks map[string]time.Time // until when to give way at once
}

// silence is the calls of one tool that are under way.
type silence struct {
	calls        int
	since, tried time.Time // when a call was last answered, and when one last began
}

// begin counts a call. It reports false instead if the tool has answered nobody for a time-out, unless none has been tried for as long.
func (o *obstacles) begin(tool *catalog.Tool, now time.Time, insist bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	s, timeout := o.tools[tool.Name], tool.Service.Timeout
	switch {
	case s == nil:
		if s = (&silence{since: now}); o.tools == nil {
			o.tools = map[string]*silence{}
		}
		o.tools[tool.Name] = s
	case !insist && s.calls >= leastSilentCalls && now.Sub(s.since) > timeout && now.Sub(s.tried) < timeout:
		return false
	}
	s.calls, s.tried = s.calls+1, now
	return true
}

func (o *obstacles) end(tool *catalog.Tool, now time.Time, answered bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.tools[tool.Name]
	if s.calls--; s.calls == 0 {
		delete(o.tools, tool.Name)
	} else if answered {
		s.since = now
	}
}

func (o *obstacles) isLocked(name string, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return now.Before(o.locks[name])
}

func (o *obstacles) noteLock(name string, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.locks == nil || len(o.locks) >= 4096 {
		o.locks = map[string]time.Time{}
	}
	o.locks[name] = now.Add(lockPatience)
}

func (t *Attempt) mayGiveWay() bool { return t.id.Grant != 0 && !t.adopted }

// giveWay returns nil if the attempt is to wait after all.
func (t *Attempt) giveWay(ctx context.Context, to, reason string) error {
	_, err := t.log(ctx, &wire.Command{Body: &wire.Command_GiveWay{GiveWay: &wire.GiveWay{To: to, Reason: reason}}})
	return err
}

// askedTool returns the tool for whose answer a first run's call waits, or nil if it may not give way. A database's lane has a rule of its own.
func (t *Attempt) askedTool(c *Call) *catalog.Tool {
	switch {
	case t.run > 1 || t.sealed || !t.mayGiveWay():
	case c.reversible != nil:
		return c.reversible.Tool
	case c.Tool.Tier == catalog.Read && c.Tool.Records == nil && !c.Tool.Service.HasLane:
		return c.Tool
	}
	return nil
}

// beginAsking comes before a call of askedTool. Unless it fails, endAsking must follow.
func (t *Attempt) beginAsking(ctx context.Context, tool *catalog.Tool) error {
	if t.runner.obstacles.begin(tool, t.runner.Clock.Now(), false) {
		return nil
	}
	err := t.giveWay(ctx, "tool "+tool.Name, fmt.Sprintf("service %s has answered no call of %s for over %v", tool.Service.Name, tool.Name, tool.Service.Timeout))
	if err == nil {
		t.runner.obstacles.begin(tool, t.runner.Clock.Now(), true)
	}
	return err
}

func (t *Attempt) endAsking(tool *catalog.Tool, answered bool) {
	t.runner.obstacles.end(tool, t.runner.Clock.Now(), answered)
}

// awaitLock calls wait, which fails if another program keeps a record locked for so long. A submitted workflow gives way if that takes long.
func (t *Attempt) awaitLock(ctx context.Context, record string, most time.Duration, wait func(most time.Duration) *api.Error) error {
	if rn := t.runner; record != "" && t.mayGiveWay() && most > lockPatience {
		if left := lockPatience - t.verdicts.blocked; left > 0 && !rn.obstacles.isLocked(record, rn.Clock.Now()) {
			if wait(left) == nil || ctx.Err() != nil {
				return nil
			}
			rn.obstacles.noteLock(record, rn.Clock.Now())
		}
		if err := t.giveWay(ctx, "the lock on "+record, fmt.Sprintf("another program or a promise has kept %s locked for over %v", record, lockPatience)); err != nil {
			return err
		}
	}
	if err := wait(most); err != nil {
		return err
	}
	return nil
}
