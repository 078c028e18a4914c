package relay

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

func TestAllGatewaysTogetherKeepToARateAndCallsGoFirst(t *testing.T) {
	inRatedWorld(t, "rate = 50", func(t *testing.T, w *ratedWorld) {
		w.owe(1500, "")
		if slowest, failed := w.readAt(30, 30*time.Second); slowest > 2200*time.Millisecond || failed > 0 {
			t.Errorf("beside the backlog, %d reads failed, and one took %v", failed, slowest)
		}
		w.drainsBy((1500+900)/50*time.Second + 12*time.Second)
		for i, r := range w.requests[56:] {
			if r.at-w.requests[i].at < time.Second {
				t.Fatalf("57 requests came between %v and %v", w.requests[i].at, r.at)
			}
		}
	})
}

func TestABacklogWaitsInTheOutboxAndNotInTheRelays(t *testing.T) {
	inRatedWorld(t, "rate = 10", func(t *testing.T, w *ratedWorld) {
		w.owe(1, "")
		w.drainsBy(3 * time.Second)
		w.owe(5000, "")
		time.Sleep(time.Minute)
		w.locked(func() {
			if inRelays, postponed := w.outbox.InFlight("s"), w.outbox.Postponed("s"); inRelays+postponed > 40 || len(w.requests) < 590 {
				t.Errorf("after %d requests, %d jobs are in relays and %d postponed", len(w.requests), inRelays, postponed)
			}
		})
	})
}

func TestTooManyCallsLeaveDeliveriesATenthOfTheRate(t *testing.T) {
	inRatedWorld(t, "rate = 20", func(t *testing.T, w *ratedWorld) {
		w.owe(500, "")
		_, failed := w.readAt(40, time.Minute)
		delivered := w.count(func(r ratedRequest) bool { return r.tool == "act" && r.at < time.Minute })
		if delivered < 100 || delivered > 140 || failed == 0 || failed > 1200 {
			t.Errorf("%d effects were delivered, and %d reads failed", delivered, failed)
		}
	})
}

func TestAReadThatCannotGetAPermitInTimeSaysSo(t *testing.T) {
	inRatedWorld(t, "rate = 0.01", func(t *testing.T, w *ratedWorld) {
		first, second := w.read(0, ""), w.read(1, "")
		if first != nil || !second.GetRetryable() || !strings.Contains(second.GetMessage(), "rate limit") || w.now() > 2*time.Second {
			t.Errorf("after %v: %v, and then %v", w.now(), first, second)
		}
	})
}

func TestABusyKeyHoldsUpNoOther(t *testing.T) {
	inRatedWorld(t, "rate = { per_second = 2, key = '{carrier}' }\nconcurrency = 16", func(t *testing.T, w *ratedWorld) {
		w.owe(800, "ups")
		w.owe(10, "fedex")
		time.Sleep(10 * time.Second)
		asked := w.now()
		for _, key := range []string{"dhl", "ups"} {
			if err := w.read(0, key); err != nil || w.now()-asked > 5*time.Second {
				t.Errorf("the read for %s ended at %v: %v", key, w.now(), err)
			}
		}
		of := func(key string) int {
			return w.count(func(r ratedRequest) bool { return r.key == key && r.at < asked })
		}
		if of("fedex") != 10 || of("ups") < 18 || of("ups") > 21 {
			t.Errorf("in 10 s, fedex got %d requests and ups %d", of("fedex"), of("ups"))
		}
		w.drainsBy(430 * time.Second)
	})
}

func TestARateIsLearnedFromFew429s(t *testing.T) {
	for name, limit := range map[string]func() limiter{
		"a bucket":                     func() limiter { return tokenBucket(100, 100, time.Second) },
		"a bucket with no Retry-After": func() limiter { return tokenBucket(100, 100, 0) },
		"a bucket with little burst":   func() limiter { return tokenBucket(100, 5, 0) },
		"a window of a second":         func() limiter { return fixedWindow(100, time.Second) },
		"a window of half a minute":    func() limiter { return fixedWindow(3000, 30*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inRatedWorld(t, "", func(t *testing.T, w *ratedWorld) {
				w.locked(func() { w.limit = limit() })
				for range 12_000 {
					w.owe(1, "")
					time.Sleep(time.Second / 200)
				}
				w.drainsBy(160 * time.Second)
				if share := w.shareThrottled(0); share > 0.02 {
					t.Errorf("the share of 429s is %.3f", share)
				}
			})
		})
	}
}

