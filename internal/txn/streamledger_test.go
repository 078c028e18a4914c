//go:build linux

package txn

import (
	"fmt"
	"sync"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
)

// fakeLedger has the accounts of all gateways' traffic. It answers each entry and each undo with the new balance and version.
// Otherwise the orderer would have the account's other users load it, which no fakeWorkflow does, and repair them for ever.
type fakeLedger struct {
	mu       sync.Mutex
	accounts map[string]fakeAccount
	entries  []fakeEntry
}

type fakeAccount struct {
	entered int64
	version uint64
}

type fakeEntry struct {
	account string
	delta   int64
}

func newFakeLedger() *fakeLedger { return &fakeLedger{accounts: map[string]fakeAccount{}} }

func (l *fakeLedger) enter(account string, delta int64) *wire.Result {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.accounts[account]
	a.entered, a.version = a.entered+delta, a.version+1
	l.accounts[account] = a
	balance := 1_000_000 + a.entered
	value := fmt.Appendf(nil, `{"entry":%11d,"balance":%d}`, len(l.entries), balance)
	l.entries = append(l.entries, fakeEntry{account, delta})
	return &wire.Result{Value: value, Balance: &balance, Version: a.version}
}

// undo takes the answer to an entry.
func (l *fakeLedger) undo(answer []byte) *wire.Result {
	l.mu.Lock()
	entry := l.entries[gjson.GetBytes(answer, "entry").Int()]
	l.mu.Unlock()
	return l.enter(entry.account, -entry.delta)
}
