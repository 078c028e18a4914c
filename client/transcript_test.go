package client_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/client"
)

func TestRepairRules(t *testing.T) {
	const (
		read    = `answers{kind:OK value_json:"2" tag:1}`
		charged = `answers{kind:OK value_json:"3" tag:2 order_independent:true}`
		booked  = `answers{kind:HELD value_json:'"{{sluice:0}}"' order_independent:true}`
		failed  = `answers{kind:FAILED tag:5}`
		unknown = `answers{}`
	)
	for _, tc := range []struct {
		name          string
		first, second string // each run's calls, as tool/arguments
		answers       string
		told          string // in the second run; "sent" is the gateway's own answer
		tags          []uint64
	}{
		{"an unchanged run", "get/a charge/a", "get/a charge/a", read + charged, "2 3", []uint64{1, 2}},
		{"a shorter run", "get/a charge/a", "get/a", read + charged, "2", []uint64{1}},
		{"a failure is part of the transcript", "put/a", "put/a", failed, "FAILED", []uint64{5}},
		{"an unknown answer is asked for", "put/a get/a", "put/a get/a", unknown + read, "sent 2", []uint64{1}},
		{"a missing answer is asked for", "get/a", "get/a", "", "sent", nil},
		{"a change hides later reads", "put/a get/a", "put/b get/a", `answers{kind:OK}` + read, "null sent", []uint64{0}},
		{"swapped calls are a change", "get/a get/b", "get/b get/a", read + read, "sent sent", nil},
		{"an order-independent answer moves", "charge/a", "put/a charge/a", charged, "null 3", []uint64{0, 2}},
		{"an order-independent answer is used once", "charge/a", "charge/a charge/a", charged, "3 sent", []uint64{2}},
		{"the n-th is paired with the n-th", "charge/a charge/a", "put/a charge/a charge/a", read + charged, "null sent 3", []uint64{0, 2}},
		{"other arguments are another call", "charge/a", "charge/b", charged, "sent", nil},
		{"a placeholder takes its new index", "book/a", "put/a book/a", booked, `null "{{sluice:1}}"`, []uint64{0, 0}},
		{"a new blind call", "get/a", "get/a book/a", read, `2 "{{sluice:1}}"`, []uint64{1, 0}},
		{"a blind call that failed is not guessed", "put/a", "put/b put/a", failed, "null sent", []uint64{0}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			play(t, func(s *script) {
				var told []string
				r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
					told = nil
					for call := range strings.FieldsSeq([]string{tc.first, tc.second}[tx.Run()-1]) {
						tool, arguments, _ := strings.Cut(call, "/")
						answer, err := tx.Call(client.Repeat(ctx), tool, []byte(arguments))
						if err != nil {
							answer.Value = []byte(answer.Kind.String())
						}
						if told = append(told, string(answer.Value)); answer.FromTranscript == (string(answer.Value) == "sent") {
							s.Errorf("%s was told %+v", call, answer)
						}
					}
					return 1, nil
				})
				s.answerRun().reply(`commit{repair{%s}}`, tc.answers)
				commit, tags := s.answerRunNotingTags()
				commit.commits()
				if r.wantValue(1).Repairs != 1 || strings.Join(told, " ") != tc.told || !slices.Equal(tags, tc.tags) {
					s.Errorf("told %q with tags %v, want %q with %v", told, tags, tc.told, tc.tags)
				}
			})
		})
	}
}

func (s *script) answerRun() *request {
	commit, _ := s.answerRunNotingTags()
	return commit
}

// answerRunNotingTags answers calls up to the commit, and checks that the gateway
// hears of each index once and in order.
func (s *script) answerRunNotingTags() (commit *request, tags []uint64) {
	var next uint32
	hear := func(index uint32) {
		if next++; index != next-1 {
			s.Fatalf("heard of index %d, want %d", index, next-1)
		}
	}
	for {
		r := <-s.requests
		for _, made := range append(r.GetCall().GetMade(), r.GetCommit().GetMade()...) {
			hear(made.Index)
			tags = append(tags, made.Tag)
		}
		if r.GetCommit() != nil {
			hear(r.GetCommit().GetCalls())
			return r, tags
		}
		hear(r.GetCall().Index)
		r.reply(`call{answer{kind:OK value_json:"sent"}}`)
	}
}

func TestConcurrentCallsAreWrittenInIndexOrder(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			for range 200 {
				go tx.Call(ctx, "get", nil)
			}
			time.Sleep(time.Second)
			return 1, nil
		})
		s.answerRun().commits()
		r.wantValue(1)
	})
}

func TestARepairByCodeIsOneMessageAndRepeatsOnlyChangedSteps(t *testing.T) {
	play(t, func(s *script) {
		var thought []string
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			think := func(name string, input int) int {
				n, _ := client.PureStep(ctx, tx, name, input, func(context.Context) (int, error) {
					time.Sleep(300 * time.Millisecond)
					thought = append(thought, fmt.Sprint(name, input, len(tx.Changes())))
					return len(thought), nil
				})
				return n
			}
			plan := 10*think("plan", 0) + think("plan", 0)
			stock, _ := get(ctx, tx)
			think("judge", stock)
			_, err := client.Call[any](ctx, tx, "put", client.Args{"v": stock + 1})
			return plan, err
		})
		s.expect(firstGet).reply(`call{answer{kind:OK value_json:"7" tag:70}}`)
		s.expect(`call{run:1 index:1 tool:"put" arguments_json:'{"v":8}'}`).reply(`call{answer{kind:OK}}`)
		s.expect(`commit{run:1 calls:2 result_json:"12" slowest_step_ms:300}`).
			reply(`commit{repair{answers{kind:OK value_json:"4" tag:40} answers{kind:OK} changes{}}}`)
		s.expect(`commit{run:2 calls:2 result_json:"12" slowest_step_ms:300
			made{index:0 tool:"get" arguments_json:"{}" tag:40} made{index:1 tool:"put" arguments_json:'{"v":5}'}}`).commits()
		r.wantValue(12)
		if want := []string{"plan0 0", "plan0 0", "judge7 0", "judge4 1"}; !slices.Equal(thought, want) {
			s.Errorf("thought %q, want %q", thought, want)
		}
	})
}
