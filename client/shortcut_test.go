package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/catalog/fastcheck"
)

const keyed = `{"type":"object","properties":{"key":{"type":"string"},"text":{"type":"string"}}}`

var keyedRules, _ = fastcheck.Parse(keyed).Rules()

var withShortcuts = &api.Welcome{
	MaxCalls: 4,
	Tools: []*api.Tool{
		{Name: "get", Tier: "read"}, {Name: "put", Blind: true, SchemaJson: keyed},
		{Name: "book", Tier: "irreversible", Blind: true, Held: true, SchemaJson: keyed},
	},
	Shortcuts: map[string]*api.Shortcut{
		"get":  {RecordPrefix: "stock/", RecordKey: "key"},
		"put":  {RecordPrefix: "stock/", RecordKey: "key", MaxBytes: 100, Paths: []string{"key"}, Arguments: keyedRules},
		"book": {MaxBytes: 100, Segments: []string{"key"}, Arguments: keyedRules},
	},
}

// making makes calls, given as a tool and then its arguments.
func making(calls ...string) workflowFunc {
	return func(ctx context.Context, tx *client.Tx) (int, error) {
		for i := 0; i < len(calls); i += 2 {
			_, _ = tx.Call(client.Repeat(ctx), calls[i], []byte(calls[i+1]))
		}
		return 1, nil
	}
}

const keyA = `{"key":"a"}`

func asked(index int, tool, arguments string) string {
	return fmt.Sprintf(`call{run:1 index:%d tool:%q arguments_json:%q}`, index, tool, arguments)
}

func reported(index int, tool, arguments string) string {
	return fmt.Sprintf(`made{index:%d tool:%q arguments_json:%q}`, index, tool, arguments)
}

func noted(index int, tool, arguments string) string {
	return "note{run:1 " + reported(index, tool, arguments) + "}"
}

func TestCallsThatCannotFailAreNotedAndSurviveALostGateway(t *testing.T) {
	playWith(t, withShortcuts, func(s *script) {
		const other = `{"key":"b","text":"ref"}`
		r := s.start(making("get", keyA, "put", keyA, "book", keyA, "book", other, "book", keyA))
		s.expect(asked(0, "get", keyA)).reply(`call{answer{kind:OK}}`)
		s.expect(noted(1, "put", keyA))
		s.expect(noted(2, "book", keyA))
		s.expect(noted(3, "book", other))
		s.expect(asked(4, "book", keyA)).reply(`call{answer{kind:FAILED}}`) // one too many
		close(s.expect(`commit{run:1 calls:5 result_json:"1"}`).stream.broken)
		s.expect(`begin{lease:1 incarnation:1}`).opens()
		s.expect(`commit{run:1 calls:5 result_json:"1"` + reported(0, "get", keyA) + reported(1, "put", keyA) +
			reported(2, "book", keyA) + reported(3, "book", other) + reported(4, "book", keyA) + `}`).commits()
		r.wantValue(1)
	})
}

func TestAQuoteIsAskedSinceTheResultMayLackItsPart(t *testing.T) {
	playWith(t, withShortcuts, func(s *script) {
		const quoting = `{"key":"b","text":"{{sluice:1.nmuber}}"}`
		s.start(making("get", keyA, "book", keyA, "book", quoting))
		s.expect(asked(0, "get", keyA)).reply(`call{answer{kind:OK}}`)
		s.expect(noted(1, "book", keyA))
		s.expect(asked(2, "book", quoting))
	})
}

func TestACallThatCouldFailOrWaitIsAsked(t *testing.T) {
	for name, test := range map[string]struct{ firstAnswer, tool, arguments string }{
		"an unread record":         {"OK", "put", `{"key":"b"}`},
		"a failed read":            {"FAILED", "put", keyA},
		"against the schema":       {"OK", "book", `{"key":1}`},
		"a bad name":               {"OK", "book", `{"key":"a/b"}`},
		"referencing a read":       {"OK", "book", `{"key":"a","text":"{{sluice:0}}"}`},
		"referencing itself":       {"OK", "book", `{"key":"a","text":"{{sluice:1}}"}`},
		"referencing a later call": {"OK", "book", `{"key":"a","text":"{{sluice:2}}"}`},
		"a backlog":                {"OK", "book", keyA},
	} {
		t.Run(name, func(t *testing.T) {
			playWith(t, withShortcuts, func(s *script) {
				s.locked(func() { s.backlogged = name == "a backlog" })
				time.Sleep(300 * time.Millisecond)
				s.start(making("get", keyA, test.tool, test.arguments))
				s.expect(asked(0, "get", keyA)).reply(`call{answer{kind:%s}}`, test.firstAnswer)
				s.expect(asked(1, test.tool, test.arguments))
			})
		})
	}
}

