package httpjson

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sluice/api"
)

// hidden are the fields that only a client with a transcript has a use for.
var hidden = map[protoreflect.FullName]bool{
	"sluice.v1.Answer.tag":               true,
	"sluice.v1.Answer.order_independent": true,
	"sluice.v1.Answer.failure_counts":    true,
	"sluice.v1.Answer.receipt":           true,
	"sluice.v1.Answer.tool_kind":         true,
	"sluice.v1.Answer.waits":             true,
	"sluice.v1.Answer.headroom":          true,
	"sluice.v1.Answer.chains":            true,
	"sluice.v1.Answer.editions":          true,
	"sluice.v1.Answer.shortcut":          true,
	"sluice.v1.Repair.pending":           true,
	"sluice.v1.Outcome.answer_digests":   true,
	"sluice.v1.AbortRequest.grant":       true,
	"sluice.v1.BeginRequest.grant":       true,
	"sluice.v1.BeginRequest.adopts":      true,
	"sluice.v1.BeginRequest.receipts":    true,
	"sluice.v1.CallRequest.made":         true,
	"sluice.v1.CommitRequest.made":       true,
}

var asSpelled = jsontext.PreserveRawStrings(true)

type field struct {
	protoreflect.FieldDescriptor
	name   string
	inline bool // its string is JSON
}

func visibleFields(m protoreflect.Message) []field {
	var visible []field
	all := m.Descriptor().Fields()
	for i := range all.Len() {
		if f := all.Get(i); !hidden[f.FullName()] {
			name, inline := strings.CutSuffix(string(f.Name()), "_json")
			visible = append(visible, field{f, name, inline})
		}
	}
	return visible
}

// Marshal writes a message in this package's JSON. Empty strings, absent messages and unset optional
// fields are left out. Other numbers, booleans, enums and lists are always there.
func Marshal(m proto.Message) []byte { return appendMessage(nil, m.ProtoReflect()) }

func appendMessage(b []byte, m protoreflect.Message) []byte {
	b = append(b, '{')
	for _, f := range visibleFields(m) {
		if !f.IsList() && !m.Has(f.FieldDescriptor) && (f.Kind() == protoreflect.StringKind || f.HasPresence()) {
			continue
		}
		b = append(append(append(b, '"'), f.name...), `":`...)
		if v := m.Get(f.FieldDescriptor); f.IsList() {
			b = appendList(b, f, v.List())
		} else {
			b = appendValue(b, f, v)
		}
		b = append(b, ',')
	}
	return append(bytes.TrimSuffix(b, []byte{','}), '}')
}

func appendList(b []byte, f field, list protoreflect.List) []byte {
	b = append(b, '[')
	for i := range list.Len() {
		b = append(appendValue(b, f, list.Get(i)), ',')
	}
	return append(bytes.TrimSuffix(b, []byte{','}), ']')
}

func appendValue(b []byte, f field, v protoreflect.Value) []byte {
	switch {
	case f.Message() != nil:
		return appendMessage(b, v.Message())
	case f.Enum() != nil && f.Enum().Values().ByNumber(v.Enum()) != nil:
		return appendJSON(b, f.Enum().Values().ByNumber(v.Enum()).Name())
	case f.inline:
		lax := []jsontext.Options{asSpelled, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
		if inlined, err := jsontext.AppendFormat(b, v.String(), lax...); err == nil {
			return inlined
		}
	}
	return appendJSON(b, v.Interface())
}

func appendJSON(b []byte, v any) []byte {
	out := bytes.NewBuffer(b)
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(v); err != nil {
		panic(fmt.Sprintf("httpjson: %T is not a type of the API: %v", v, err))
	}
	return bytes.TrimSuffix(out.Bytes(), []byte{'\n'})
}

// Unmarshal reads a request, whose fields are all scalars or lists of them. An empty
// body is an empty message. Its error is an *api.Error that names the field.
func Unmarshal(body []byte, m proto.Message) error {
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	if !utf8.Valid(body) {
		return api.Errorf(api.Error_INVALID, "the body is not UTF-8")
	}
	given, err := membersOf(body)
	if err != nil {
		return err
	}
	var names []string
	for _, f := range visibleFields(m.ProtoReflect()) {
		if raw, ok := given[f.name]; ok && !f.set(m, raw) {
			return api.Errorf(api.Error_INVALID, "field %q must be %s", f.name, f.expected())
		}
		names = append(names, f.name)
		delete(given, f.name)
	}
	if len(given) > 0 {
		unknown := slices.Min(slices.Collect(maps.Keys(given)))
		return api.Errorf(api.Error_INVALID, "unknown field %.64q; the fields are %q", unknown, names)
	}
	return nil
}

// membersOf returns the compact JSON of each of an object's members.
func membersOf(body []byte) (map[string]json.RawMessage, error) {
	members := map[string]json.RawMessage{}
	compact, ambiguity := jsontext.AppendFormat(nil, body, asSpelled)
	if ambiguity == nil && compact[0] == '{' {
		for name, value := range gjson.ParseBytes(compact).ForEach {
			members[name.Str] = json.RawMessage(value.Raw)
		}
	} else if err := json.Unmarshal(body, &members); err != nil {
		return nil, api.Errorf(api.Error_INVALID, "the body is not a JSON object: %v", err)
	} else if ambiguity != nil {
		return nil, api.Errorf(api.Error_INVALID, "the body is ambiguous: %.200v", ambiguity)
	}
	return members, nil
}

func (f field) set(m proto.Message, raw json.RawMessage) bool {
	if f.inline {
		m.ProtoReflect().Set(f.FieldDescriptor, protoreflect.ValueOfString(string(raw)))
		return true
	}
	alone := m.ProtoReflect().New().Interface()
	if protojson.Unmarshal(fmt.Appendf(nil, "{%q:%s}", f.name, raw), alone) != nil {
		return f.IsList() && f.Message() != nil && appendMessages(m.ProtoReflect().Mutable(f.FieldDescriptor).List(), raw)
	}
	proto.Merge(m, alone)
	return true
}

// appendMessages reads a list of messages whose own fields hold plain JSON, which protojson does not know of.
func appendMessages(list protoreflect.List, raw json.RawMessage) bool {
	var elements []json.RawMessage
	return json.Unmarshal(raw, &elements) == nil && !slices.ContainsFunc(elements, func(element json.RawMessage) bool {
		return Unmarshal(element, list.AppendMutable().Message().Interface()) != nil
	})
}

func (f field) expected() string {
	switch {
	case f.IsList():
		return fmt.Sprintf("a list of %ss", f.Kind())
	case f.Enum() != nil:
		var names []protoreflect.Name
		for i := 1; i < f.Enum().Values().Len(); i++ {
			names = append(names, f.Enum().Values().Get(i).Name())
		}
		return fmt.Sprintf("one of %q", names)
	}
	return "a " + f.Kind().String()
}
