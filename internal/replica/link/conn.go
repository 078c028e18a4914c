package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/transport/socket"
	"sluice/internal/transport/wire"
)

// Kind says what a frame holds.
type Kind byte

// The kinds of frame.
const (
	keepAlive Kind = iota
	greeting       // a Greeting, as JSON
	refusal        // text
	Status         // a core.Status, as JSON
	Message        // a core.Message
	Chunk          // a core.Chunk of a snapshot or a backup
	End            // of a snapshot, and sent back once it is installed; or of a connection's replies
	Commands       // core.Batch.Commands
	Taken          // empty: the leader has taken one more Commands frame
	Query          // a wire.Query
	Reply          // a wire.Reply
	Part           // the start of a Chunk that is too large for one frame, or more of it
	Ping           // a health.Ping, as JSON
	Reach          // a health.Reach, as JSON, which answers that
	Hurried        // Commands that are not to wait for company
)

const (
	// MaxFrame bounds a frame's payload, and also what may queue behind a slow reader.
	MaxFrame = 64 << 20
	// MaxCommands bounds a Commands frame, so that its entry fits in a Message.
	MaxCommands = MaxFrame / 2

	headerSize  = 9 // checksum(4) of the rest, length(4), kind(1)
	pingEvery   = 100 * time.Millisecond
	silentAfter = time.Second
	// deadlineSlack spares a busy connection moving its deadline for every read.
	deadlineSlack = 10 * time.Millisecond
	keepBuffer    = 1 << 20
	// finishWithin is how long a reader has for the frames that were queued before Finish.
	finishWithin = 10 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendFrame leaves the checksum to sumFrames, so that it falls to whoever writes the frame, and not to the machine's thread.
func appendFrame(b []byte, kind Kind, fill func([]byte) []byte) []byte {
	start := len(b)
	b = fill(append(b, 0, 0, 0, 0, 0, 0, 0, 0, byte(kind)))
	frame := b[start:]
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-headerSize))
	return b
}

// sumFrames gives some whole frames their checksums.
func sumFrames(frames []byte) []byte {
	for rest := frames; len(rest) > 0; {
		end := headerSize + int(binary.LittleEndian.Uint32(rest[4:]))
		binary.LittleEndian.PutUint32(rest, crc32.Checksum(rest[4:end], castagnoli))
		rest = rest[end:]
	}
	return frames
}

// readFrame returns a payload that the caller owns.
func readFrame(r *bufio.Reader, limit int) (Kind, []byte, error) { return readFrameInto(nil, r, limit) }

// readFrameInto uses room if the frame fits there.
func readFrameInto(room []byte, r *bufio.Reader, limit int) (Kind, []byte, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[4:]))
	if size > limit {
		return 0, nil, fmt.Errorf("a frame of %d bytes, over the limit of %d", size, limit)
	}
	if len(room) < headerSize+size {
		room = make([]byte, headerSize+size)
	}
	frame := room[:headerSize+size]
	if _, err := io.ReadFull(r, frame); err != nil {
		return 0, nil, err
	}
	if crc32.Checksum(frame[4:], castagnoli) != binary.LittleEndian.Uint32(frame) {
		return 0, nil, errors.New("a frame with a bad checksum")
	}
	return Kind(frame[headerSize-1]), frame[headerSize:], nil
}

// WriteFrame writes a frame to a file.
func WriteFrame(w io.Writer, kind Kind, payload []byte) error {
	_, err := w.Write(sumFrames(appendFrame(nil, kind, Bytes(payload))))
	return err
}

// WriteChunk passes a Chunk to write, in as many frames as it needs. A chunk has at least one whole row, and nothing bounds a row.
func WriteChunk(chunk []byte, write func(Kind, []byte) error) error {
	const partBytes = 1 << 20
	for large := len(chunk) > MaxFrame; large && len(chunk) > partBytes; chunk = chunk[partBytes:] {
		if err := write(Part, chunk[:partBytes]); err != nil {
			return err
		}
	}
	return write(Chunk, chunk)
}

