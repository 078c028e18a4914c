package stub

import (
	"net/http"
	"sync/atomic"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// ledger keeps balances. An account's version starts at 0 and grows by one with
// each entry or reversal. An account outside the workload's keyspaces starts empty.
type ledger struct {
	env      Env
	seen     *dedupe
	accounts table[string, account]
	terms    atomic.Pointer[LedgerTerms]
}

// LedgerTerms are the ways in which a real ledger differs from one that only refuses overdrafts.
// POST /control/ledger-terms sets them. The checker knows nothing of them.
type LedgerTerms struct {
	Fee          int64 `json:"fee"`           // taken with each debit, and not returned
	DailyLimit   int64 `json:"daily_limit"`   // on each account's debits that stand, unless it is 0
	BareRefusals bool  `json:"bare_refusals"` // a refusal has no balance
	NoOverdrafts bool  `json:"no_overdrafts"` // not even by a reversal
}

type account struct {
	Balance int64  `json:"balance"`
	Version uint64 `json:"version"`
	debited int64
}

type entry struct {
	Account string `json:"account"`
	Amount  *int64 `json:"amount"`
	Memo    string `json:"memo"`
}

func (e entry) missing() string {
	if e.Account == "" {
		return "account"
	}
	return missingIf(e.Amount == nil, "amount")
}

func (l *ledger) Receive(req Request) Call {
	if name, ok := req.gets("/accounts/"); ok {
		return Call{Key: name, Apply: func() Answer { return l.get(name) }}
	}
	if !req.posts("/entries") && !req.posts("/reversals") {
		return noRoute(req)
	}
	return withBody(req, func(req Request, e entry) Call {
		effect := history.Effect{Kind: history.Entry, Key: e.Account, Memo: e.Memo, Amount: *e.Amount}
		if req.posts("/reversals") {
			effect.Kind, effect.Amount = history.Reversal, -effect.Amount
		}
		call := l.seen.guard(req, "", func() Answer { return l.post(req, effect) })
		call.Key = e.Account
		return call
	})
}

func (l *ledger) get(name string) Answer {
	s := l.accounts.lock(name)
	a := l.read(s, name)
	s.Unlock()
	return jsonAnswer(http.StatusOK, a)
}

func (l *ledger) read(s *shard[string, account], name string) account {
	a, touched := s.rows[name]
	if !touched {
		a.Balance, _ = l.env.initial(name, workload.Account)
	}
	return a
}

// post by default refuses only a debit that would overdraw. A reversal is applied on trust,
// so that one without an entry shows in the log.
func (l *ledger) post(req Request, e history.Effect) Answer {
	var terms LedgerTerms
	if set := l.terms.Load(); set != nil {
		terms = *set
	}
	s := l.accounts.lock(e.Key)
	a, status := l.read(s, e.Key), http.StatusOK
	after := account{a.Balance + e.Amount, a.Version + 1, a.debited}
	debit := e.Kind == history.Entry && e.Amount < 0
	if debit {
		after.Balance -= terms.Fee
	}
	if debit || e.Kind == history.Reversal && e.Amount > 0 {
		after.debited -= e.Amount
	}
	overdraws := e.Amount < 0 && a.Balance+e.Amount < 0 && (debit || terms.NoOverdrafts)
	if overdraws || debit && terms.DailyLimit > 0 && after.debited > terms.DailyLimit {
		e.Kind, status = history.Refusal, http.StatusPaymentRequired
	} else {
		a = after
		s.set(e.Key, a)
	}
	e.Value, e.Version = a.Balance, a.Version
	l.env.log(req, e)
	s.Unlock()
	if status != http.StatusOK && terms.BareRefusals {
		return failure(status, "declined")
	}
	return jsonAnswer(status, a)
}

func (l *ledger) State() []history.State {
	return stateOf(&l.accounts, func(a account) (int64, bool) { return a.Balance, true })
}
