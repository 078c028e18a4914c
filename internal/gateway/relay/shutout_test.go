package relay

import (
	"fmt"
	"testing"
	"time"
)

const shortKeys = "key_lifetime = '16m'"

// commit owes an effect, unless the log refuses it.
func (w *ratedWorld) commit(key string) (taken bool) {
	w.locked(func() { taken = w.rates.RefuseCommit("s", w.now().Microseconds()) == nil })
	if taken {
		w.owe(1, key)
	}
	return taken
}

// keysSentBetween counts the effects whose first request left in a span. Each effect has a carrier of its own.
func (w *ratedWorld) keysSentBetween(from, until time.Duration) int {
	seen := map[string]bool{}
	return w.count(func(r ratedRequest) bool {
		isFirst := r.tool == "act" && !seen[r.key]
		seen[r.key] = true
		return isFirst && r.at >= from && r.at < until
	})
}

func TestAShutoutAgesOnlyItsProbesKeysAndRefusesCommits(t *testing.T) {
	const span = 40 * time.Minute
	for name, shutOut := range map[string]func(w *ratedWorld, on bool){
		"401": func(w *ratedWorld, on bool) { w.lockedOut = on },
		"429": func(w *ratedWorld, on bool) {
			w.limit = func(key string) (bool, time.Duration) { return !on, 0 }
		},
		"429, also for reads": func(w *ratedWorld, on bool) {
			w.limit = func(key string) (bool, time.Duration) { return !on, 0 }
		},
		"429 for one tool": func(w *ratedWorld, on bool) {
			w.limit = func(key string) (bool, time.Duration) { return !on || key == "", 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRatedWorld(t, shortKeys, func(t *testing.T, w *ratedWorld) {
				w.locked(func() { shutOut(w, true) })
				committed, offered := 0, 0
				for ; w.now() < span; offered++ {
					if w.commit(fmt.Sprint(offered)) {
						committed++
					}
					if name != "429" {
						go w.read(offered%3, "")
					}
					time.Sleep(5 * time.Second)
				}
				w.locked(func() { shutOut(w, false) })
				time.Sleep(5 * time.Minute)

				aged, made := w.keysSentBetween(0, span), w.count(func(r ratedRequest) bool { return r.tool == "act" && r.taken })
				w.locked(func() {
					t.Logf("of %d offered, %d committed, %d were sent into the shutout, and %d parked", offered, committed, aged, w.parked)
					// Reads may take all of a paused service's permits for minutes. No key ages then, and no shutout begins.
					if made+w.parked != committed || w.parked > aged || committed > offered/4 && name != "429, also for reads" {
						t.Errorf("%d were made", made)
					}
				})
				// The shutout is logged within two minutes, and then has a probe in each eighth of a key's lifetime.
				if probes := w.keysSentBetween(2*time.Minute, span); probes > int(span/(2*time.Minute)) {
					t.Errorf("%d keys have aged after it was logged", probes)
				}
				if !w.commit("after") {
					t.Error("commits are still refused")
				}
			})
		})
	}
}

func TestEffectsThatAreBadByThemselvesDoNotShutOutSoundOnesForLong(t *testing.T) {
	inRatedWorld(t, shortKeys, func(t *testing.T, w *ratedWorld) {
		w.locked(func() { w.limit = func(key string) (bool, time.Duration) { return key == "sound", 0 } })
		w.owe(200, "full mailbox")
		time.Sleep(10 * time.Minute)
		for w.count(func(r ratedRequest) bool { return r.taken }) == 0 {
			if w.now() > 15*time.Minute {
				t.Fatal("no sound effect has been made")
			}
			w.commit("sound")
			time.Sleep(time.Second)
		}
	})
}

// The bad effect goes round the gateways, and one that has sent nothing else reports a shutout.
func TestOneBadEffectKeepsNoEffectOfAnotherGatewayWaiting(t *testing.T) {
	inRatedWorld(t, "", func(t *testing.T, w *ratedWorld) {
		w.locked(func() {
			w.limit = func(key string) (bool, time.Duration) { return key != "full mailbox", 0 }
			w.add("full mailbox", 3)
		})
		committedAt := map[string]time.Duration{}
		for w.now() < 15*time.Minute {
			w.locked(func() {
				for i := range 3 {
					key := fmt.Sprint(w.now(), i)
					committedAt[key] = w.now()
					w.add(key, 1)
				}
			})
			time.Sleep(20 * time.Second)
		}
		time.Sleep(2 * time.Minute)
		prompt := w.count(func(r ratedRequest) bool { return r.taken && r.at-committedAt[r.key] < 5*time.Second })
		if prompt != len(committedAt) {
			t.Errorf("%d of %d sound effects have waited", len(committedAt)-prompt, len(committedAt))
		}
	})
}