func TestARateIsLearnedFromABurstAHundredTimesTooLarge(t *testing.T) {
	inRatedWorld(t, "", func(t *testing.T, w *ratedWorld) {
		w.locked(func() { w.limit = tokenBucket(20, 20, time.Second) })
		w.owe(2000, "")
		w.drainsBy(150 * time.Second)
		if share := w.shareThrottled(20 * time.Second); share > 0.05 {
			t.Errorf("after 20 s, the share of 429s is %.3f", share)
		}
	})
}

func TestAConfiguredRateThatIsTooHighIsLowered(t *testing.T) {
	inRatedWorld(t, "rate = 200", func(t *testing.T, w *ratedWorld) {
		w.locked(func() { w.limit = tokenBucket(50, 50, time.Second) })
		w.owe(5000, "")
		w.drainsBy(135 * time.Second)
		if share := w.shareThrottled(10 * time.Second); share > 0.02 {
			t.Errorf("after 10 s, the share of 429s is %.3f", share)
		}
	})
}

func TestAQuotaPausesItsServiceAndParksNothing(t *testing.T) {
	inRatedWorld(t, "retry_for = '10s'\nconcurrency = 16", func(t *testing.T, w *ratedWorld) {
		w.locked(func() {
			w.limit = func(string) (bool, time.Duration) { return len(w.requests) < 100 || w.now() > 20*time.Minute, 0 }
		})
		w.owe(500, "")
		w.drainsBy(22 * time.Minute)
		if probes := w.count(func(r ratedRequest) bool { return !r.taken && r.at > time.Minute }); probes > 19*60/8+1 {
			t.Errorf("the service got %d requests while its quota was used up", probes)
		}
	})
}

// A low rate draws too few 429s in a short quota to be paused, so the quota is taken for a lower rate.
func TestALowRateIsBackAMinuteAfterShortQuotas(t *testing.T) {
	for quota := 2 * time.Second; quota <= 12*time.Second; quota += time.Second {
		t.Run(quota.String(), func(t *testing.T) {
			inRatedWorld(t, "rate = { per_second = 3, key = '{carrier}' }", func(t *testing.T, w *ratedWorld) {
				period := quota + 5*time.Second
				end := 3*period + quota
				w.locked(func() {
					w.limit = func(string) (bool, time.Duration) { return w.now() > end || w.now()%period > quota, time.Second }
				})
				for w.now() < end+70*time.Second {
					w.owe(3, "ups")
					time.Sleep(time.Second)
				}
				if late := w.count(func(r ratedRequest) bool { return r.at > end+time.Minute }); late < 27 {
					t.Errorf("%d requests were sent in 10 s", late)
				}
			})
		})
	}
}

func TestALowLimitThatIsRealIsSoonBelieved(t *testing.T) {
	inRatedWorld(t, "rate = 3", func(t *testing.T, w *ratedWorld) {
		w.locked(func() { w.limit = tokenBucket(2, 3, time.Second) })
		w.owe(1000, "")
		w.drainsBy(575 * time.Second)
		if share := w.shareThrottled(0); share > 0.1 {
			t.Errorf("the share of 429s is %.3f", share)
		}
	})
}

func Test429sForSingleObjectsDoNotHoldTheOthersUp(t *testing.T) {
	t.Run("the locked object is spared the random 429", func(t *testing.T) { lockOneObject(t, true, 70*time.Second) })
	// Each random 429 costs the object another whole backoff. The bound on the others is the same.
	t.Run("it is not", func(t *testing.T) { lockOneObject(t, false, 2*time.Minute) })
}

