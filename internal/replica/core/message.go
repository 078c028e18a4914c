package core

import (
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Message goes from one replica to another. It holds a Hello, a Raft message,
// or both: entries or a snapshot that are lent while there is no leader.
type Message struct {
	Envelope
	Hello *Hello
	Raft  *pb.Message
	// These go with a Hello that has no Raft message. They are encoded last, where a release that does not know them does not look.
	Clocks Clocks
	Health *Health
}

// Envelope ties a message to one run of its sender and one of its receiver.
type Envelope struct {
	From, To uint64
	Cluster  uint64
	Boot     uint64 // random, and new each time the sender starts
	Knows    uint64 // the receiver's Boot, as far as the sender knows
}

// Hello is what replicas keep telling each other outside of Raft.
type Hello struct {
	Challenge, Echo uint64 // an echo shows that its Boot is newer than any seen before
	Term, Leader    uint64
	Last            Position
	Applied         uint64   // how far its machine has come
	Stuck           bool     // its disk or its machine is
	Lags            bool     // its machine is far behind its log
	Found           bool     // the sender may found a cluster
	Blank           bool     // it started with an empty disk, and has not caught up
	Hears           uint64   // the replicas that it has heard lately, a bit for each in the order of their ids
	Borrow          bool     // the sender asks for what follows Last, or else
	Cursor, Commit  Position // one of these
}

// IsSnapshot reports whether the message must travel with a checkpoint.
func (m Message) IsSnapshot() bool { return m.Raft.GetType() == pb.MsgSnap }

// SnapshotAt returns the position of the checkpoint that goes with the message.
func (m Message) SnapshotAt() Position {
	meta := m.Raft.GetSnapshot().GetMetadata()
	return Position{meta.GetTerm(), meta.GetIndex()}
}

// WithSnapshotAt returns the message for another checkpoint, since a newer one
// may have been saved by the time its rows are read.
func (m Message) WithSnapshotAt(at Position) Message {
	m.Raft = proto.CloneOf(m.Raft)
	m.Raft.Snapshot.Metadata.Term, m.Raft.Snapshot.Metadata.Index = &at.Term, &at.Index
	return m
}

const (
	hasHello = 1 << iota
	hasRaft
	hasClocks
	hasHealth

	envelopeSize = 5*8 + 1
	// The Health of 0.5.0 ends before Spare.
	healthSizeWithoutSpare, spareSize = 41, 8
)

func (e *Envelope) fields() [5]*uint64 {
	return [...]*uint64{&e.From, &e.To, &e.Cluster, &e.Boot, &e.Knows}
}

// Append appends the message's encoding to b.
func (m Message) Append(b []byte) []byte {
	for _, field := range m.fields() {
		b = binary.LittleEndian.AppendUint64(b, *field)
	}
	parts := len(b)
	b = append(b, 0)
	var err error
	if m.Hello != nil {
		b[parts] |= hasHello
		b, err = binary.Append(b, binary.LittleEndian, m.Hello)
	}
	if m.Raft != nil && err == nil {
		b[parts] |= hasRaft
		b, err = proto.MarshalOptions{}.MarshalAppend(b, m.Raft)
	} else if m.Clocks != (Clocks{}) && err == nil {
		b[parts] |= hasClocks
		b, err = binary.Append(b, binary.LittleEndian, m.Clocks)
	}
	if m.Health != nil && err == nil {
		b[parts] |= hasHealth
		b, err = binary.Append(b, binary.LittleEndian, m.Health)
	}
	if err != nil {
		panic(err)
	}
	return b
}

// ParseMessage is the inverse of Append.
func ParseMessage(b []byte) (Message, error) {
	var m Message
	if len(b) < envelopeSize {
		return m, fmt.Errorf("a replica's message of only %d bytes", len(b))
	}
	for i, field := range m.fields() {
		*field = binary.LittleEndian.Uint64(b[8*i:])
	}
	parts, b := b[envelopeSize-1], b[envelopeSize:]
	if parts&hasHello != 0 {
		m.Hello = new(Hello)
		n, err := binary.Decode(b, binary.LittleEndian, m.Hello)
		if err != nil {
			return m, err
		}
		b = b[n:]
	}
	if parts&hasClocks != 0 {
		n, err := binary.Decode(b, binary.LittleEndian, &m.Clocks)
		if err != nil {
			return m, err
		}
		b = b[n:]
	}
	if parts&hasHealth != 0 {
		m.Health = new(Health)
		if len(b) == healthSizeWithoutSpare {
			b = append(b[:len(b):len(b)], make([]byte, spareSize)...)
		}
		_, err := binary.Decode(b, binary.LittleEndian, m.Health)
		return m, err
	}
	if parts&hasRaft == 0 {
		return m, nil
	}
	m.Raft = new(pb.Message)
	return m, proto.Unmarshal(b, m.Raft)
}