// ReadFrame reads what WriteFrame wrote.
func ReadFrame(r *bufio.Reader) (Kind, []byte, error) { return readFrame(r, MaxFrame) }

// Bytes fills a frame with a payload that is already encoded.
func Bytes(payload []byte) func([]byte) []byte {
	return func(b []byte) []byte { return append(b, payload...) }
}

// Conn is a connection. One goroutine may Read, and any may send.
type Conn struct {
	writeBuffer *socket.WriteBuffer // below any TLS, whose Close can block
	stream      net.Conn
	reader      *bufio.Reader
	wake        chan struct{}
	closed      chan struct{}
	once        sync.Once

	mu             sync.Mutex
	queued         []byte
	finishWhenFull bool
	finished       atomic.Bool // is set with mu held

	writing sync.Mutex
	spare   []byte
}

// newConn returns a connection that is closed when ctx ends.
func newConn(ctx context.Context, writeBuffer *socket.WriteBuffer, stream net.Conn) *Conn {
	c := &Conn{writeBuffer: writeBuffer, stream: stream, wake: make(chan struct{}, 1), closed: make(chan struct{})}
	limit, given := ctx.Value(silenceLimitKey{}).(time.Duration)
	if !given {
		limit = silentAfter
	}
	c.reader = bufio.NewReaderSize(&impatient{Conn: stream, limit: limit}, 64<<10)
	go func() {
		select {
		case <-ctx.Done():
			c.Close()
		case <-c.closed:
		}
	}()
	return c
}

type silenceLimitKey struct{}

// WithSilenceLimit returns a context whose connections outlast another silence than the usual second.
// It is for tests that serve a connection by hand, and so cannot go on if a busy machine ends it.
func WithSilenceLimit(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, silenceLimitKey{}, limit)
}

// impatient fails a read once limit has passed without a byte.
type impatient struct {
	net.Conn
	limit    time.Duration
	deadline time.Time
}

func (c *impatient) Read(b []byte) (int, error) {
	if deadline := time.Now().Add(c.limit); deadline.Sub(c.deadline) > deadlineSlack {
		if err := c.SetReadDeadline(deadline); err != nil {
			return 0, err
		}
		c.deadline = deadline
	}
	return c.Conn.Read(b)
}

// Ready reports whether Read has a frame at hand, and so would not wait.
func (c *Conn) Ready() bool {
	b, _ := c.reader.Peek(c.reader.Buffered())
	return len(b) >= headerSize && Kind(b[headerSize-1]) != keepAlive && len(b)-headerSize >= int(binary.LittleEndian.Uint32(b[4:]))
}

// Read returns the next frame, whose payload the caller owns. An error closes the connection.
func (c *Conn) Read() (Kind, []byte, error) { return c.ReadInto(nil) }

// ReadInto is Read, except that it puts a frame in room if it fits there.
func (c *Conn) ReadInto(room []byte) (Kind, []byte, error) {
	for {
		kind, payload, err := readFrameInto(room, c.reader, MaxFrame)
		if err != nil {
			c.Close()
		}
		if err != nil || kind != keepAlive {
			return kind, payload, err
		}
	}
}

// Drain reads until the connection ends, for a side that expects only pings.
func (c *Conn) Drain() {
	for {
		if _, _, err := c.Read(); err != nil {
			return
		}
	}
}

// Put queues a frame, whose payload fill appends, until the next Flush, Send, Push or ping.
// It never blocks. Rather than skip a frame, it closes a connection whose queue is full, or finishes it.
func (c *Conn) Put(kind Kind, fill func([]byte) []byte) {
	c.queue(func(queued []byte) []byte { return appendFrame(queued, kind, fill) })
}

// Frames is some frames that are held back, to be queued together.
type Frames []byte

