package throwaway

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/textfile"
)

// fromTest is a line that a test writes: a request with an ID, or the answer to a Call.
type fromTest struct {
	ID         int    `json:"id"`
	Fake       string `json:"fake"` // the name of a tool. Without that or Ends, the request is a skip
	Ends       bool   `json:"ends"` // the test is over
	SkipMs     int64  `json:"skip_ms"`
	PatienceMs int64  `json:"patience_ms"`

	Call   int             `json:"call"`
	Kind   string          `json:"kind"`
	Value  json.RawMessage `json:"value"`
	Reason string          `json:"reason"`
}

var kinds = map[string]driver.Kind{"done": driver.Done, "refused": driver.Refused, "retry": driver.Retry}

// toTest is a line that a test reads: the end of the request with an ID, a Failure of the test, or a Call of a fake. The start is request 0.
type toTest struct {
	ID      int    `json:"id"`
	Error   string `json:"error,omitempty"`
	Gateway string `json:"gateway,omitempty"`
	Failure string `json:"failure,omitempty"`

	Call      int             `json:"call,omitempty"`
	Tool      string          `json:"tool,omitempty"`
	Arguments json.RawMessage `json:"arguments,omitempty"`
	Undo      bool            `json:"undo,omitempty"`
}

// pipes is the far end of a test.
type pipes struct {
	mu      sync.Mutex
	out     *json.Encoder
	calls   int
	answers map[int]chan driver.Answer // by call
}

// Serve runs a cluster for the test at the other end of two pipes, which carry a JSON object on each line.
// It returns when the input ends, so a test that is killed leaves no cluster behind. path is that of a configuration, or empty.
func Serve(ctx context.Context, path string, real []string, in io.Reader, out io.Writer) error {
	p := &pipes{out: json.NewEncoder(out), answers: map[int]chan driver.Answer{}}
	c, err := startWithFile(ctx, path, Real{Names: real, Refused: func(err error) { p.write(toTest{Failure: err.Error()}) }})
	if err != nil {
		p.end(0, err)
		return err
	}
	p.write(toTest{Gateway: c.Gateway})
	ctx, stop := context.WithCancel(ctx)
	unreadable := make(chan error, 1)
	go func() { unreadable <- p.read(ctx, c, in) }()
	select {
	case err = <-unreadable:
	case <-ctx.Done():
	}
	stop()
	return errors.Join(err, c.Close())
}

func startWithFile(ctx context.Context, path string, real Real) (*Cluster, error) {
	if path == "" {
		return Start(ctx, "the empty configuration", nil, real)
	}
	configuration, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return Start(ctx, path, configuration, real)
}

func (p *pipes) read(ctx context.Context, c *Cluster, in io.Reader) error {
	for lines := json.NewDecoder(in); lines.More(); {
		var line fromTest
		switch err := lines.Decode(&line); {
		case err != nil:
			return err
		case line.Call != 0:
			p.answer(line.Call, driver.Answer{Kind: kinds[line.Kind], Value: line.Value, Reason: line.Reason, Particular: true})
		case line.Ends:
			p.end(line.ID, c.RefuseOwed(ctx))
		case line.Fake != "":
			p.end(line.ID, c.Fake(ctx, line.Fake, p.fake(line.Fake)))
		default:
			d, patience := time.Duration(line.SkipMs)*time.Millisecond, time.Duration(line.PatienceMs)*time.Millisecond
			go func() { p.end(line.ID, c.Skip(ctx, d, patience)) }()
		}
	}
	return nil
}

func (p *pipes) write(line toTest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.out.Encode(line) // if the test has gone, its input ends too
}

func (p *pipes) end(id int, err error) {
	line := toTest{ID: id}
	if err != nil {
		line.Error = err.Error()
	}
	p.write(line)
}

func (p *pipes) fake(tool string) Fake {
	return func(ctx context.Context, arguments []byte, undo bool) driver.Answer {
		answered := make(chan driver.Answer, 1)
		p.mu.Lock()
		p.calls++
		call := p.calls
		p.answers[call] = answered
		p.mu.Unlock()
		p.write(toTest{Call: call, Tool: tool, Arguments: arguments, Undo: undo})
		defer context.AfterFunc(ctx, func() { p.answer(call, driver.Answer{Reason: "its fake has not returned in time"}) })()
		return <-answered
	}
}

// answer passes on a call's first answer.
func (p *pipes) answer(call int, answer driver.Answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if answered := p.answers[call]; answered != nil {
		answered <- answer
		delete(p.answers, call)
	}
}
