package relay

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const configuration = `
[services.s]
url = "http://service"
done = "2xx"
timeout = "2s"
key_lifetime = "1h"
dedupe = %q
remembers_refusals = %t
lookup = { path = "/lookup/{@key}", found = { has = ["id"] }, not_seen = { status = [404], has = ["error"] } }

[records.rows]
service = "s"
load = { path = "/rows/{@record}", absent.status = [404] }
store = { path = "/writes" }

[tools.act]
service = "s"
request = { path = "/act" }

[tools.ask]
service = "s"
tier = "read"
request = { path = "/ask" }
`

// fate is what becomes of one request.
type fate int

const (
	served fate = iota
	unavailable
	lostRequest
	lostReply
	lastMoment // no answer, and it lands just before its deadline by the service's clock
	late       // no answer, and it lands 10 s later
	refused    // this copy, though another might not be
	fateCount
)

// world is a clock, a log with one job, and a service, all on one goroutine.
type world struct {
	catalog *catalog.Catalog
	service *catalog.Service
	now     time.Time
	pending []landing

	steps     int
	interrupt map[int]func() // by step

	job     *wire.Job
	report  *wire.Report   // the first from the job's holder
	dones   []*wire.Report // from any relay, since the outbox believes those of an old grant too
	logTime time.Duration

	fates      []fate // of the next requests; the rest are served
	skew       time.Duration
	dated      bool
	bare       bool // its own refusals have no balance
	proxied    bool // refusals come from something in front of it
	retryAfter time.Duration
	requests   []time.Time
	calls      []*driver.Call
	applied    int
	refusals   int
	answers    map[string]driver.Answer
	rows       map[string]driver.Write // at their current version
	written    []string

	refusesConnections bool // when it is unavailable
}

type landing struct {
	at    time.Time
	apply func() driver.Answer
}

func newWorld(t *testing.T, dedupe catalog.Dedupe, remembersRefusals bool) *world {
	return worldOf(parse(t, fmt.Sprintf(configuration, dedupe, remembersRefusals)))
}

