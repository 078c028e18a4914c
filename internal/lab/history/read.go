package history

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"sluice/internal/lab/workload"
)

// History is an open run directory. It maps the logs into memory and keeps only an
// index of them, so that millions of workflows fit. Strings in the records that it
// returns are valid until Close.
type History struct {
	Manifest Manifest
	// Strays are the effects whose memo names neither an outsider's change nor a workflow that arrived.
	Strays []Effect
	// Changes is the outsiders' log.
	Changes []Change

	files     []file
	stubs     map[string]*stub
	numbers   map[ID]int32
	workflows [][]position // by number; the arrival comes first
}

type file struct {
	name   string
	data   []byte
	mapped bool
}

type stub struct {
	file     int
	finished bool
}

// position finds a record: its file, its tag and its offset.
type position uint64

const (
	offsetBits = 40
	tagBits    = 4
)

func positionOf(file int, tag byte, offset int) position {
	return position((file<<tagBits|int(tag))<<offsetBits | offset)
}

func (p position) file() int   { return int(p >> (offsetBits + tagBits)) }
func (p position) tag() byte   { return byte(p>>offsetBits) % (1 << tagBits) }
func (p position) offset() int { return int(p % (1 << offsetBits)) }

// Load reads a run directory whose workers have exited and whose stubs have finished.
func Load(dir string) (*History, error) {
	manifest, err := ReadManifest(dir)
	if err != nil {
		return nil, err
	}
	h := &History{Manifest: manifest, stubs: map[string]*stub{}, numbers: map[ID]int32{}}
	if err := errors.Join(h.indexWorkers(dir), h.indexStubs(dir), h.readChanges(dir)); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

// Close releases the logs.
func (h *History) Close() error {
	var err error
	for _, f := range h.files {
		err = errors.Join(err, f.close())
	}
	h.files = nil
	return err
}

// indexFile maps a log, and shows visit each record and where it is.
func (h *History) indexFile(path string, visit func(c *coder, at position)) error {
	f, err := openLog(path)
	if err != nil {
		return err
	}
	number := len(h.files)
	h.files = append(h.files, f)
	err = scanFrames(f.data, func(tag byte, c *coder, offset int) { visit(c, positionOf(number, tag, offset)) })
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// openLog returns a log's frames, whichever format it was written in.
func openLog(path string) (file, error) {
	data, err := mapFile(path)
	f := file{name: strings.TrimSuffix(filepath.Base(path), ".log"), data: data, mapped: len(data) > 0}
	if err != nil || !bytes.HasPrefix(data, []byte(linesHeader)) {
		return f, err
	}
	frames, err := framesOf(data[len(linesHeader):])
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return file{name: f.name, data: frames}, errors.Join(err, f.close())
}

func (f file) close() error {
	if !f.mapped {
		return nil
	}
	return syscall.Munmap(f.data)
}

func mapFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	return syscall.Mmap(int(f.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
}

func (h *History) indexWorkers(dir string) error {
	paths, err := filepath.Glob(filepath.Join(dir, workersDir, "*.log"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := h.indexFile(path, h.indexWorkerRecord); err != nil {
			return err
		}
	}
	for id, number := range h.numbers {
		if n := countArrivals(h.workflows[number]); n != 1 {
			return fmt.Errorf("%s: workflow %d arrives %d times", dir, id, n)
		}
	}
	return nil
}

func (h *History) indexWorkerRecord(c *coder, at position) {
	var id ID
	unsigned(c, &id) // every worker record starts with it
	number, known := h.numbers[id]
	if !known {
		number = int32(len(h.workflows))
		h.numbers[id] = number
		const usualRecords = 12
		h.workflows = append(h.workflows, make([]position, 0, usualRecords))
	}
	records := append(h.workflows[number], at)
	if at.tag() == tagArrival { // the bench's answers may have been read first
		copy(records[1:], records)
		records[0] = at
	}
	h.workflows[number] = records
}

func countArrivals(records []position) int {
	n := 0
	for n < len(records) && records[n].tag() == tagArrival {
		n++
	}
	return n
}

func (h *History) indexStubs(dir string) error {
	for _, service := range workload.ServiceNames {
		s := &stub{file: len(h.files)}
		h.stubs[service] = s
		path := filepath.Join(dir, stubsDir, service+".log")
		if err := h.indexFile(path, func(c *coder, at position) { h.indexStubRecord(s, c, at) }); err != nil {
			return err
		}
		if !s.finished {
			return fmt.Errorf("%s: the stub did not finish its log", path)
		}
	}
	return nil
}

func (h *History) indexStubRecord(s *stub, c *coder, at position) {
	switch at.tag() {
	case tagEffect:
		var e Effect
		e.code(c)
		if _, outside := ParseChangeID(e.Memo); e.Kind != Write && e.Kind != Audit && !outside && !h.attach(e.Memo, at) {
			h.Strays = append(h.Strays, e)
		}
	case tagRequest:
		var r Request
		r.code(c)
		h.attach(r.Memo, at)
	case tagFinish:
		s.finished = true
	}
}

// attach files a stub's record under the workflow that its memo names, if there is one.
func (h *History) attach(memo string, at position) bool {
	number, ok := h.Number(memo)
	if ok {
		h.workflows[number] = append(h.workflows[number], at)
	}
	return ok
}

// Len is how many workflows arrived. They are numbered from 0, in no useful order.
func (h *History) Len() int { return len(h.workflows) }

// Number finds the workflow that a memo names.
func (h *History) Number(memo string) (int, bool) {
	m, err := ParseMemo(memo)
	number, known := h.NumberOf(m.Workflow)
	return number, err == nil && known
}

// NumberOf finds a workflow, if it arrived.
func (h *History) NumberOf(id ID) (int, bool) {
	number, known := h.numbers[id]
	return int(number), known
}

// Workflow is all that the logs say of one workflow, each list in the order it was
// logged. Writes are not here, because they carry no memo.
type Workflow struct {
	Arrival
	Log      string // the name of the worker log that it arrived in
	Runs     []Run
	Outcomes []Outcome
	End      End // its Status is Lost if there is none
	Effects  []Effect
	Requests []Request
	// If it was submitted by name: its stints by attempt, and its pauses by step and then by attempt.
	Stints []Stint
	Pauses []Pause
}

// Winner returns the run that its first commit names, or nil.
func (w *Workflow) Winner() *Run {
	if told := slices.IndexFunc(w.Outcomes, func(o Outcome) bool { return o.Decision == Commit }); told >= 0 {
		if i := slices.IndexFunc(w.Runs, func(r Run) bool { return r.RunID == w.Outcomes[told].Winner }); i >= 0 {
			return &w.Runs[i]
		}
	}
	return nil
}

// Read fills w with the workflow of that number, reusing the memory that w has.
func (h *History) Read(number int, w *Workflow) {
	h.ReadWorker(number, w)
	c := new(coder)
	for _, at := range h.workflows[number] {
		switch h.seek(c, at); at.tag() {
		case tagEffect:
			extend(&w.Effects).code(c)
		case tagRequest:
			extend(&w.Requests).code(c)
		}
	}
}

// ReadWorker is Read without the effects and requests, and faster.
func (h *History) ReadWorker(number int, w *Workflow) {
	records := h.workflows[number]
	*w = Workflow{Log: h.files[records[0].file()].name, End: End{Waits: w.End.Waits[:0]},
		Runs: w.Runs[:0], Outcomes: w.Outcomes[:0], Effects: w.Effects[:0], Requests: w.Requests[:0], Stints: w.Stints[:0], Pauses: w.Pauses[:0]}
	c := new(coder)
	for _, at := range records {
		switch h.seek(c, at); at.tag() {
		case tagArrival:
			w.Arrival.code(c)
		case tagRun:
			extend(&w.Runs).code(c)
		case tagOutcome:
			extend(&w.Outcomes).code(c)
		case tagEnd:
			w.End.code(c)
		case tagStint:
			w.addStint(c, h.files[at.file()].name)
		case tagPause:
			extend(&w.Pauses).code(c)
		}
	}
	w.addUpStints()
}

func (h *History) seek(c *coder, at position) {
	*c = coder{buf: h.files[at.file()].data[at.offset():], reading: true}
}

// extend lengthens a list by an element to be overwritten, keeping what that holds.
func extend[T any](items *[]T) *T {
	n := len(*items)
	if n < cap(*items) {
		*items = (*items)[:n+1]
	} else {
		*items = append(*items, *new(T))
	}
	return &(*items)[n]
}

// Effects yields what a service applied or refused, in the order it did so.
func (h *History) Effects(service string) iter.Seq[Effect] {
	return records(h.files[h.stubs[service].file].data, tagEffect, (*Effect).code)
}

// Served yields every request that reached a stub.
func (h *History) Served(service string) iter.Seq[Served] {
	return records(h.files[h.stubs[service].file].data, tagServed, (*Served).code)
}

// Final yields a service's final state.
func (h *History) Final(service string) iter.Seq[State] {
	return records(h.files[h.stubs[service].file].data, tagState, (*State).code)
}

// records yields the records with one tag from a log that Load has found sound.
func records[T any](data []byte, want byte, code func(*T, *coder)) iter.Seq[T] {
	return func(yield func(T) bool) {
		record, more := new(T), true
		_ = scanFrames(data, func(tag byte, c *coder, _ int) {
			if more && tag == want {
				code(record, c)
				more = yield(*record)
			}
		})
	}
}

// WorkerName names the process and the log of a worker that has a process to itself.
func WorkerName(worker int) string { return fmt.Sprint("worker-", worker) }

// Hits says whether the fault was on the worker process with that log, or on an
// earlier or later process of the same name.
func (f Fault) Hits(log string) bool {
	rest, found := strings.CutPrefix(log, f.Process)
	return workload.Target(f.Target) == workload.Worker && found && (rest == "" || rest[0] == '.')
}

// EndsProcess says whether the process that was hit lost its memory.
func (f Fault) EndsProcess() bool {
	switch workload.Action(f.Do) {
	case workload.Pause, workload.Isolate, workload.Starve, workload.Delay, workload.Hide, workload.Halve:
		return false
	}
	return true
}
