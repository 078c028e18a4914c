package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fill sets about half of a message's fields, whatever they are, so that a field with the wrong number or type shows.
func fill(random *rand.Rand, m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	for _, i := range random.Perm(fields.Len()) {
		f := fields.Get(i)
		switch {
		case random.IntN(3) == 0 || f.IsMap() || f.Message() != nil && depth == 0:
		case f.ContainingOneof() != nil && m.WhichOneof(f.ContainingOneof()) != nil:
		case f.IsList():
			list := m.Mutable(f).List()
			for range 1 + random.IntN(2) {
				list.Append(valueOf(random, f, list.NewElement(), depth))
			}
		default:
			m.Set(f, valueOf(random, f, m.NewField(f), depth))
		}
	}
}

func valueOf(random *rand.Rand, f protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	n, text := random.Uint64()>>random.IntN(64), "abcdefghijklmnopqrstuvwxyz"[random.IntN(27):]
	switch empty.Interface().(type) {
	case protoreflect.Message:
		fill(random, empty.Message(), depth-1)
		return empty
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(f.Enum().Values().Get(random.IntN(f.Enum().Values().Len())).Number())
	case bool:
		return protoreflect.ValueOf(true)
	case string:
		return protoreflect.ValueOf(text)
	case []byte:
		return protoreflect.ValueOf([]byte(text))
	case uint64:
		return protoreflect.ValueOf(n)
	case int64:
		return protoreflect.ValueOf(int64(n) * int64(1-2*random.IntN(2)))
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	}
	return empty
}

// One decoder takes them all, so that whatever it leaves in a message that it uses again shows too.
func TestADecoderAgreesWithTheGeneratedCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var decoder Decoder
	for range 3000 {
		entry, item := new(Entry), new(Item)
		fill(random, entry.ProtoReflect(), 6)
		fill(random, item.ProtoReflect(), 3)
		encodedEntry, _ := entry.MarshalVT()
		encodedItem, _ := item.MarshalVT()
		if got := Whole(decoder.EntryInParts(encodedEntry, 1+random.IntN(4))); !proto.Equal(got, entry) {
			t.Fatalf("got\n%v\nwant\n%v", got, entry)
		}
		if got := decoder.Item(encodedItem); !proto.Equal(got, item) {
			t.Fatalf("got\n%v\nwant\n%v", got, item)
		}
		decoder.Reset()
	}
}

// One room takes them all. A copy must outlive its entry, and what a Decoder does not lend must outlive the room's use.
func TestARoomHasACopyOfItsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var decoder Decoder
	handedOver := 0
	decoder.Reset()
	for range 1000 {
		seal, command := new(Seal), &Command{Attempt: new(Attempt), Lookup: new(Lookup)}
		for _, m := range []proto.Message{seal, command.Attempt, command.Lookup} {
			fill(random, m.ProtoReflect(), 3)
		}
		command.Id, command.Body = random.Uint64(), &Command_Seal{seal}
		encoded, _ := command.MarshalVT()
		lent := decoder.command(encoded)
		room, kept, size := decoder.Keep(&Wait{Gateway: 7, Command: lent})
		if inPlace := kept.Command == lent; size != len(encoded) || inPlace != (seal.Decider != nil && size >= leastSealBytes) {
			t.Fatalf("a seal of %d bytes is kept as %d, in place: %t", len(encoded), size, inPlace)
		} else if inPlace {
			handedOver++
		}
		decoder.Reset()
		other, _ := (&Command{Attempt: &Attempt{}, Body: &Command_Seal{&Seal{Records: []*Access{{Ops: []*Op{{Min: new(int64)}}}}, PendingCalls: []uint64{1}}}}).MarshalVT()
		decoder.lendCommand(other)
		clear(encoded)
		if want := (&Wait{Gateway: 7, Command: command}); !proto.Equal(kept, want) || !room.Has(kept) {
			t.Fatalf("got\n%v\nwant\n%v", kept, want)
		}
		own := kept.Command.GetSeal()
		lasting := &Seal{Result: own.Result, Unchecked: own.Unchecked, Caller: own.Caller, Submissions: own.Submissions}
		room.Free()
		decoder.WipeFreeRooms()
		if want := (&Seal{Result: seal.Result, Unchecked: seal.Unchecked, Caller: seal.Caller, Submissions: seal.Submissions}); !proto.Equal(lasting, want) {
			t.Fatalf("after a wipe, got\n%v\nwant\n%v", lasting, want)
		}
	}
	if handedOver == 0 {
		t.Error("no seal was decoded in its room")
	}
}

func FuzzDecoder(f *testing.F) {
	for seed := range uint64(20) {
		entry := new(Entry)
		fill(rand.New(rand.NewPCG(seed, 2)), entry.ProtoReflect(), 5)
		encoded, _ := entry.MarshalVT()
		f.Add(encoded)
		f.Add(encoded[:len(encoded)*2/3])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoder Decoder
		decoder.Item(data)
		Whole(decoder.EntryInParts(data, 2)) // which copies, as a command that must wait is copied
	})
}

// thin clears most fields, so that many a message is left with none but the usual ones.
func thin(random *rand.Rand, m protoreflect.Message, keptOneIn int) {
	m.Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case random.IntN(keptOneIn) != 0 && (m.Descriptor().Fields().Len() > 10 || f.Number() > 10):
			m.Clear(f)
		case f.Message() != nil && f.IsList():
			for i := range v.List().Len() {
				thin(random, v.List().Get(i).Message(), keptOneIn)
			}
		case f.Message() != nil:
			thin(random, v.Message(), keptOneIn)
		case f.Kind() == protoreflect.BytesKind && !f.IsList():
			m.Set(f, protoreflect.ValueOf(bytes.Repeat(v.Bytes(), 1<<random.IntN(12))))
		}
		return true
	})
}

func TestAppendAgreesWithTheGeneratedCode(t *testing.T) {
	type message interface {
		proto.Message
		MarshalVT() ([]byte, error)
		Append([]byte) []byte
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		for _, m := range []message{&Reply{}, &Lookup{}, &Base{}, &PendingCall{}, &Job{}, &Intent{}, &Item{}, &Effect{}, &Links{}, &Write{}} {
			fill(random, m.ProtoReflect(), 2)
			thin(random, m.ProtoReflect(), 1+random.IntN(40))
			want, _ := m.MarshalVT()
			if got := m.Append([]byte("x")); string(got) != "x"+string(want) {
				t.Fatalf("%v: got\n%x\nwant\n%x", m, got[1:], want)
			}
		}
	}
}
