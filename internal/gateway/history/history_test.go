package history

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

func settings(t *testing.T, lines string) *catalog.Catalog {
	c, err := catalog.Parse("sluice.toml", []byte("[history]\n"+lines))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestRedaction(t *testing.T) {
	c := settings(t, "redact = ['pin', '*_key']\nredact_text = ['\\w+@\\w+']")
	for value, want := range map[string]string{
		`{"a":[{"API_KEY":{"b":1}}],"spin":9007199254740993}`:  `{"a":[{"API_KEY":"(redacted)"}],"spin":9007199254740993}`,
		`{"pin":1234,"note":"it is 1234","copy":1234}`:         `{"copy":"(redacted)","note":"it is (redacted)","pin":"(redacted)"}`,
		`{"arguments":"{\"pin\":\"12\"}"}`:                     `{"arguments":"{\"pin\":\"(redacted)\"}"}`,
		`{"ann@home":"to bob\u0040work"}`:                      `{"(redacted)":"to (redacted)"}`,
		`{"\u0070in":1}`:                                       `{"pin":"(redacted)"}`,
		`{"pin":"1234"`:                                        `"(not JSON)"`,
		`{"pin":"` + strings.Repeat("1", maxValueBytes) + `"}`: `"(too large)"`,
		``: ``,
	} {
		f := &fields{values: []*string{&value}}
		f.shorten()
		f.makeValid()
		if f.redact(c.History); value != want {
			t.Errorf("got %.100s, want %s", value, want)
		}
	}
}

func TestTheEndOfALongMessageIsHiddenIfItMayStartASecret(t *testing.T) {
	c := settings(t, `redact = ['pin']`+"\n"+`redact_text = ['\b\d{16}\b', '(?i)begin key.*end key']`)
	long := strings.Repeat("x", leastCutBytes)
	for text, want := range map[string]string{
		long + " 411111111111111": long + " (redacted)",
		long + " BEGIN KEY a b c": long + " (redacted)",
		long + " open ses":        long + " (redacted)",
		long + " 411 is all":      long + " 411 is all",
		"status 411":              "status 411",
	} {
		f := &fields{values: []*string{new(`{"pin":"open sesame"}`)}, texts: []*string{&text}}
		if f.redact(c.History); text != want {
			t.Errorf("got %q, want %q", text, want)
		}
	}
}

func TestARepairsResultDoesNotQuoteASecretOfTheInput(t *testing.T) {
	c := settings(t, "redact = ['pin']")
	for padding, want := range map[int]string{0: `"it is (redacted)"`, maxValueBytes: `"(withheld)"`} {
		k := &Keeper{config: Config{Catalog: func() *catalog.Catalog { return c }}}
		input := `{"pin":"open sesame"}` + strings.Repeat(" ", padding)
		a := k.Begin(&api.BeginRequest{InputJson: input}, func(o *api.Outcome) *api.HistoryRun { return &api.HistoryRun{Outcome: o} })
		a.EndRun(nil, nil)
		a.EndRun(&api.Outcome{ResultJson: `"it is open sesame"`}, nil)
		var stored wire.Detail
		if err := stored.UnmarshalVT(k.takeBatches(0)[0].Details[1]); err != nil || stored.Run.Outcome.ResultJson != want {
			t.Errorf("got %v and %v, want the result %s", stored.Run, err, want)
		}
	}
}

func TestAPageEndsWhereTheSlowestSearchDid(t *testing.T) {
	listed, next := merge([]*wire.HistoryReply{
		{Listed: []*wire.Listed{{WallMs: 1230}}, StoppedAt: &wire.HistoryCursor{WallMs: 1200}},
		{Listed: []*wire.Listed{{WallMs: 1245}, {WallMs: 1130}}, StoppedAt: &wire.HistoryCursor{WallMs: 1100}},
		nil,
	}, 10)
	if !slices.EqualFunc(listed, []int64{1245, 1230}, func(l *wire.Listed, ms int64) bool { return l.WallMs == ms }) || next.WallMs != 1200 {
		t.Errorf("got %v, and then %v", listed, next)
	}
}

// hung is a group whose replicas never answer.
type hung struct{}

func (hung) Members() []uint64 { return []uint64{1, 2, 3} }
func (hung) Leader() uint64    { return 1 }

func (hung) DialHistory(ctx context.Context, _ uint64) (*link.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestDetailsAreDroppedRatherThanWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := settings(t, "")
		k := Start(Config{Catalog: func() *catalog.Catalog { return c }, Groups: func() ([]Group, uint32) { return []Group{hung{}}, 0 }})
		defer k.Close()
		const rounds, perRound = 4, 2 * maxQueuedBytes / maxValueBytes
		input := `"` + strings.Repeat("x", maxValueBytes-2) + `"`
		for range rounds {
			start := time.Now()
			for range perRound {
				k.Begin(&api.BeginRequest{Workflow: "w", InputJson: input}, func(*api.Outcome) *api.HistoryRun { return &api.HistoryRun{} }).EndRun(nil, nil)
			}
			if waited := time.Since(start); waited != 0 {
				t.Fatalf("recording waited for %v", waited)
			}
			time.Sleep(time.Second)
		}
		// Half of each round overflows the queue, and then each follower's queue overflows too.
		if dropped := k.Dropped(); dropped < rounds*perRound/2+perRound {
			t.Errorf("only %d were dropped", dropped)
		}
	})
}

