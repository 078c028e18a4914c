package cluster

import (
	"context"
	"io"
	"net"
	"slices"
	"time"
)

// Probe times a byte's round trip over a route of its own, fifty times a second until ctx ends. It returns the times, sorted.
func (n *Network) Probe(ctx context.Context) (times []time.Duration, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn) // The other end sees any error.
		}
	}()
	addr, err := n.Route("", "", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	for message := []byte{0}; err == nil && Sleep(ctx, 20*time.Millisecond) == nil; {
		sent := time.Now()
		if _, err = conn.Write(message); err == nil {
			_, err = conn.Read(message)
		}
		times = append(times, time.Since(sent))
	}
	slices.Sort(times)
	return times, err
}