func lockOneObject(t *testing.T, spared bool, drainsBy time.Duration) {
	inRatedWorld(t, "retry_for = '10s'", func(t *testing.T, w *ratedWorld) {
		w.locked(func() {
			w.limit = func(key string) (bool, time.Duration) {
				if key == "locked" {
					return w.now() > time.Minute && (spared || w.random.IntN(100) > 0), 0
				}
				return w.random.IntN(100) > 0, 0
			}
		})
		for i := range 12_000 {
			if i%2000 == 0 {
				w.owe(1, "locked")
			}
			w.owe(1, "")
			time.Sleep(time.Second / 200)
			w.locked(func() {
				if owed := w.outbox.Owed("s"); owed > 200 {
					t.Fatalf("after %v, %d effects are owed", w.now(), owed)
				}
			})
		}
		w.drainsBy(drainsBy)
	})
}

func TestAServiceThatBadEffectsHavePausedStillGetsASoundOne(t *testing.T) {
	inRatedWorld(t, "", func(t *testing.T, w *ratedWorld) {
		w.locked(func() { w.limit = func(key string) (bool, time.Duration) { return key != "locked", 0 } })
		w.owe(10, "locked")
		time.Sleep(10 * time.Minute)
		w.owe(1, "sound")
		time.Sleep(20 * time.Second)
		if w.count(func(r ratedRequest) bool { return r.taken }) != 1 {
			t.Error("it has not been sent")
		}
	})
}

func TestPurchasesAreMadeInHalfOfTheirHoldsBehindAnyLoadOfCalls(t *testing.T) {
	const venue = `
		[tools.hold]
		service = "s"
		tier = "reversible"
		lifetime = "%v"
		request.path = "/hold"
		undo.path = "/release"
		[tools.buy]
		service = "s"
		hold = "hold"
		request.path = "/buy"`
	for _, rate := range []string{"rate = 10", `rate = { per_second = 10, key = "{carrier}" }`} {
		for _, lifetime := range []time.Duration{20 * time.Second, 4 * time.Minute} {
			t.Run(fmt.Sprint(rate, " for ", lifetime), func(t *testing.T) {
				inRatedWorld(t, rate+fmt.Sprintf(venue, lifetime), func(t *testing.T, w *ratedWorld) {
					var calls sync.WaitGroup
					defer calls.Wait()
					w.owe(1, "")
					calls.Go(func() { w.readAt(30, 15*time.Second+lifetime/2) })
					time.Sleep(15 * time.Second)
					admitted := 10 * int(lifetime.Seconds()) / 4
					w.locked(func() {
						for range admitted {
							w.lastID++
							e := w.outbox.New(w.lastID, "s")
							e.Payload, e.HoldExpiresWallMs = payload("buy", `{"carrier":""}`), time.Now().Add(lifetime).UnixMilli()
							e.Links.Admitted, e.Links.Hold = true, &wire.PendingCall{FreshForMs: lifetime.Milliseconds() / 2}
							w.outbox.Add(e, 0)
						}
					})
					time.Sleep(lifetime / 2)
					if made := w.count(func(r ratedRequest) bool { return r.tool == "buy" }); made != admitted {
						t.Errorf("%d of %d were made", made, admitted)
					}
				})
			})
		}
	}
}

