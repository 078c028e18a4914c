package pgdriver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// An application asks for another try by raising one of three codes. But it may raise one for good, as when a version
// does not match. A reversible call would then be sent for as long as its key lives, and keep its resource from everybody.
// So a request that a workflow waits for is tried for half of its time, and is then refused. An effect or an undo that is
// owed is retried for as long as its service allows.

const firstPause, longestPause = 10 * time.Millisecond, 500 * time.Millisecond

// asksAgain reports whether an application has raised an error in order to get another try.
func asksAgain(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Routine == raiseRoutine && !keepsAPromise(failure) &&
		slices.Contains([]string{serializationFailure, deadlockDetected, lockNotAvailable}, failure.Code)
}

// judge is given the errors of the user's code in one try, and returns what to make of each.
type judge func(error) error

func asItIs(err error) error { return err }

// insist repeats a request while the application asks for that. In the last try, that answer is judged a refusal.
func (d *Driver) insist(ctx context.Context, deadline time.Time, try func(judge) driver.Answer) driver.Answer {
	lastTry := time.Now().Add(time.Until(deadline) / 2)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		again := false
		answer := d.withFreshPlans(try, func(err error) error {
			if asksAgain(err) && pause > firstPause && time.Now().After(lastTry) {
				return misfitf("at every try, %s", d.reason(err))
			}
			again = again || asksAgain(err)
			return err
		})
		if !again {
			return answer
		}
		select {
		case <-ctx.Done():
			return answer
		case <-time.After(pause):
		}
	}
}
