package txn

import (
	"slices"
	"testing"

	"sluice/api"
	"sluice/internal/wire"
)

// overtake logs a posting, and then its report in one entry with another command. It returns that entry's replies.
func overtake(t *testing.T, result *wire.Result, then func(post *wire.Command) *wire.Command) (replies []*wire.Reply) {
	w := newWorld(t)
	post := &wire.Command{Try: w.flow("a").id, Body: &wire.Command_Post{Post: &wire.Post{Posting: &wire.Posting{Service: "doc", Resources: []string{"doc/1"}}}}}
	report := &wire.Report{Result: result}
	w.log(1, post, func(r *wire.Reply) { report.Effect, report.Grant = r.Jobs[0].Effects[0].Id, r.Jobs[0].Grant })
	commands := []*wire.Command{{Id: 100, Body: &wire.Command_Report{Report: report}}, then(post)}
	for _, r := range repliesOf(w.machine, &wire.Entry{Batches: []*wire.Batch{{Gateway: 1, Commands: commands}}}) {
		replies = append(replies, r.reply)
	}
	return replies
}

func abortOf(post *wire.Command) *wire.Command {
	return &wire.Command{Id: 101, Try: post.Try, Body: &wire.Command_Abort{Abort: &wire.Abort{Reason: api.Errorf(api.Error_REQUESTED, "no")}}}
}

func hasJob(r *wire.Reply) bool { return len(r.Jobs) > 0 }

func TestAnAbortThatOvertakesAnAnswerUndoesWithIt(t *testing.T) {
	replies := overtake(t, &wire.Result{Value: []byte("booked")}, abortOf)
	i := slices.IndexFunc(replies, hasJob)
	if i < 0 {
		t.Fatalf("nothing is undone: %v", replies)
	}
	if undo := replies[i].Jobs[0].Effects[0]; !undo.Undo || len(undo.Quotes) != 1 || string(undo.Quotes[0].Result) != "booked" {
		t.Errorf("the undo is %v", undo)
	}
}

func TestAnAbortThatOvertakesARefusalUndoesNothing(t *testing.T) {
	if replies := overtake(t, &wire.Result{Kind: wire.Result_REFUSED}, abortOf); slices.ContainsFunc(replies, hasJob) {
		t.Errorf("got %v", replies)
	}
}

func TestAResentPostThatOvertakesItsAnswerGetsIt(t *testing.T) {
	replies := overtake(t, &wire.Result{Value: []byte("booked")}, func(post *wire.Command) *wire.Command { return post })
	if last := replies[len(replies)-1]; hasJob(last) || len(last.Postings) != 1 || string(last.Postings[0].Result.GetValue()) != "booked" {
		t.Errorf("got %v", replies)
	}
}