// Put adds a frame, whose payload fill appends.
func (f *Frames) Put(kind Kind, fill func([]byte) []byte) { *f = appendFrame(*f, kind, fill) }

// PutAll is Put for frames that were held back, which it empties.
func (c *Conn) PutAll(f *Frames) {
	c.queue(func(queued []byte) []byte { return append(queued, *f...) })
	if *f = (*f)[:0]; cap(*f) > keepBuffer {
		*f = nil
	}
}

func (c *Conn) queue(add func(queued []byte) []byte) {
	c.mu.Lock()
	full, finish := len(c.queued) > MaxFrame, c.finishWhenFull
	if !full && !c.Finished() {
		c.queued = add(c.queued)
	}
	c.mu.Unlock()
	switch {
	case full && finish:
		c.Finish()
	case full:
		c.Close()
	}
}

// FinishWhenFull has a full queue end the connection by Finish, and not by Close. It is for
// a reader that will ask again for what it has missed, and so would fill the queue again.
func (c *Conn) FinishWhenFull() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.finishWhenFull = true
}

// Finish sends what is queued and then End, and drops every later frame. It never blocks.
// The reader hangs up at End. If this side did, the reset could discard frames that are on their way.
func (c *Conn) Finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finished.Swap(true) {
		return
	}
	c.queued = appendFrame(c.queued, End, Bytes(nil))
	c.Flush()
	go func() {
		select {
		case <-time.After(finishWithin):
			c.Close()
		case <-c.closed:
		}
	}()
}

// Finished reports whether Finish has been called.
func (c *Conn) Finished() bool { return c.finished.Load() }

// Flush has what is queued written soon, in one piece with whatever else is queued by then.
func (c *Conn) Flush() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Write is Put and Push.
func (c *Conn) Write(kind Kind, fill func([]byte) []byte) error {
	c.Put(kind, fill)
	return c.Push()
}

// Send is Flush, except that the caller makes the write if that takes no waiting.
// It costs the caller a system call, and spares waking another thread.
// It reports whether all was written so.
func (c *Conn) Send() (sent bool) {
	if c.writing.TryLock() {
		if c.writeBuffer.Drained() {
			c.writeQueued()
			sent = c.writeBuffer.Drained()
		}
		c.writing.Unlock()
	}
	if !sent {
		c.Flush()
	}
	return sent
}

// Push writes what is queued, and so is held up by a slow reader.
func (c *Conn) Push() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.writeQueued(); c.writeBuffer.Drain() != nil {
		c.Close()
	}
	select {
	case <-c.closed:
		return net.ErrClosed
	default:
		return nil
	}
}

func (c *Conn) writeQueued() {
	c.mu.Lock()
	out := c.queued
	c.queued = c.spare[:0]
	c.mu.Unlock()
	if c.spare = out; cap(out) > keepBuffer {
		c.spare = nil
	}
	if len(out) > 0 {
		if _, err := c.stream.Write(sumFrames(out)); err != nil {
			c.Close()
		}
	}
}

// open ends the greeting. From now on only Push waits for the socket.
func (c *Conn) open() {
	c.writeBuffer.StopBlocking()
	go c.pump()
}

func (c *Conn) pump() {
	pings := time.NewTicker(pingEvery)
	defer pings.Stop()
	for {
		select {
		case <-c.wake:
		case <-pings.C:
			c.Put(keepAlive, Bytes(nil))
		case <-c.closed:
			return
		}
		if c.Push() != nil {
			return
		}
	}
}

// Done is closed when the connection is.
func (c *Conn) Done() <-chan struct{} { return c.closed }

// Close drops the connection, and whatever is queued. It never blocks.
func (c *Conn) Close() {
	c.once.Do(func() {
		close(c.closed)
		_ = c.writeBuffer.Close()
	})
}

// Proto fills a frame with a message of package wire.
func Proto(m wire.Encodable) func([]byte) []byte {
	return func(b []byte) []byte { return wire.Append(b, m) }
}