func TestANoteRidesWithAHeartbeat(t *testing.T) {
	playWith(t, withShortcuts, func(s *script) {
		s.run(client.Workflow{MaxAttempts: 1}, func(ctx context.Context, tx *client.Tx) (int, error) {
			if answer, err := tx.Call(ctx, "book", []byte(keyA)); err != nil || string(answer.Value) != `"{{sluice:0}}"` || answer.FromTranscript {
				s.Errorf("got %+v, %v", answer, err)
			}
			return hang(ctx, tx)
		})
		begin := s.expect(`begin{lease:1}`)
		s.expectNothing() // so the writer has come to rest: while it is busy with the Begin, it would take the note along
		begin.opens()
		s.expectNothing()
		start := time.Now()
		if s.expect(noted(0, "book", keyA)); time.Since(start) > 250*time.Millisecond {
			s.Errorf("it took %v", time.Since(start))
		}
	})
}

// runNewIDs commits n workflows, one after another.
func (s *script) runNewIDs(n int) {
	for range n {
		r := s.start(one)
		s.expect(`commit{run:1 calls:0 result_json:"1"}`).commits()
		r.wantValue(1)
	}
}

func TestAWorkflowThinksAheadOfItsBeginButCallsAfterIt(t *testing.T) {
	playWith(t, withShortcuts, func(s *script) {
		s.runNewIDs(16)
		var entered, begun atomic.Int32
		w := client.Workflow{Observe: client.Observer{Begun: func(client.Attempt) { begun.Add(1) }}}
		r := s.run(w, func(ctx context.Context, tx *client.Tx) (int, error) {
			entered.Add(1)
			return making("book", keyA)(ctx, tx)
		})
		begin := s.expect(`begin{lease:1}`)
		time.Sleep(time.Second)
		if s.expectNothing(); entered.Load() != 1 || begun.Load() != 0 {
			s.Errorf("entered %d times and begun %d", entered.Load(), begun.Load())
		}
		begin.reply(`error{code:OVERLOADED retryable:true}`)
		begin = s.expect(`begin{lease:1}`)
		if synctest.Wait(); entered.Load() != 1 {
			s.Error("the second attempt did not wait")
		}
		begin.opens()
		s.expect(noted(0, "book", keyA))
		s.expect(`commit{run:1 calls:1 result_json:"1"}`).commits()
		if r.wantValue(1); begun.Load() != 1 {
			s.Errorf("begun %d times", begun.Load())
		}
	})
}

func TestAnIDThatHasCommittedReturnsItsResultWhateverItsFunctionDidAhead(t *testing.T) {
	for _, fn := range []workflowFunc{one, get, hang, func(context.Context, *client.Tx) (int, error) { return 0, errors.New("no") }} {
		play(t, func(s *script) {
			s.runNewIDs(16)
			r := s.run(client.Workflow{}, fn)
			begin := s.expect(`begin{lease:1}`)
			s.expectNothing()
			begin.reply(`begin{outcome{state:COMMITTED result_json:"7"}}`)
			if !r.wantValue(7).Repeat {
				s.Error("it is not a repeat")
			}
		})
	}
}

func TestAWorkflowWaitsForItsClaims(t *testing.T) {
	for _, scope := range [][]string{nil, {"stock"}} {
		playWith(t, &api.Welcome{ClaimsAtBegin: scope == nil}, func(s *script) {
			s.runNewIDs(16)
			s.run(client.Workflow{Scope: scope}, func(context.Context, *client.Tx) (int, error) {
				s.Error("it ran")
				return 0, nil
			})
			<-s.requests
		})
	}
}