func TestAPurchaseQueuesWithTheCallsOnlyOnceItsHoldIsRunningOut(t *testing.T) {
	for _, c := range []struct {
		lifetime, left time.Duration
		want           wire.AskPermit_Need
	}{
		{time.Hour, 55 * time.Minute, wire.AskPermit_DELIVERY},
		{time.Hour, 50 * time.Minute, wire.AskPermit_URGENT},
		{time.Minute, time.Minute, wire.AskPermit_URGENT},
	} {
		w := newWorld(t, catalog.DedupeKey, false)
		w.job.Effects[0].RenewableLifetimeMs, w.job.Effects[0].HoldExpiresWallMs = c.lifetime.Milliseconds(), w.now.Add(c.left).UnixMilli()
		e := &retryLoop{Relay: w.relay(), job: w.job, given: w.now, givenAt: w.now}
		e.aim(w.service)
		if got := e.permitRequest(false).Need; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAWriteThatAPurchaseFollowsPassesABacklogUnderARate(t *testing.T) {
	inRatedWorld(t, "rate = 2", func(t *testing.T, w *ratedWorld) {
		w.owe(120, "")
		time.Sleep(time.Second)
		w.locked(func() {
			e := w.outbox.New(1000, "s")
			e.Payload, e.Links.Admitted = payload("act", `{"carrier":"leading"}`), true
			w.outbox.Add(e, 0)
		})
		time.Sleep(2 * time.Second)
		if w.count(func(r ratedRequest) bool { return r.key == "leading" }) != 1 {
			t.Error("it has not been sent")
		}
	})
}

// permitLog gives each permit after a wait, and notes its key.
type permitLog struct {
	worldLog
	wait time.Duration
	key  *uint64
}

func (l permitLog) Do(ctx context.Context, command *wire.Command) (*wire.Reply, error) {
	ask := command.GetAskPermit()
	if ask == nil {
		return l.worldLog.Do(ctx, command)
	}
	*l.key = ask.Key
	return &wire.Reply{Permit: &wire.Permit{Granted: true, WaitUs: l.wait.Microseconds()}}, nil
}

func TestALoadCountsAgainstTheKeyOfItsCall(t *testing.T) {
	w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "timeout =", "rate = { per_second = 5, key = '{who}' }\ntimeout =", 1)))
	c, key := w.relay(), new(uint64)
	c.config.Log, c.config.AtLevel = permitLog{worldLog{w}, 0, key}, func(uint32) bool { return true }
	call := &catalog.Call{Tool: w.catalog.Tools["ask"], Arguments: []byte(`{"who":"ann"}`)}
	if _, _, err := c.Load(ForCall(t.Context(), call), w.catalog.Records["rows"], "rows/ann"); err != nil || *key != w.service.Rate.KeyOf(call.Arguments) {
		t.Errorf("its key was %d: %v", *key, err)
	}
}

func TestAHoldIsReportedWithItsWaitBeforeItsFirstRequest(t *testing.T) {
	w := worldOf(parse(t, fmt.Sprintf(configuration, "key", true)+`
		[tools.hold]
		service = "s"
		tier = "reversible"
		lifetime = "1m"
		request.path = "/hold"
		undo.path = "/release"`))
	w.service.Rate.PerSecond, w.job.Effects[0].Payload, w.fates = 1, payload("hold", `{}`), []fate{lostReply}
	c := w.relayTo(w)
	c.config.Log, c.config.AtLevel = permitLog{worldLog{w}, 3 * time.Second, new(uint64)}, func(uint32) bool { return true }
	if result, _, err := c.Deliver(t.Context(), wire.Copy(w.job)); result.GetUnsentMs() != 3000 {
		t.Errorf("got %v, %v", result, err)
	}
}

func TestANewDefinitionOfAServiceEndsItsEffectsPauses(t *testing.T) {
	inRatedWorld(t, "", func(t *testing.T, w *ratedWorld) {
		w.locked(func() { w.limit = func(string) (bool, time.Duration) { return len(w.requests) >= 2, time.Hour } })
		w.owe(1, "")
		defined := func(as uint64) *wire.Settings {
			return &wire.Settings{Services: []*wire.ServiceLimits{{Name: "s", Definition: as}}}
		}
		time.Sleep(time.Minute)
		w.locked(func() { w.outbox.EndPauses(defined(1), defined(1)) })
		time.Sleep(time.Minute)
		if n := w.count(func(ratedRequest) bool { return true }); n != 1 {
			t.Fatalf("a service that had not changed got %d requests", n)
		}
		w.locked(func() { // the gateways have yet to hear of this, so the next request meets the old host again
			w.definition = 2
			w.outbox.EndPauses(defined(1), defined(2))
		})
		w.drainsBy(3 * time.Minute)
	})
}

func TestASecondGETCountsAgainstTheRate(t *testing.T) {
	inRatedWorld(t, "rate = 20", func(t *testing.T, w *ratedWorld) {
		w.readsTwice = true
		w.locked(func() { w.limit = tokenBucket(20, 4, 0) })
		if _, failed := w.readAt(15, 10*time.Second); failed > 0 || w.shareThrottled(0) > 0 {
			t.Errorf("%d reads failed, and %.0f%% drew a 429", failed, 100*w.shareThrottled(0))
		}
	})
}
