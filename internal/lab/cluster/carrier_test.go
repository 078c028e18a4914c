package cluster

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"sluice/internal/lab/cluster/delay"
)

// BenchmarkNetwork echoes 20,000 messages a second over 100 connections. Its CPU time includes both ends'.
func BenchmarkNetwork(b *testing.B) {
	network := NewNetwork(time.Millisecond)
	defer network.Close()
	server, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	defer server.Close()
	addr, err := network.Route("a", "b", server.Addr().String())
	must(b, err)
	conns := make([]net.Conn, 100)
	for i := range conns {
		conns[i], err = net.Dial("tcp", addr)
		must(b, err)
		far, err := server.Accept()
		must(b, err)
		b.Cleanup(func() { conns[i].Close(); far.Close() })
		go io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) // with no splice
		go io.Copy(io.Discard, conns[i])
	}
	ctx, stop := context.WithCancel(b.Context())
	probed := make(chan []time.Duration)
	go func() {
		times, _ := network.Probe(ctx)
		probed <- times
	}()
	cpu := func() int64 {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before, start, message := cpu(), time.Now(), make([]byte, 200)
	for i := 0; b.Loop(); i++ {
		if early := time.Until(start.Add(time.Duration(i) * 50 * time.Microsecond)); early > 0 {
			delay.Sleep(early)
		}
		_, err := conns[i%len(conns)].Write(message)
		must(b, err)
	}
	stop()
	times := <-probed
	b.ReportMetric(float64(cpu()-before)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), "rtt-µs")
}
