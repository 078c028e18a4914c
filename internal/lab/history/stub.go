package history

import (
	"errors"
	"time"
)

// Kind is what a stub did.
type Kind uint8

// The kinds of effect, with the fields each sets besides Key, Reached and Applied.
const (
	Write        Kind = iota + 1 // of a record, or of an account in PostgreSQL: Value, Version; an outsider's has a Memo
	Entry                        // ledger: Memo, Amount, Value, Version
	Reversal                     // ledger: as Entry, with the entry's Memo and the opposite Amount
	Hold                         // carrier: Memo
	Cancellation                 // carrier, of a hold: the hold's Key and Memo
	Booking                      // carrier: Memo, Text, Padding, Held
	Message                      // email: Memo, Text, Padding
	Refusal                      // ledger or carrier said no: Memo, and Amount for the ledger
	Audit                        // a row of the inventory's audit table, which has no times: Amount, Value
)

func (k Kind) String() string {
	return nameOf([]string{"", "write", "entry", "reversal", "hold", "cancellation", "booking", "mail", "refusal", "audit"}, k)
}

// Effect is something a stub applied or refused, by content. A request that the
// stub recognised as a repeat, or that changed nothing, is not an effect.
type Effect struct {
	Kind    Kind
	Key     string // the record, account or subject
	Memo    string // as the request carried it
	Amount  int64  // the change to the balance: negative for a charge
	Value   int64  // the record's value or the account's balance afterwards
	Version uint64 // the record's or account's version afterwards
	Text    string // a booking's reference, or a mail's body
	Padding int    // bytes of padding that came with it
	Held    bool   // the booking used up a hold
	Reached Time   // when the request that did this arrived
	Applied Time
}

// Request is one request for a booking or a mail, whatever became of it: applied,
// repeated, failed, lost, or sent during an outage. From these the figures work
// out when an effect first reached its stub and the time the stub imposed on it.
// A lookup may be logged too, if the stub can tell which memo it is about.
type Request struct {
	Memo    string
	Reached Time
	// Latency is how long the stub takes to answer, with a result or an error. It
	// is 0 if the stub is Silent.
	Latency time.Duration
	Silent  bool // it never answers this request
}

// Served is any request to a stub, and the time that the stub took over it. It is the
// evidence for a [Wait].
type Served struct {
	Key       string // the record that it loads, or the account that it is about; else empty
	Reached   Time
	Took      time.Duration // as the answer reported it, or 0 if there was no answer
	Failed    bool          // it got a retryable error, or no answer
	Throttled bool          // it got a 429
}

// State is one line of a stub's final dump: a record's value, an account's balance,
// or the number of bookings or mails about a subject. Untouched keys may be left out.
type State struct {
	Key   string
	Value int64
}

// StubLog is the file of one service. It is safe for concurrent use, but effects on
// one key must be written in the order they were applied, so write under the lock
// that orders them. Records are buffered.
type StubLog struct{ log *log }

// CreateStubLog creates stubs/SERVICE.log in a run directory.
func CreateStubLog(dir, service string) (*StubLog, error) {
	l, err := createLog(dir, stubsDir, service)
	if err != nil {
		return nil, err
	}
	return &StubLog{l}, nil
}

// Effect writes e.
func (s *StubLog) Effect(e Effect) error { return s.log.write(tagEffect, e.code, false) }

// Request writes r.
func (s *StubLog) Request(r Request) error { return s.log.write(tagRequest, r.code, false) }

// Served writes r.
func (s *StubLog) Served(r Served) error { return s.log.write(tagServed, r.code, false) }

// Finish writes the final state, marks the log complete and closes it. The stub
// must apply nothing afterwards. A run with an unfinished stub log cannot be checked.
func (s *StubLog) Finish(final []State) error {
	for _, state := range final {
		if err := s.log.write(tagState, state.code, false); err != nil {
			return errors.Join(err, s.log.close())
		}
	}
	return errors.Join(s.log.write(tagFinish, func(*coder) {}, false), s.log.close())
}
