package core

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/internal/transport/wire"
)

func TestSplicedEntryDecodesWithoutItsBadBatch(t *testing.T) {
	commands := []*wire.Command{{Id: 2, Attempt: &wire.Attempt{Workflow: "w"}}, {Id: 4}}
	var good []byte
	for _, c := range commands {
		encoded, err := EncodeCommand(c)
		if err != nil {
			t.Fatal(err)
		}
		good = append(good, encoded...)
	}
	got := wire.Whole(new(wire.Decoder).EntryInParts(encodeEntry(time.Millisecond, 0, 99, 7, 0, []Batch{{1, good}, {2, good[:5]}, {3, good}}), 1))
	want := &wire.Entry{ElapsedUs: 1000, WallMs: 99, Leadership: 7, Batches: []*wire.Batch{
		{Gateway: 1, Commands: commands}, {Gateway: 3, Commands: commands},
	}}
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(Message{Hello: &Hello{Term: 3}}.Append(nil))
	f.Add(encodeEntry(1, time.Second, 2, 7, 0, []Batch{{1, []byte{0x12, 2, 8, 1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		wire.Whole(new(wire.Decoder).EntryInParts(data, 1))
		_ = Chunk(data).Each(func(_, _ []byte) error { return nil })
		m, err := ParseMessage(data)
		if err != nil {
			return
		}
		again, err := ParseMessage(m.Append(nil))
		if err != nil || again.Envelope != m.Envelope || !proto.Equal(again.Raft, m.Raft) {
			t.Errorf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
