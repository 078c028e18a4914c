package txn

import (
	"cmp"
	"errors"
	"fmt"

	"sluice/internal/txn/attempts"
)

// CheckInvariants returns something that must be true between entries and is not, or nil.
// It changes nothing and looks at every open attempt, so it is for the simulator and for tests.
func (m *Machine) CheckInvariants() error {
	for t := range m.attempts.All() {
		if err := m.checkAttempt(t); err != nil {
			return fmt.Errorf("attempt %d of workflow %q: %w", t.Id.Attempt, t.Id.Workflow, err)
		}
	}
	return cmp.Or(m.claims.CheckInvariants(), m.intents.CheckInvariants())
}

func (m *Machine) checkAttempt(t *attempts.Attempt) error {
	switch {
	case t.Decided:
		return errors.New("it is decided, and still open")
	case m.attempts.BornAt(t.Born) != t || m.attempts.Get(t.Id) != t:
		return errors.New("it is not found by its birth and by its id")
	case t.Woken || t.Stale:
		return errors.New("it was woken, and has not been tried")
	case t.Seal() != nil && len(t.Waits) > 1:
		return errors.New("another command waits beside its seal")
	case t.Seal() != nil && t.Timestamp == 0:
		return errors.New("it is sealed, and has no timestamp")
	}
	for _, w := range t.Waits {
		if !w.Kept {
			return fmt.Errorf("command %d waits, and borrows from its entry", w.Command.Id)
		}
	}
	for _, c := range t.PendingCalls {
		if c.Attempt != t {
			return fmt.Errorf("its pending call %d is another attempt's", c.Effect)
		}
	}
	return nil
}
