package clienttest

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"testing"

	"sluice/client"
	"sluice/internal/gateway/driver"
)

// Faked has what a faked tool has been sent.
type Faked[In any] struct {
	mu            sync.Mutex
	calls, undone []In
}

// Calls returns the arguments of each call so far, refused ones included.
func (f *Faked[In]) Calls() []In {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.calls)
}

// Undone returns the arguments of each call that has been undone.
func (f *Faked[In]) Undone() []In {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.undone)
}

// Fake answers a tool's calls in place of its service, or of the function of an app that has started. The tool keeps its tier.
//
// A nil answer accepts every call. It may return the errors of [client.Refuse] and [client.Retry], and any other fails the test.
func Fake[In any](t testing.TB, s *Sluice, tool string, answer func(In) (any, error)) *Faked[In] {
	t.Helper()
	f := new(Faked[In])
	call := func(arguments []byte, undo bool) (any, error) {
		var in In
		if err := json.Unmarshal(arguments, &in); err != nil {
			return nil, err
		}
		f.note(in, undo)
		if undo || answer == nil {
			return nil, nil
		}
		return answer(in)
	}
	check(t, s.cluster.Fake(t.Context(), tool, func(_ context.Context, arguments []byte, undo bool) driver.Answer {
		answer, err := answerOf(call(arguments, undo))
		if err != nil {
			t.Errorf("clienttest: the fake of %s: %v", tool, err)
			return driver.Answer{Kind: driver.Refused, Reason: "its fake has failed"}
		}
		return answer
	}))
	return f
}

func (f *Faked[In]) note(in In, undo bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if undo {
		f.undone = append(f.undone, in)
	} else {
		f.calls = append(f.calls, in)
	}
}

// refusal is the error of [client.Refuse].
type refusal interface {
	error
	RefusalData() any
}

func answerOf(value any, err error) (answer driver.Answer, _ error) {
	answer.Kind = driver.Done
	if no, refused := errors.AsType[refusal](err); refused {
		answer.Kind, answer.Reason, value = driver.Refused, no.Error(), no.RefusalData()
	} else if _, again := client.Retryable(err); again {
		return driver.Answer{Kind: driver.Retry, Reason: err.Error(), Particular: true}, nil
	} else if err != nil {
		return answer, err
	}
	answer.Value, err = json.Marshal(value)
	return answer, err
}
