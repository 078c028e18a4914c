package relay

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A gateway tells the log when one kind of request has had only 401s or 429s for a while, and when it is answered again.
// In between, an effect that has never left asks the log first, so that its key does not age: see txn/rates/shutout.go.

const (
	// shutoutAfter outlasts a quota of a minute, and the renewal of a token.
	shutoutAfter = 90 * time.Second
	// maxProbeInterval bounds how long effects that are bad by themselves keep the next one waiting.
	maxProbeInterval = time.Hour
)

// shutouts is what a gateway knows of the kinds of request that a service turns away.
type shutouts struct {
	any atomic.Bool // there is something in the other fields

	mu         sync.Mutex
	turnedAway map[uint64]time.Time // since when this gateway has had no other answer
	logged     []uint64             // as of the last status
}

func (s *shutouts) edit(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.any.Store(len(s.turnedAway)+len(s.logged) > 0)
}

// hear takes the log's list. If a shutout has left that, another gateway has had an answer, so the count starts again.
func (s *shutouts) hear(logged []uint64) {
	s.edit(func() {
		for _, kind := range s.logged {
			if !slices.Contains(logged, kind) {
				delete(s.turnedAway, kind)
			}
		}
		s.logged = slices.Clone(logged)
	})
}

func (s *shutouts) isLogged(kind uint64) (logged bool) {
	s.edit(func() { logged = slices.Contains(s.logged, kind) })
	return logged
}

// noteTurnedAway returns for how long that has gone on.
func (s *shutouts) noteTurnedAway(kind uint64, now time.Time) (lasted time.Duration) {
	s.edit(func() {
		if s.turnedAway == nil || len(s.turnedAway) >= maxThrottledKeys {
			s.turnedAway = map[uint64]time.Time{}
		}
		s.turnedAway[kind] = cmp.Or(s.turnedAway[kind], now)
		lasted = now.Sub(s.turnedAway[kind])
	})
	return lasted
}

// noteAnswered reports whether the log may have a shutout, which starts once requests have been turned away for so long.
func (s *shutouts) noteAnswered(kind uint64, now time.Time, after time.Duration) (mayBeLogged bool) {
	s.edit(func() {
		mayBeLogged = slices.Contains(s.logged, kind) || now.Sub(cmp.Or(s.turnedAway[kind], now)) >= after
		s.logged = slices.DeleteFunc(s.logged, func(each uint64) bool { return each == kind })
		delete(s.turnedAway, kind)
	})
	return mayBeLogged
}

func isTurnedAway(answer driver.Answer) bool {
	// A 403 often concerns one request, so it counts only among the retry_statuses.
	isLockedOut := answer.Status == http.StatusUnauthorized || answer.Status == http.StatusForbidden && answer.Kind == driver.Retry
	return !answered(answer) && !answer.NotSent && (answer.Throttled || isLockedOut)
}

// hasKey reports whether the next request carries a key that its service will forget.
func (e *retryLoop) hasKey() bool {
	return e.job != nil && (e.repeatable || e.kind.decision) && !e.kind.lookup
}

func (e *retryLoop) shutoutKind() uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, e.kind.name, e.kind.undo, e.kind.decision, e.rateKey())
	return hash.Sum64()
}

func (e *retryLoop) shutoutBeginsAfter() time.Duration { return min(shutoutAfter, e.keyLifetime()/8) }

func (e *retryLoop) shutoutCommand(news *wire.ShutoutNews) *wire.Command {
	return &wire.Command{Body: &wire.Command_AskPermit{AskPermit: &wire.AskPermit{Service: e.service.Name, Shutout: news}}}
}

// noteShutout takes the answer to each request.
func (e *retryLoop) noteShutout(answer driver.Answer, now time.Time) {
	s, turnedAway := &e.health.shutouts, isTurnedAway(answer)
	if !turnedAway && !(s.any.Load() && answered(answer)) || !e.hasKey() {
		return
	}
	kind, after := e.shutoutKind(), e.shutoutBeginsAfter()
	if !turnedAway {
		if s.noteAnswered(kind, now, after) {
			e.config.Log.Send(e.shutoutCommand(&wire.ShutoutNews{Event: wire.ShutoutNews_ANSWERED, Kind: kind}))
		}
	} else if lasted := s.noteTurnedAway(kind, now); lasted >= after && !s.isLogged(kind) {
		e.config.Log.Send(e.shutoutCommand(&wire.ShutoutNews{Event: wire.ShutoutNews_TURNED_AWAY, Kind: kind, TurnedAwayUs: lasted.Microseconds()}))
	}
}

// isShutOut reports whether the log has a shutout of the next request's kind, which this gateway's own answers do not refute. Otherwise:
//
//	a mail to a full mailbox goes round the gateways     one that sends nothing else reports a shutout     the others' mails wait a minute
func (e *retryLoop) isShutOut() bool {
	if !e.health.shutouts.any.Load() || !e.hasKey() || !e.health.shutouts.isLogged(e.shutoutKind()) {
		return false
	}
	return e.rateKey() != 0 || !e.health.answeredSince(e.kind, e.now().Add(-e.shutoutBeginsAfter()))
}

// spareKey hands back an effect that has never left, unless there is no shutout or it is to be the probe.
// A purchase is not kept back if its hold would end before its key.
func (e *retryLoop) spareKey(ctx context.Context) error {
	if e.waiter != pooled || e.uncertain || e.failing.Sent || e.isProbe || !e.isShutOut() {
		return nil
	}
	effect := e.job.Effects[0]
	if effect.HoldExpiresWallMs != 0 && effect.HoldExpiresWallMs < e.givenAt.Add(e.keyLifetime()).UnixMilli() {
		return nil
	}
	reply, err := e.config.Log.Do(ctx, e.shutoutCommand(&wire.ShutoutNews{
		Event: wire.ShutoutNews_FIRST_SEND, Kind: e.shutoutKind(), HasRateKey: e.rateKey() != 0, HasWaited: effect.Failing != nil,
		MaxIntervalUs: min(maxProbeInterval, e.keyLifetime()/8).Microseconds(),
	}))
	if err != nil {
		return err
	}
	if e.isProbe = reply.Permit.GetGranted(); e.isProbe {
		return nil
	}
	return postponed(e.jitter(cmp.Or(time.Duration(reply.Permit.GetWaitUs())*time.Microsecond, maxBackoff)))
}