// recorded returns what is stored of a run with some calls' arguments.
func recorded(t *testing.T, input string, steps []*api.HistoryStep, arguments ...string) *api.HistoryRun {
	c, run := settings(t, "redact = ['pin']"), &api.HistoryRun{}
	for _, text := range arguments {
		run.Calls = append(run.Calls, &api.HistoryCall{ArgumentsJson: text})
	}
	k := &Keeper{config: Config{Catalog: func() *catalog.Catalog { return c }}}
	k.Begin(&api.BeginRequest{InputJson: input}, func(*api.Outcome) *api.HistoryRun { return run }).EndRun(nil, steps)
	var stored wire.Detail
	if err := stored.UnmarshalVT(k.takeBatches(0)[0].Details[0]); err != nil {
		t.Fatal(err)
	}
	return stored.Run
}

func TestASecretOfAValueThatIsLeftOutIsHidden(t *testing.T) {
	const secret, quote, hidden = `{"pin":"open sesame"}`, `"it is open sesame"`, `"it is (redacted)"`
	steps := make([]*api.HistoryStep, maxSteps, maxSteps+1)
	for i := range steps {
		steps[i] = &api.HistoryStep{}
	}
	var many []string
	for i := range maxSecrets {
		many = append(many, strconv.Itoa(10_000+i))
	}
	embedded := secret
	for range maxEmbedding + 1 {
		embedded = "[" + strconv.Quote(embedded) + "]"
	}
	for name, test := range map[string]struct {
		run  *api.HistoryRun
		want string
	}{
		"a large input":        {recorded(t, secret+strings.Repeat(" ", maxValueBytes), nil, quote), hidden},
		"a step too many":      {recorded(t, "", append(steps, &api.HistoryStep{ResultJson: secret}), quote), hidden},
		"too large to queue":   {recorded(t, "", nil, quote, secret+strings.Repeat(" ", maxLeftOutBytes)), withheldValue},
		"a step left out":      {recorded(t, "", []*api.HistoryStep{{ResultJson: `"(too large)"`}}, quote), withheldValue},
		"an abridged call":     {recorded(t, "", nil, quote, wire.Abridged+"0123"), withheldValue},
		"too many secrets":     {recorded(t, `{"pin":[`+strings.Join(many, ",")+`,"open sesame"]}`, nil, quote), withheldValue},
		"JSON deep in strings": {recorded(t, embedded, nil, quote), withheldValue},
	} {
		if got := test.run.Calls[0].ArgumentsJson; got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

func TestSecretsAreFoundOnlyInTheOriginalText(t *testing.T) {
	run := recorded(t, `{"pin":["sesame","redact","dacte","meal time"]}`, nil, `"a sesame, a sesameal time"`)
	if got := run.Calls[0].ArgumentsJson; got != `"a (redacted), a (redacted)"` {
		t.Errorf("got %s", got)
	}
}

func TestAnEffectShowsOnlyWhatItsRunShows(t *testing.T) {
	c := settings(t, "redact = ['pin']")
	const plain, quote = `{"to":"ann"}`, `{"text":"it is open sesame"}`
	h := &api.History{
		Runs:       []*api.HistoryRun{recorded(t, `{"pin":"open sesame"}`, nil, plain, quote)},
		Deliveries: []*api.HistoryDelivery{{ArgumentsJson: plain}, {ArgumentsJson: quote, ValueJson: quote, Reason: quote}},
		Parked:     []*api.Parked{{ArgumentsJson: plain}, {ArgumentsJson: quote, Reason: quote, CallResultJson: quote}},
	}
	(&Keeper{config: Config{Catalog: func() *catalog.Catalog { return c }}}).Redact(h)
	if strings.Contains(h.String(), "sesame") || h.Deliveries[0].ArgumentsJson != plain || h.Parked[0].ArgumentsJson != plain {
		t.Errorf("got %v", h)
	}
}

// Each secret matches at each byte of half a megabyte. All other workflows' details would wait for that, and be dropped.
func TestARunWhoseSecretsTakeTooLongToFindIsWithheld(t *testing.T) {
	var secrets []string
	for n := range 1000 {
		secrets = append(secrets, strings.Repeat("a", leastSecretBytes+n))
	}
	arguments := slices.Repeat([]string{`"` + strings.Repeat("a", 16_000) + `"`}, 30)
	run := recorded(t, `{"pin":["`+strings.Join(secrets, `","`)+`"]}`, nil, arguments...)
	for _, c := range run.Calls {
		if c.ArgumentsJson != withheldValue {
			t.Fatalf("got %.100s", c.ArgumentsJson)
		}
	}
}

func TestHomesAreMergedByEraAndACursorKeepsItsEra(t *testing.T) {
	listed, next := merge([]*wire.HistoryReply{
		{Listed: []*wire.Listed{{WallMs: 9000}}, StoppedAt: &wire.HistoryCursor{Era: new(uint32(0)), WallMs: 9000}},
		{Listed: []*wire.Listed{{Era: 1, WallMs: 1200}}, StoppedAt: &wire.HistoryCursor{Era: new(uint32(1)), WallMs: 1100}},
	}, 10)
	if len(listed) != 1 || listed[0].Era != 1 || next.GetEra() != 1 {
		t.Errorf("got %v, and then %v", listed, next)
	}
	for cursor, era := range map[string]uint32{"1100.7.1": 1, "1100.7": 0} {
		search, err := searchFor(&api.ListHistoryRequest{Cursor: cursor})
		if err != nil || search.Before.Era == nil || *search.Before.Era != era || search.Before.Epoch != 7 {
			t.Errorf("%s: got %v, %v", cursor, search, err)
		}
	}
}
