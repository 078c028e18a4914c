package tape

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

const reportEveryMs = 5000

// packet is what one gateway sends in a millisecond.
type packet struct {
	commands []*wire.Command
	queries  []*wire.Query
}

// heard is some replies to one gateway.
type heard struct {
	gateway int
	replies []*wire.Reply
}

// Offer gives a model's load to the live replicas of a new cluster, and reports how busy their applying threads are.
// It fails if the leader changes.
func Offer(ctx context.Context, from string, replicas []string, load Load, out io.Writer) error {
	m, err := newModel(from, load)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var packets [gatewayCount]chan packet
	replies := make(chan heard, 1<<16)
	for g := range packets {
		conn, err := dialLeader(ctx, replicas, gatewayID(g))
		if err != nil {
			return err
		}
		packets[g] = make(chan packet, 1<<16)
		go func() { fail(sendPackets(ctx, conn, packets[g])) }()
		go func() { fail(readReplies(conn, g, replies)) }()
	}
	meter := busyMeter{replicas: replicas, busy: make([]time.Duration, len(replicas)), since: time.Now()}
	for began := time.Now(); m.nowMs < load.For.Milliseconds() && ctx.Err() == nil; {
		time.Sleep(time.Until(began.Add(time.Duration(m.nowMs) * time.Millisecond)))
		for len(replies) > 0 {
			some := <-replies
			for _, reply := range some.replies {
				m.hear(some.gateway, reply)
			}
		}
		commands, queries := m.tick()
		for g := range packets {
			packets[g] <- packet{commands[g], queries[g*len(queries)/gatewayCount : (g+1)*len(queries)/gatewayCount]}
		}
		if m.nowMs%reportEveryMs == 0 {
			fmt.Fprintf(out, "%3d s: %s\n", m.nowMs/1000, meter.read(ctx, m.waitsMs))
			m.waitsMs = m.waitsMs[:0]
		}
	}
	return context.Cause(ctx)
}

func dialLeader(ctx context.Context, replicas []string, gateway uint64) (*link.Conn, error) {
	for _, addr := range replicas {
		members, err := askMembership(ctx, addr)
		if err != nil {
			return nil, err
		}
		conn, status, err := link.Dial(ctx, addr, nil, link.Greeting{Role: link.Ordered, Membership: members, From: gateway})
		if err == nil && status.Leading {
			return conn, nil
		}
	}
	return nil, errors.New("no replica leads")
}

func askMembership(ctx context.Context, addr string) (members link.Membership, _ error) {
	conn, _, err := link.Dial(ctx, addr, nil, link.Greeting{Role: link.Members})
	if err != nil {
		return members, err
	}
	defer conn.Close()
	_, greeting, err := conn.Read()
	return members, errors.Join(err, json.Unmarshal(greeting, &members))
}

func sendPackets(ctx context.Context, conn *link.Conn, packets <-chan packet) error {
	var payload []byte
	for {
		select {
		case p := <-packets:
			payload = wire.Append(payload[:0], &wire.Batch{Commands: p.commands})
			if len(payload) > 0 {
				conn.Put(link.Commands, link.Bytes(payload))
			}
			for _, q := range p.queries {
				conn.Put(link.Query, link.Proto(q))
			}
			if err := conn.Push(); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func readReplies(conn *link.Conn, gateway int, to chan<- heard) error {
	for some := (heard{gateway: gateway}); ; {
		kind, payload, err := conn.Read()
		if reply := new(wire.Reply); err == nil && kind == link.Reply {
			some.replies, err = append(some.replies, reply), reply.UnmarshalVT(payload)
		}
		if err != nil {
			return fmt.Errorf("the leader has hung up: %w", err)
		}
		if !conn.Ready() {
			to <- some
			some.replies = nil
		}
	}
}

// busyMeter compares each replica's time at its machine with the last.
type busyMeter struct {
	replicas []string
	busy     []time.Duration
	since    time.Time
}

func (b *busyMeter) read(ctx context.Context, waitsMs []int64) string {
	elapsed, commits := time.Since(b.since), len(waitsMs)
	if b.since = time.Now(); commits == 0 {
		return "no commit"
	}
	slices.Sort(waitsMs)
	line := fmt.Sprintf("%.0f commits/s, in %d and %d ms", float64(commits)/elapsed.Seconds(), waitsMs[commits/2], waitsMs[commits*99/100])
	for i, addr := range b.replicas {
		status, err := replica.Ask(ctx, addr, nil)
		if err != nil {
			line += "; no answer"
			continue
		}
		busy := status.Busy - b.busy[i]
		b.busy[i] = status.Busy
		line += fmt.Sprintf("; %s %d%%, %d µs", roleOf(status), 100*busy/elapsed, busy.Microseconds()/int64(commits))
	}
	return line
}

func roleOf(status core.Status) string {
	if status.Leading {
		return "leader"
	}
	return "follower"
}