func parse(t *testing.T, text string) *catalog.Catalog {
	c, err := catalog.Parse("test.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func worldOf(c *catalog.Catalog) *world {
	w := &world{
		catalog: c, service: c.Services["s"], now: time.Unix(1e9, 0),
		answers: map[string]driver.Answer{}, rows: map[string]driver.Write{},
	}
	w.job = &wire.Job{Effects: []*wire.Effect{{Id: 7, FirstWallMs: w.now.UnixMilli(), Payload: payload("act", `{}`)}}}
	return w
}

func payload(tool, arguments string) []byte {
	data, _ := (&wire.Payload{Tool: tool, Arguments: []byte(arguments)}).MarshalVT()
	return data
}

func (w *world) relay() *Relay {
	return New(Config{Catalog: w.catalog, Drivers: map[string]driver.Driver{"s": w}, Log: worldLog{w}, Clock: w, Cluster: "c"})
}

// deliver gives the job to a new relay.
func (w *world) deliver() (*wire.Result, error) {
	w.job.Grant++
	w.job.Effects[0].Grants++
	result, _, err := w.relay().Deliver(context.Background(), proto.CloneOf(w.job))
	return result, err
}

// step marks a point at which the relay can crash or be paused.
func (w *world) step() {
	w.steps++
	if interrupt := w.interrupt[w.steps]; interrupt != nil {
		interrupt()
	}
}

func (w *world) pass(duration time.Duration) {
	end := w.now.Add(max(duration, 0))
	slices.SortStableFunc(w.pending, func(a, b landing) int { return a.at.Compare(b.at) })
	for ; len(w.pending) > 0 && !w.pending[0].at.After(end); w.pending = w.pending[1:] {
		w.now = w.pending[0].at
		w.pending[0].apply()
	}
	w.now = end
}

func (w *world) Now() time.Time {
	defer w.step() // what it read may be old by the time it acts
	return w.now
}

func (w *world) Sleep(ctx context.Context, duration time.Duration) error {
	w.pass(duration)
	return ctx.Err()
}

func (w *world) Do(_ context.Context, command *wire.Command) (*wire.Reply, error) {
	if command.GetAskPermit() != nil {
		return &wire.Reply{Permit: &wire.Permit{Granted: true}}, nil
	}
	w.step()
	defer w.step()
	w.pass(w.logTime)
	send, effect := command.GetSend(), w.job.Effects[0]
	if w.report != nil || send.Grant != w.job.Grant || send.Number != effect.Sends+1 {
		return &wire.Reply{Error: &api.Error{}}, nil
	}
	effect.Sends, effect.DeadlineWallNs = send.Number, send.DeadlineWallNs
	return &wire.Reply{}, nil
}

func (w *world) sendCommand(command *wire.Command) {
	w.step()
	defer w.step()
	if send, effect := command.GetSend(), w.job.Effects[0]; send.GetNoEffect() {
		if send.Number == effect.Sends {
			effect.HarmlessSends = send.Number
		}
		return
	}
	report := command.GetReport()
	if report == nil {
		return // news of a rate
	}
	if w.report == nil && report.Grant == w.job.Grant {
		w.report = report
	}
	if report.Result != nil && report.Result.Kind == wire.Result_DONE {
		w.dones = append(w.dones, report)
	}
}

// request gives a request its fate. apply is told whether this copy is to be refused.
func (w *world) request(deadline time.Time, apply func(refuse bool) driver.Answer) driver.Answer {
	w.step()
	if !w.now.Before(deadline) {
		return driver.Answer{Kind: driver.Retry}
	}
	w.requests = append(w.requests, w.now)
	fate := served
	if len(w.fates) > 0 {
		fate, w.fates = w.fates[0], w.fates[1:]
	}
	if fate == refused {
		w.refusals++
	}
	land := func() driver.Answer { return apply(fate == refused) }
	answer, wait := driver.Answer{Reason: "silence"}, deadline.Sub(w.now)
	switch fate {
	case served, refused:
		answer, wait = land(), 10*time.Millisecond
	case unavailable:
		answer, wait = driver.Answer{Kind: driver.Retry, Reason: "busy", RetryAfter: w.retryAfter, NotSent: w.refusesConnections}, time.Millisecond
	case lostReply:
		land()
	case lastMoment:
		w.pending = append(w.pending, landing{deadline.Add(-w.skew - time.Millisecond), land})
	case late:
		w.pending = append(w.pending, landing{w.now.Add(10 * time.Second), land})
	}
	w.step()
	w.pass(wait)
	return answer
}

func (w *world) Send(_ context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	w.calls = append(w.calls, call)
	return w.request(deadline, func(refuse bool) driver.Answer {
		first, seen := w.answers[call.Key]
		switch {
		case refuse && w.proxied:
			return driver.Answer{Kind: driver.Refused, Reason: "forbidden", StatusOnly: true}
		case call.Tool.Dedupe == catalog.DedupeKey && seen:
			return first
		case call.Tool.Dedupe == catalog.DedupeLookup && w.now.Add(w.skew).After(deadline):
			return driver.Answer{}
		case refuse:
			answer := driver.Answer{Kind: driver.Refused, Reason: "no", Balance: new(int64(3)), Version: 4}
			if w.bare {
				answer.Balance = nil
			}
			if w.service.RemembersRefusals {
				w.answers[call.Key] = answer
			}
			return answer
		}
		w.applied++
		w.answers[call.Key] = driver.Answer{Kind: driver.Done, Value: fmt.Append(nil, w.applied), Balance: new(int64(8)), Version: 5}
		return w.answers[call.Key]
	})
}

func (w *world) Lookup(_ context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	return w.request(deadline, func(bool) driver.Answer {
		answer, seen := w.answers[call.Key]
		if !seen {
			answer.Kind = driver.NotSeen
		}
		if w.dated {
			answer.ServiceClock = w.now.Add(w.skew).Truncate(time.Second)
		}
		return answer
	})
}

func (w *world) Load(_ context.Context, deadline time.Time, _ *catalog.Records, key string) driver.Answer {
	return w.request(deadline, func(refuse bool) driver.Answer {
		if refuse {
			return driver.Answer{Kind: driver.Refused, Reason: "no"}
		}
		return driver.Answer{Kind: driver.Done, Value: w.rows[key].Value, Version: w.rows[key].Version, Balance: new(int64(-8))}
	})
}

func (w *world) Store(_ context.Context, deadline time.Time, _ *catalog.Records, writes []driver.Write) driver.Answer {
	return w.request(deadline, func(refuse bool) driver.Answer {
		if refuse {
			return driver.Answer{Kind: driver.Refused, Reason: "no"}
		}
		for _, write := range writes {
			if row := w.rows[write.Key]; row.Version != write.Version {
				return driver.Answer{Kind: driver.Mismatch, Key: write.Key, Version: row.Version, Value: row.Value}
			}
			w.rows[write.Key] = driver.Write{Version: write.Version + 1, Value: write.Value}
			w.written = append(w.written, write.Key+"="+string(write.Value))
		}
		return driver.Answer{Kind: driver.Done}
	})
}

// worldLog exists because Log and Driver both have a Send.
type worldLog struct{ *world }

func (l worldLog) Send(command *wire.Command) { l.sendCommand(command) }
