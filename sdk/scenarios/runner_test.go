package scenarios

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"reflect"
	"sync"
	"testing"
	"time"
)

type object = map[string]any

// An event is any line that a runner writes.
type event struct {
	Event, State                            string
	Job, Fn, Steps                          int
	Branch, Attempt, Run, Attempts, Repairs int
	Tools, Changes                          []string
	Answers                                 []answer
	Value                                   any
	Epoch                                   uint64
	Repeat                                  bool
	Error                                   failure
}

type answer struct {
	Value any
	Error failure
}

type failure struct {
	Type, Code, Reason string
	Body               string
	Retryable          bool
}

// A runner is the harness's end of a runner process.
type runner struct {
	t       *testing.T
	process *os.Process
	input   io.Writer
	tools   []string
	ready   event
	lastJob int

	mu     sync.Mutex
	unread []event
	ended  bool
}

func startRunner(t *testing.T, command []string, gateways string, environment ...string) *runner {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Args, cmd.Stderr = append(cmd.Args, gateways), os.Stderr
	cmd.Env = append(cmd.Environ(), environment...)
	input, err := cmd.StdinPipe()
	must(t, err)
	output, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	r := &runner{t: t, process: cmd.Process, input: input}
	go r.read(output)
	r.ready = r.await("ready", func(event) bool { return true })
	r.tools = r.ready.Tools
	return r
}

func (r *runner) read(output io.Reader) {
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 1<<20); lines.Scan(); {
		var e event
		if err := json.Unmarshal(lines.Bytes(), &e); err != nil {
			e.Event = lines.Text() + ": " + err.Error()
		}
		r.mu.Lock()
		r.unread = append(r.unread, e)
		r.mu.Unlock()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = true
}

func (r *runner) send(order object) {
	r.t.Helper()
	must(r.t, json.NewEncoder(r.input).Encode(order))
}

// next takes the oldest unread event that is wanted.
func (r *runner) next(wanted func(event) bool) event {
	r.t.Helper()
	for deadline := time.Now().Add(maxWait); ; time.Sleep(time.Millisecond) {
		r.mu.Lock()
		unread, ended := r.unread, r.ended
		for i, e := range unread {
			if wanted(e) {
				r.unread = append(unread[:i:i], unread[i+1:]...)
				r.mu.Unlock()
				return e
			}
		}
		r.mu.Unlock()
		if ended || time.Now().After(deadline) {
			r.t.Fatalf("the runner is silent (exited: %v) after %+v", ended, unread)
		}
	}
}

func (r *runner) await(kind string, wanted func(event) bool) event {
	r.t.Helper()
	e := r.next(wanted)
	if e.Event != kind {
		r.t.Fatalf("the runner wrote %+v, want %s", e, kind)
	}
	return e
}

// A job is a workflow that the runner was told to run.
type job struct {
	*runner
	id int
}

func (r *runner) order(op string, order object) job {
	r.lastJob++
	order["op"], order["job"] = op, r.lastJob
	r.send(order)
	return job{r, r.lastJob}
}

// run has the function wait for its Begin, so that a scenario knows of an "entered" that the attempt is open.
func (r *runner) run(workflow object) job {
	workflow["begin_first"] = true
	return r.order("run", workflow)
}

func (j job) owns(e event) bool { return e.Job == j.id }

func (j job) entered() fn {
	j.t.Helper()
	return fn{j.runner, j.await("entered", j.owns)}
}

func (j job) done() event {
	j.t.Helper()
	return j.await("done", j.owns)
}

func (j job) committed() event {
	j.t.Helper()
	e := j.done()
	if e.Error.Type != "" || e.Epoch == 0 {
		j.t.Fatalf("the workflow did not commit: %+v", e)
	}
	return e
}

// An fn is one entry into a workflow's function.
type fn struct {
	*runner
	event
}

func (f fn) owns(e event) bool { return e.Fn == f.Fn }

func (f fn) tell(op string, order object) {
	order["op"], order["fn"] = op, f.Fn
	f.send(order)
}

func (f fn) start(calls ...object) { f.tell("calls", object{"calls": calls}) }

func (f fn) answers() []answer {
	f.t.Helper()
	return f.await("answered", f.owns).Answers
}

func call(tool string, arguments object) object { return object{"tool": tool, "arguments": arguments} }

func (f fn) tryCall(tool string, arguments object) answer {
	f.t.Helper()
	f.start(call(tool, arguments))
	return f.answers()[0]
}

// call makes a call that must succeed.
func (f fn) call(tool string, arguments object) any {
	f.t.Helper()
	a := f.tryCall(tool, arguments)
	equal(f.t, "the error of "+tool, a.Error, failure{})
	return a.Value
}

// callInTurn makes calls that must succeed, each after the last.
func (f fn) callInTurn(calls ...object) {
	f.t.Helper()
	for _, c := range calls {
		f.call(c["tool"].(string), c["arguments"].(object))
	}
}

func (f fn) step(name string, input, value any) any {
	f.t.Helper()
	f.tell("step", object{"name": name, "input": input, "value": value})
	return f.answers()[0].Value
}

func (f fn) finish(value any) { f.tell("return", object{"value": value}) }
func (f fn) throw()           { f.tell("throw", object{}) }
func (f fn) fail()            { f.tell("throw", object{"final": true}) }

func (f fn) left() {
	f.t.Helper()
	f.await("left", f.owns)
}

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if n, ok := got.(float64); ok {
		got = int(n)
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %#v, want %#v", what, got, want)
	}
}
