package apiserver

import (
	"sync"

	"sluice/api"
	"sluice/internal/gateway/run"
)

// An open attempt keeps the arguments of its run and of the run before, and the facts that answer them, which may be 100 MiB. max_open
// bounds only the number of attempts. So a token's attempts may together keep a quarter of the gateway's memory:
//
//   - From three quarters of that, its new workflows are refused, which leaves room for those that have begun.
//   - Beyond all of it, those go on for as long as the gateway can bear it. Once all tokens together keep half of its memory, and
//     the collector needs the rest, one that grows is aborted, unless it is small or is the only one that keeps much.
//   - Once all tokens keep five eighths, that goes for a token with an eighth of its share too. Or each could still add its quarter.
//     From eleven sixteenths it goes for every token, however many there are.

// keptPerCall is what a call takes besides its texts.
const keptPerCall = 512

// kept is what one attempt has been counted for.
type kept struct {
	mu          sync.Mutex
	run, before int64 // for arguments
	facts       int64
	ended       bool
	shed        bool // it is being aborted, and takes in nothing more
}

// keptLimit is 0 if there is no bound.
func (c *caller) keptLimit() int64 {
	if c.Anyone() {
		return 0
	}
	return c.memory / 4
}

func (c *caller) errKeepsTooMuch() *api.Error {
	return api.Errorf(api.Error_OVERLOADED, "the open workflows of token %s keep %d MiB of arguments and answers on this gateway, "+
		"which has room for %d: run fewer at once, or give it more memory", c.Name, c.kept.Load()>>20, c.keptLimit()>>20)
}

func (c *caller) hasRoomToKeepMore() bool {
	return c.keptLimit() == 0 || c.kept.Load() < c.keptLimit()/4*3
}

// keep returns what the token's attempts keep now.
func (c *caller) keep(bytes int64) int64 {
	if bytes != 0 { // without tokens, nothing is counted
		c.keptByAll.Add(bytes)
	}
	return c.kept.Add(bytes)
}

// sizeOfCall counts arguments twice, since a call has them as they were asked and in their compact form.
func sizeOfCall(arguments, unset string) int { return keptPerCall + 2*(len(arguments)+len(unset)) }

func sizeOfCalls(made []*api.MadeCall) (size int) {
	for _, m := range made {
		size += sizeOfCall(m.ArgumentsJson, m.UnsetJson)
	}
	return size
}

// add counts arguments. It reports false if the attempt must be aborted instead.
func (k *kept) add(c *caller, bytes int) (fits bool) {
	if c.keptLimit() == 0 {
		return true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.changeLocked(c, &k.run, int64(bytes))
}

// measure is add for what an attempt has learned since it was last measured.
func (k *kept) measure(c *caller, t *run.Attempt) (fits bool) {
	if c.keptLimit() == 0 {
		return true
	}
	facts := int64(t.FactBytes())
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.changeLocked(c, &k.facts, facts-k.facts)
}

// changeLocked adds to one of the attempt's counts. Small attempts can add at most half of the bound to it.
func (k *kept) changeLocked(c *caller, count *int64, bytes int64) (fits bool) {
	if k.ended || k.shed {
		return !k.shed
	}
	*count += bytes
	all, own, limit := c.keep(bytes), k.run+k.before+k.facts, c.keptLimit()
	if bytes <= 0 {
		return true
	}
	share, total := limit, c.keptByAll.Load()
	switch {
	case total > c.memory/16*11:
		share = 0
	case total > c.memory/8*5:
		share /= 8
	}
	k.shed = total > c.memory/2 && all > share && all-own >= share/2 && own > limit/2/int64(c.Latest().MaxOpen)
	if k.shed {
		k.releaseLocked(c) // or all the others would be aborted too, before this one has gone
	}
	return !k.shed
}

// nextRun follows a repair.
func (k *kept) nextRun(c *caller) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c.keep(-k.before)
	k.run, k.before = 0, k.run
}

func (k *kept) release(c *caller) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.releaseLocked(c)
}

func (k *kept) releaseLocked(c *caller) {
	c.keep(-k.run - k.before - k.facts)
	k.run, k.before, k.facts, k.ended = 0, 0, 0, true
}

// shed aborts an attempt for which its token has no room. It blocks, and may be called again.
func (d *session) shed(key attemptKey, t *openAttempt) (*api.Outcome, error) {
	t.shedding.Do(func() {
		defer d.remove(key, t)
		t.shedOutcome, t.shedErr = t.AbortFor(d.ctx, d.caller.errKeepsTooMuch())
		t.seen.End(t.shedOutcome)
	})
	return t.shedOutcome, t.shedErr
}

// shedSoon is shed for a caller that must not block.
func (d *session) shedSoon(key attemptKey, t *openAttempt) {
	if !t.shedsSoon.Swap(true) {
		go d.shed(key, t)
	}
}
