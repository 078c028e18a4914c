package clienttest_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
)

const day = 24 * time.Hour

type mail struct {
	Text string `json:"text"`
}

// startPost has a faked tool "send", and a workflow "note" that calls it.
func startPost(t *testing.T, more string) (*clienttest.Sluice, func() string) {
	sluice := clienttest.Start(t, longLeases+fmt.Sprintf(mailConfig, "http://post.invalid")+more)
	mails := clienttest.Fake[mail](t, sluice, "send", nil)
	note := client.Handle(func(ctx context.Context, tx *client.Tx, m mail) (any, error) {
		if m.Text == "bug" {
			return nil, errors.New("a bug")
		}
		if _, err := client.Call[any](ctx, tx, "send", m); err != nil || m.Text != "remind" {
			return nil, err
		}
		return tx.Submit(ctx, client.Submission{Name: "note", Input: m, Delay: 2 * day})
	})
	if _, err := sluice.Client.Serve(t.Context(), map[string]client.Handler{"note": note}, 10); err != nil {
		t.Fatal(err)
	}
	return sluice, func() string { return fmt.Sprint(mails.Calls()) }
}

func submitNote(t *testing.T, sluice *clienttest.Sluice, text string, at time.Time) {
	if _, err := sluice.Client.Submit(t.Context(), client.Submission{ID: text, Name: "note", Input: mail{text}, At: at}); err != nil {
		t.Fatal(err)
	}
}

func TestASkipRunsWhatComesDueInItsOrder(t *testing.T) {
	sluice, sent := startPost(t, "")
	submitNote(t, sluice, "remind", time.Time{})
	sluice.Skip(t, day)
	submitNote(t, sluice, "third day", time.Now().Add(3*day))
	if sluice.Skip(t, day-time.Hour); sent() != "[{remind}]" {
		t.Errorf("before two days: %s", sent())
	}
	if sluice.Skip(t, 3*day); sent() != "[{remind} {remind} {third day} {remind}]" {
		t.Errorf("after four days: %s", sent())
	}
}

func TestASkippedWeekHasSevenNights(t *testing.T) {
	hour := time.Now().UTC().Add(12 * time.Hour).Hour()
	sluice, sent := startPost(t, fmt.Sprintf("[schedules.nightly]\ncron = '0 %d * * *'\nworkflow = 'note'\ninput.text = 'night'", hour))
	if sluice.Skip(t, 7*day); strings.Count(sent(), "night") != 7 {
		t.Error(sent())
	}
}

func TestASkipPassesThePausesBetweenTries(t *testing.T) {
	sluice, _ := startPost(t, "")
	submitNote(t, sluice, "bug", time.Time{})
	sluice.Skip(t, 2*time.Minute)
	if s, err := sluice.Client.Status(t.Context(), "bug", 0); s.GetState() != api.Submission_PARKED || s.Raised != 4 {
		t.Errorf("%v, %v", s, err)
	}
}

func TestAFakeAnswersRefusesAndIsUndone(t *testing.T) {
	sluice := clienttest.Start(t, longLeases+fmt.Sprintf(mailConfig, "http://post.invalid")+`
[tools.draft]
service = "post"
tier = "reversible"
resources = []
undo_leaves_trace = false
request = { path = "/drafts" }
undo = { path = "/discard" }
schema = { type = "object" }`)
	drafts := clienttest.Fake(t, sluice, "draft", func(m mail) (any, error) {
		if m.Text == "rude" {
			return nil, client.Refuse("it is rude", 7)
		}
		return "draft 1", nil
	})
	_, err := client.Run(t.Context(), sluice.Client, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (string, error) {
		if id, err := client.Call[string](ctx, tx, "draft", mail{"polite"}); id != "draft 1" {
			t.Errorf("the fake's answer is %q, %v", id, err)
		}
		return client.Call[string](ctx, tx, "draft", mail{"rude"})
	})
	if _, refused := errors.AsType[*client.RefusedError](err); !refused || !strings.Contains(err.Error(), "it is rude") {
		t.Error(err)
	}
	sluice.Settle(t)
	if got := fmt.Sprint(drafts.Calls(), drafts.Undone()); got != "[{polite} {rude}] [{polite}]" {
		t.Errorf("the calls and the undos are %s", got)
	}
}

