package link

import (
	"bufio"
	"bytes"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/transport/socket"
)

func TestAnyFlippedBitIsNoticed(t *testing.T) {
	frame := sumFrames(appendFrame(nil, Reply, Bytes([]byte("payload"))))
	for bit := range 8 * len(frame) {
		bad := bytes.Clone(frame)
		bad[bit/8] ^= 1 << (bit % 8)
		if _, _, err := readFrame(bufio.NewReader(bytes.NewReader(bad)), 1<<10); err == nil {
			t.Errorf("bit %d", bit)
		}
	}
}

func TestGreetingIsChecked(t *testing.T) {
	for want, g := range map[string]Greeting{
		"speaks version 4, not 1":                               {Version: 1},
		"this is replica 1, not 3":                              {Version: version, To: 3},
		`the caller of cluster "staging" with replicas [1 2 3]`: {Version: version, From: 2, Membership: NewMembership("staging", 1, 2, 3)},
		`the caller of cluster "prod" with replicas [1]`:        {Version: version, From: 2, Membership: NewMembership("prod", 1)},
	} {
		near, far := net.Pipe()
		go func() {
			if conn, _, err := Accept(t.Context(), far, nil, 1, NewMembership("prod", 1, 2, 3)); err == nil {
				conn.Close()
			}
		}()
		c := newConn(t.Context(), socket.NewWriteBuffer(near), near)
		_ = c.Write(greeting, JSON(g))
		if _, err := c.ReadStatus(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestSlowReaderIsCutOffRatherThanSkipped(t *testing.T) {
	near, _ := net.Pipe()
	c := newConn(t.Context(), socket.NewWriteBuffer(near), near)
	for range 4 {
		c.Put(Reply, Bytes(make([]byte, MaxFrame/3)))
	}
	select {
	case <-c.Done():
	default:
		t.Error("the connection is open, with more than the limit queued")
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(sumFrames(appendFrame(nil, Reply, Bytes([]byte("payload")))))
	f.Fuzz(func(t *testing.T, data []byte) {
		kind, payload, err := readFrame(bufio.NewReader(bytes.NewReader(data)), 1<<10)
		if err == nil && !bytes.HasPrefix(data, sumFrames(appendFrame(nil, kind, Bytes(payload)))) {
			t.Errorf("%x was read as kind %d with %x", data, kind, payload)
		}
	})
}

func TestSendNeverWaitsAndKeepsTheOrder(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	writeBuffer := socket.NewWriteBuffer(near)
	c := newConn(t.Context(), writeBuffer, writeBuffer)
	c.open()
	const frames = 250 // far more than the kernel holds
	for i := range frames {
		c.Put(Reply, Bytes(bytes.Repeat([]byte{byte(i)}, 100_000)))
		c.Send()
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	// A Conn would give up after a second of silence, and a busy machine may leave the sender waiting for longer.
	reader := bufio.NewReader(far)
	if err := far.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	for i := 0; i < frames; {
		kind, payload, err := ReadFrame(reader)
		if err == nil && kind == keepAlive {
			continue
		}
		if err != nil || payload[0] != byte(i) {
			t.Fatalf("frame %d starts with %.1x, error %v", i, payload, err)
		}
		i++
	}
}

// The clock is simulated, since a busy machine may need longer than finishWithin to copy these frames.
func TestAFullQueueIsDeliveredBeforeItsEnd(t *testing.T) { synctest.Test(t, deliverAFullQueue) }

func deliverAFullQueue(t *testing.T) {
	near, far := net.Pipe()
	c, reader := newConn(t.Context(), socket.NewWriteBuffer(near), near), bufio.NewReader(far)
	c.FinishWhenFull()
	for range 5 {
		c.Put(Reply, Bytes(make([]byte, MaxFrame/3)))
	}
	go func() { _ = c.Push() }()
	time.Sleep(9 * time.Second) // a slow reader
	for _, want := range []Kind{Reply, Reply, Reply, End} {
		if kind, _, err := ReadFrame(reader); err != nil || kind != want {
			t.Fatalf("got a frame of kind %d and %v, want kind %d", kind, err, want)
		}
	}
}
