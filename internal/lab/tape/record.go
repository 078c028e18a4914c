package tape

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// Variable, in a replica's environment, names the directory for its tape.
const Variable = "SLUICE_TAPE"

// A tape is a series of frames. Each has a kind, the milliseconds since the tape began, a length and that many bytes.
const (
	entryFrame   = 'E'
	taskFrame    = 'T' // the entries since the last such frame were applied together
	queryFrame   = 'Q'
	queriesFrame = 'A' // likewise, the queries were answered together
)

const flushEvery = 200 * time.Millisecond

// Recorder is a replica.Tap. It is never closed: a replica is killed, and its last frame may be torn.
type Recorder struct {
	out     *bufio.Writer
	age     func() time.Duration
	flushed time.Time
	ended   bool
}

// NewRecorder starts a tape in dir, for a replica whose disk is empty.
func NewRecorder(dir string) (*Recorder, error) {
	file, err := os.Create(filepath.Join(dir, fmt.Sprint(os.Getpid(), ".tape")))
	began := time.Now()
	return &Recorder{out: bufio.NewWriterSize(file, 4<<20), age: func() time.Duration { return time.Since(began) }}, err
}

// Task records a task's entries. A snapshot ends the tape.
func (r *Recorder) Task(task *core.Task) {
	r.ended = r.ended || task.Install
	for _, e := range task.Entries {
		r.put(entryFrame, e.Data)
	}
	r.put(taskFrame, nil)
	if time.Since(r.flushed) > flushEvery {
		_ = r.out.Flush() // a full disk leaves a short tape
		r.flushed = time.Now()
	}
}

// Queries records some queries.
func (r *Recorder) Queries(queries []*wire.Query) {
	for _, q := range queries {
		data, _ := q.MarshalVT() // it has just been decoded
		r.put(queryFrame, data)
	}
	r.put(queriesFrame, nil)
}

func (r *Recorder) put(kind byte, data []byte) {
	if r.ended {
		return
	}
	head := binary.AppendUvarint(append(r.out.AvailableBuffer(), kind), uint64(r.age().Milliseconds()))
	_, _ = r.out.Write(binary.AppendUvarint(head, uint64(len(data))))
	_, _ = r.out.Write(data)
}

type frame struct {
	kind byte
	at   time.Duration
	data []byte
}

// frames yields a tape's whole frames.
func frames(tape []byte) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for rest := tape; len(rest) > 0; {
			ms, n := binary.Uvarint(rest[1:])
			if n <= 0 {
				return
			}
			size, m := binary.Uvarint(rest[1+n:])
			if m <= 0 || size > uint64(len(rest)-1-n-m) {
				return
			}
			f := frame{rest[0], time.Duration(ms) * time.Millisecond, rest[1+n+m:][:size]}
			if rest = rest[1+n+m+int(size):]; !yield(f) {
				return
			}
		}
	}
}
