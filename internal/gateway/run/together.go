package run

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"sluice/internal/transport/wire"
)

// A service gives one balance in each answer, and another program's transfer changes two:
//
//	a run reads that Ann has 100      the program moves that to Bob
//	the run reads that Bob has 100    the program moves it back, so Ann has 100 when she is asked for again
//
// Only a version shows that an account has had no entry. So several balances were true **together** if one of them was read
// while each of the others kept its version (I35). One account may be as busy as it likes.

// readings has what an attempt knows of each account that has other writers.
type readings struct {
	clock     uint64 // orders the attempt's requests and their answers
	byAccount map[string]reading
}

// reading is an account's latest answer, with the earlier ones that had the same version.
type reading struct {
	loaded, told    *wire.Base // the service's answer, and the committed balance that the log made of it
	asked, answered uint64
	steadySince     uint64 // when the first answer with this version came
}

func (r *readings) now() uint64 {
	r.clock++
	return r.clock
}

func (r *readings) add(asked uint64, loaded, told *wire.Base) {
	next := reading{loaded: loaded, told: told, asked: asked, answered: r.now()}
	next.steadySince = next.answered
	if last, ok := r.byAccount[told.Resource]; ok && last.loaded.Version == loaded.Version && bytes.Equal(last.loaded.Value, loaded.Value) {
		next.steadySince = last.steadySince
	}
	note(&r.byAccount, told.Resource, next)
}

// spans reports whether the account had no entry while another was read.
func (r reading) spans(other reading) bool {
	return r.steadySince < other.asked && other.answered < r.asked
}

// comparedAccounts returns a call on each account with other writers on whose balance the run rests, if there are several.
func (t *Attempt) comparedAccounts() (accounts []*Call) {
	var seen map[string]bool
	for _, c := range t.calls {
		if c.restsOnBalance() && !c.Tool.Records.SoleWriter && !seen[c.Resources[0]] {
			note(&seen, c.Resources[0], true)
			accounts = append(accounts, c)
		}
	}
	if len(accounts) < 2 {
		return nil
	}
	return accounts
}

func (t *Attempt) reading(c *Call) reading { return t.balances.readings.byAccount[c.Resources[0]] }

// agreesWithReading reports whether the account's latest reading gives the run's answers.
func (t *Attempt) agreesWithReading(c *Call) bool {
	told := t.reading(c).told
	return told != nil && !t.hasMoved(told)
}

func (t *Attempt) trueTogether(accounts []*Call) bool {
	oldest := t.readLongestAgo(accounts)
	return !slices.ContainsFunc(accounts, func(c *Call) bool {
		return !t.agreesWithReading(c) || c != oldest && !t.reading(c).spans(t.reading(oldest))
	})
}

func (t *Attempt) readLongestAgo(accounts []*Call) *Call {
	return slices.MinFunc(accounts, func(a, b *Call) int { return cmp.Compare(t.reading(a).asked, t.reading(b).asked) })
}

// readTogether asks for the balances in turn until they are known to have been true together. It gives up when a balance has
// moved, or after two rounds.
func (t *Attempt) readTogether(ctx context.Context, accounts []*Call) (bool, error) {
	for asked := 0; !t.trueTogether(accounts); asked++ {
		if asked == 2*len(accounts) {
			return false, nil
		}
		c := t.readLongestAgo(accounts)
		if _, err := t.readBalance(ctx, c, true); err != nil || !t.agreesWithReading(c) {
			return false, err
		}
	}
	return true, nil
}