// failing keeps a test's errors, in place of failing it.
type failing struct {
	testing.TB
	errors chan string
}

func (f failing) Errorf(format string, args ...any) { f.errors <- fmt.Sprintf(format, args...) }

func send(t *testing.T, sluice *clienttest.Sluice, id, tool string) {
	if _, err := client.Run(t.Context(), sluice.Client, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
		_, err := client.Call[any](ctx, tx, tool, mail{id})
		return nil, err
	}); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyWhatIsNamedAsRealIsCalled(t *testing.T) {
	for name, isReal := range map[string]bool{"another": false, "carrier": true, "book": true} {
		t.Run(name, func(t *testing.T) {
			test, trace := failing{t, make(chan string, 10)}, filepath.Join(t.TempDir(), "started")
			sluice := clienttest.Start(test, longLeases+fmt.Sprintf(`
[services]
carrier = { driver = "mcp", command = ["touch", %q], dedupe = "none" }
[tools]
book = { service = "carrier", resources = [], never_refuses = true, schema.type = "object", schema.additionalProperties = true }`, trace), name)
			send(t, sluice, "w", "book")
			wasStarted := func() bool { _, err := os.Stat(trace); return err == nil }
			for !wasStarted() && len(test.errors) == 0 {
				time.Sleep(time.Millisecond)
			}
			if wasStarted() != isReal || !isReal && !strings.Contains(<-test.errors, "neither faked book nor") {
				t.Errorf("its server was started: %v", wasStarted())
			}
		})
	}
}

func TestSettleWaitsForAQueueBesideAParkedEffect(t *testing.T) {
	config := strings.Replace(fmt.Sprintf(mailConfig, "http://post.invalid"), "[services.post]", "[services.post]\nconcurrency = 1\ndrain_rate = 5", 1)
	sluice := clienttest.Start(t, longLeases+config)
	queued := make(chan struct{})
	mails := clienttest.Fake(t, sluice, "send", func(m mail) (any, error) {
		<-queued
		if m.Text == "0" {
			return nil, client.Refuse("no", nil)
		}
		return nil, nil
	})
	for i := range 30 {
		send(t, sluice, fmt.Sprint(i), "send")
	}
	close(queued)
	if sluice.Settle(t); len(mails.Calls()) != 30 {
		t.Error(mails.Calls())
	}
}

// Such a workflow is put off by a tenth of a second at a time.
func TestASkipPassesAWorkflowWhoseUndoIsParked(t *testing.T) {
	post := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/discard" {
			w.WriteHeader(http.StatusUnprocessableEntity)
		}
		fmt.Fprint(w, `{"why": "no"}`)
	}))
	defer post.Close()
	reversible := `tier = "reversible"
undo_leaves_trace = false
undo = { path = "/discard", refused = { status = [422], has = ["why"] } }`
	config := strings.NewReplacer(`tier = "irreversible"`, reversible, "never_refuses = true", "").Replace(mailConfig)
	sluice := clienttest.Start(t, longLeases+fmt.Sprintf(config, post.URL))
	note := client.Handle(func(ctx context.Context, tx *client.Tx, m mail) (any, error) {
		_, err := client.Call[any](ctx, tx, "send", m)
		return nil, errors.Join(err, errors.New("a bug"))
	})
	if _, err := sluice.Client.Serve(t.Context(), map[string]client.Handler{"note": note}, 10); err != nil {
		t.Fatal(err)
	}
	submitNote(t, sluice, "stuck", time.Time{})
	sluice.Skip(t, 365*day)
	if s, err := sluice.Client.Status(t.Context(), "stuck", 0); s.GetState() != api.Submission_WAITING || s.Starts != 1 {
		t.Errorf("%v, %v", s, err)
	}
}

func TestAScheduleWithAnOwnerRunsThoughATestHasNoTokens(t *testing.T) {
	hour := time.Now().UTC().Add(12 * time.Hour).Hour()
	sluice, sent := startPost(t, fmt.Sprintf("[schedules.note]\ncron = '0 %d * * *'\nowner = 'billing'\ninput.text = 'night'", hour))
	if sluice.Skip(t, 2*day); sent() != "[{night} {night}]" {
		t.Error(sent())
	}
}
