package codec

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"sluice/api"
)

// Preface starts a connection that carries plain frames. See api.Hello.
const Preface = "sluice/1"

const (
	lengthBytes   = 4
	maxHelloBytes = 4 << 10 // all that a stranger can make a gateway read
	bufferBytes   = 16 << 10
)

// Frames reads and writes length-prefixed messages. One goroutine at a time may
// read, and one may write. After an error the connection is of no more use.
type Frames struct {
	reader *bufio.Reader
	writer io.Writer
	out    []byte
}

// NewFrames takes over a connection.
func NewFrames(conn io.ReadWriter) *Frames {
	return &Frames{reader: bufio.NewReaderSize(conn, bufferBytes), writer: conn}
}

// WriteHello starts a connection. It sends no bearer token if token is empty.
func (f *Frames) WriteHello(token string) error {
	hello := &api.Hello{}
	if token != "" {
		hello.Authorization = "Bearer " + token
	}
	return f.write([]byte(Preface), hello)
}

// ReadHello reads what WriteHello wrote.
func (f *Frames) ReadHello() (*api.Hello, error) {
	var preface [len(Preface)]byte
	if _, err := io.ReadFull(f.reader, preface[:]); err != nil {
		return nil, err
	}
	if string(preface[:]) != Preface {
		return nil, errors.New("the connection does not start with " + Preface)
	}
	hello := &api.Hello{}
	return hello, f.read(hello, maxHelloBytes)
}

// Write sends one frame, in one write.
func (f *Frames) Write(m generated) error { return f.write(f.out[:0], m) }

func (f *Frames) write(out []byte, m generated) error {
	size := m.SizeVT()
	out = binary.BigEndian.AppendUint32(out, uint32(size))
	out = slices.Grow(out, size)[:len(out)+size]
	if _, err := m.MarshalToSizedBufferVT(out); err != nil {
		return err
	}
	if cap(out) <= bufferBytes {
		f.out = out
	}
	_, err := f.writer.Write(out)
	return err
}

// Read merges the next frame into m.
func (f *Frames) Read(m generated) error { return f.read(m, MaxMessageBytes) }

func (f *Frames) read(m generated, limit uint32) error {
	header, err := f.reader.Peek(lengthBytes)
	if err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(header)
	if length > limit {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", length, limit)
	}
	frame, err := f.next(lengthBytes + int(length))
	if err != nil {
		return err
	}
	return m.UnmarshalVT(frame[lengthBytes:])
}

// next returns bytes that are good until the next read. Memory is taken as they
// arrive, and not on the word of a header.
func (f *Frames) next(n int) ([]byte, error) {
	if n <= bufferBytes {
		frame, err := f.reader.Peek(n)
		_, _ = f.reader.Discard(len(frame))
		return frame, err
	}
	frame, err := io.ReadAll(io.LimitReader(f.reader, int64(n)))
	if err == nil && len(frame) < n {
		err = io.ErrUnexpectedEOF
	}
	return frame, err
}
