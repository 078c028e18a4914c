package codec

import (
	"errors"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sluice/api"
)

// The generated marshalling checks nothing. A gateway therefore wraps what it reads in Screened, and what it writes in Mended.

const (
	// maxElements bounds the nested messages and list elements of one message. A full message of real requests has fewer.
	maxElements = 1 << 20
	// elementBytes is about what an element takes once it is decoded. An empty one takes two bytes before that.
	elementBytes = 128
)

// Message is a message of the API.
type Message interface {
	proto.Message
	generated
}

// Screened is a message that is measured before it is decoded. It keeps no field that this release does not know,
// since parts of requests go into the log, and no limit looks at such fields.
type Screened struct {
	Message
	// Admit, if set, is told the size of the message and about how much memory it will take, and may refuse it.
	Admit func(size, memory int) error
}

// UnmarshalVT returns an *api.Error for a message with too many elements.
func (s Screened) UnmarshalVT(encoded []byte) error {
	var found findings
	if !layoutOf(s.ProtoReflect().Descriptor()).walk(encoded, &found) {
		return errors.New("the message is not valid protobuf")
	}
	if found.elements > maxElements {
		return api.Errorf(api.Error_TOO_LARGE, "the message has %d parts, and the limit is %d", found.elements, maxElements)
	}
	if s.Admit != nil {
		if err := s.Admit(len(encoded), len(encoded)+elementBytes*found.elements); err != nil {
			return err
		}
	}
	err := s.Message.UnmarshalVT(encoded)
	if found.unknown {
		dropUnknown(s.ProtoReflect())
	}
	return err
}

// Memory returns about how much a decoded message takes.
func Memory(m Message) int {
	encoded, found := make([]byte, m.SizeVT()), findings{}
	if _, err := m.MarshalToSizedBufferVT(encoded); err == nil {
		layoutOf(m.ProtoReflect().Descriptor()).walk(encoded, &found)
	}
	return len(encoded) + elementBytes*found.elements
}

// Mended is a message in whose strings each byte that is not UTF-8 is sent as "?". Other decoders refuse
// a whole message for one such byte, so a description that one worker had cut short would shut all of them out.
type Mended struct{ Message }

// MarshalToSizedBufferVT fills the end of buffer.
func (m Mended) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	n, err := m.Message.MarshalToSizedBufferVT(buffer)
	if err == nil {
		layoutOf(m.ProtoReflect().Descriptor()).walk(buffer[len(buffer)-n:], &findings{mend: true})
	}
	return n, err
}

// layout is the fields of a message, by number. No message of the API contains itself.
type layout []field

type field struct {
	known, text, list bool
	message           layout // nil unless it is one
}

var layouts sync.Map // from protoreflect.MessageDescriptor

func layoutOf(message protoreflect.MessageDescriptor) layout {
	if known, ok := layouts.Load(message); ok {
		return known.(layout)
	}
	l, fields := layout{}, message.Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		for len(l) <= int(f.Number()) {
			l = append(l, field{})
		}
		l[f.Number()] = field{known: true, text: f.Kind() == protoreflect.StringKind, list: f.IsList()}
		if f.Message() != nil {
			l[f.Number()].message = layoutOf(f.Message())
		}
	}
	layouts.Store(message, l)
	return l
}

type findings struct {
	mend     bool // asks for strings to be mended in place
	elements int
	unknown  bool
}

// walk reports whether a message is well formed.
func (l layout) walk(encoded []byte, found *findings) bool {
	for len(encoded) > 0 {
		number, kind, n := protowire.ConsumeTag(encoded)
		if n < 0 {
			return false
		}
		encoded = encoded[n:]
		var f field
		if int(number) < len(l) {
			f = l[number]
		}
		found.unknown = found.unknown || !f.known
		var value []byte
		if kind == protowire.BytesType {
			value, n = protowire.ConsumeBytes(encoded)
		} else {
			n = protowire.ConsumeFieldValue(number, kind, encoded)
		}
		if n < 0 || f.message != nil && !f.message.walk(value, found) {
			return false
		}
		if f.message != nil || f.list {
			found.elements++
		}
		if f.text && found.mend && !utf8.Valid(value) {
			mend(value)
		}
		encoded = encoded[n:]
	}
	return true
}

func mend(text []byte) {
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		if r == utf8.RuneError && size == 1 {
			text[0] = '?'
		}
		text = text[size:]
	}
}

func dropUnknown(m protoreflect.Message) {
	m.SetUnknown(nil)
	m.Range(func(f protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case f.Message() == nil || f.IsMap(): // no request has a map
		case f.IsList():
			for i := range value.List().Len() {
				dropUnknown(value.List().Get(i).Message())
			}
		default:
			dropUnknown(value.Message())
		}
		return true
	})
}
