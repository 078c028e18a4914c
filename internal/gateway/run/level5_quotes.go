package run

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// quotesMustBePromised is false at level 5, where any member may be quoted. The last release's workers declare no results,
// and its files may name no members, so both can be changed before the upgrade is finished.
func (rn *Runner) quotesMustBePromised() bool { return rn.View.AtLevel(6) }

// No file says what workflows quote. So `upgrade finish` waits for what its gateway has lately seen. Otherwise:
//
//	a worker of 0.4.0 mails a function's result     the upgrade is finished, which cannot be taken back     every such mail fails

const (
	// QuoteMemory is how long a gateway remembers an unpromised quote after its last use.
	QuoteMemory   = 10 * time.Minute
	maxUnpromised = 100
)

type quote struct{ tool, path string }

type unpromisedQuotes struct {
	mu      sync.Mutex
	lastUse map[quote]time.Time
}

func (u *unpromisedQuotes) forgetOld(now time.Time) {
	maps.DeleteFunc(u.lastUse, func(_ quote, at time.Time) bool { return now.Sub(at) > QuoteMemory })
}

func (rn *Runner) noteUnpromised(tool, path string, why error) {
	u, now := &rn.unpromised, rn.Clock.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	q := quote{tool, strings.Clone(path)}
	if _, known := u.lastUse[q]; !known {
		if u.forgetOld(now); len(u.lastUse) == maxUnpromised {
			return
		}
		slog.Warn("a placeholder will fail after `sluice upgrade finish`", "why", why)
	}
	if u.lastUse == nil {
		u.lastUse = map[quote]time.Time{}
	}
	u.lastUse[q] = now
}

// UnpromisedQuotes describes what this gateway's workflows have lately quoted, and the present configuration does not promise.
func (rn *Runner) UnpromisedQuotes() (lines []string) {
	u, tools := &rn.unpromised, rn.View.Catalog().Tools
	u.mu.Lock()
	defer u.mu.Unlock()
	u.forgetOld(rn.Clock.Now())
	for q := range u.lastUse {
		if tool := tools[q.tool]; tool != nil && tool.Held() && !tool.InLane() && !tool.Retired {
			if _, err := tool.CheckQuoted(q.path); err != nil {
				lines = append(lines, fmt.Sprintf("tools.%s: %v", q.tool, err))
			}
		}
	}
	slices.Sort(lines)
	return lines
}
