package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// kept has the messages that a wire.SealRoom copies into its own memory, with all of their fields. It leaves any other to Copy.
var kept = []string{"Access", "Attempt", "Base", "Decider", "Held", "Lookup", "Op", "OpaqueRead", "Seal"}

// keepers writes two passes over each of those. The first counts what the second will need.
func (g generator) keepers(messages map[string]*protogen.Message) {
	g.supplies(messages)
	for _, name := range kept {
		var count, keep []string
		for _, f := range messages[name].Fields {
			counts, keeps := g.keepField(f)
			if counts != "" {
				count = append(count, fmt.Sprintf(counts, f.GoName))
			}
			if keeps != "" {
				keep = append(keep, fmt.Sprintf(keeps, f.GoName))
			}
		}
		g.printf("func (k *keeper) count%s(m *%[1]s) {", name)
		g.lines(count)
		g.printf("}\n\nfunc (k *keeper) keep%s(m, lent *%[1]s) *%[1]s {\nOverwrite(m, lent)", name)
		g.lines(keep)
		g.P("return m\n}\n")
	}
}

// supplies writes the type that has the memory of a copy.
func (g generator) supplies(messages map[string]*protogen.Message) {
	types := map[string]string{"bytes": "text", "strings": "supply[string]", "int64s": "supply[int64]"}
	for _, name := range kept {
		for _, f := range messages[name].Fields {
			if part := keptMessage(f); part != "" {
				types["of"+part] = "supply[" + part + "]"
				if f.Desc.IsList() {
					types["listsOf"+part] = "supply[*" + part + "]"
				}
			}
		}
	}
	supplies := slices.Sorted(maps.Keys(types))
	g.P("type keeper struct {")
	for _, supply := range supplies {
		g.P(supply, " ", types[supply])
	}
	g.P("}\n")
	queue := g.QualifiedGoIdent(protogen.GoImportPath("sluice/internal/gotune/prefetch").Ident("Queue"))
	for _, method := range [][2]string{{"makeRoom()", "makeRoom()"}, {"wipe()", "wipe()"}, {"prefetch(trips *" + queue + ")", "prefetch(trips)"}} {
		g.printf("func (k *keeper) %s {", method[0])
		for _, supply := range supplies {
			g.printf("k.%s.%s", supply, method[1])
		}
		g.P("}\n")
	}
}

// isLent reports whether a Decoder lends a field. The machine may keep any other for good, so that must not lie in a room.
func isLent(f *protogen.Field) bool {
	return slices.Contains(strings.Fields(lent[f.Parent.GoIdent.GoName]), string(f.Desc.Name()))
}

// keptMessage returns the type of a field if that lies in the room, and otherwise "".
func keptMessage(f *protogen.Field) string {
	if f.Message != nil && isLent(f) && slices.Contains(kept, f.Message.GoIdent.GoName) {
		return f.Message.GoIdent.GoName
	}
	return ""
}

func (g generator) lines(lines []string) {
	for _, line := range lines {
		g.P(line)
	}
}

// keepField returns the code of each pass, as formats that take the field's name.
func (g generator) keepField(f *protogen.Field) (count, keep string) {
	const ifSet, ifAny = "if m.%[1]s != nil {\n", "if len(m.%[1]s) > 0 {\n"
	const each = "for _, v := range m.%[1]s {\n"
	message := keptMessage(f)
	switch kind, list := f.Desc.Kind(), f.Desc.IsList(); {
	case inOneof(f) || f.Desc.IsMap() || f.Desc.HasOptionalKeyword() && (kind == protoreflect.StringKind || kind == protoreflect.BytesKind):
		panic(fmt.Sprintf("keeper.go cannot copy a field like %s", f.Desc.FullName()))
	case message != "" && list:
		return fmt.Sprintf("k.of%s.need += len(m.%%[1]s)\nk.listsOf%[1]s.need += len(m.%%[1]s)\n%sk.count%[1]s(v)\n}", message, each),
			fmt.Sprintf("m.%%[1]s = k.listsOf%s.take(len(m.%%[1]s))\nfor i, v := range lent.%%[1]s {\nm.%%[1]s[i] = k.keep%[1]s(k.of%[1]s.one(), v)\n}", message)
	case message != "":
		return fmt.Sprintf("%sk.of%s.need++\nk.count%[2]s(m.%%[1]s)\n}", ifSet, message),
			fmt.Sprintf("%sm.%%[1]s = k.keep%s(k.of%[2]s.one(), m.%%[1]s)\n}", ifSet, message)
	case f.Message != nil && list:
		return "", "m.%[1]s = nil\nfor _, v := range lent.%[1]s {\nm.%[1]s = append(m.%[1]s, Copy(v))\n}"
	case f.Message != nil:
		return "", ifSet + "m.%[1]s = Copy(m.%[1]s)\n}"
	case kind == protoreflect.StringKind && list && isLent(f):
		return ifAny + "k.countStrings(m.%[1]s)\n}", "m.%[1]s = k.keepStrings(m.%[1]s)"
	case kind == protoreflect.BytesKind && list:
		return "", "m.%[1]s = nil\nfor _, v := range lent.%[1]s {\nm.%[1]s = append(m.%[1]s, append([]byte{}, v...))\n}"
	case list:
		return "", "m.%[1]s = cloneList(m.%[1]s)"
	case kind == protoreflect.StringKind:
		return "k.bytes.need += len(m.%[1]s)", "m.%[1]s = k.keepString(m.%[1]s)"
	case kind == protoreflect.BytesKind:
		return "k.bytes.need += len(m.%[1]s)", "m.%[1]s = k.keepBytes(m.%[1]s)"
	case f.Desc.HasOptionalKeyword() && kind == protoreflect.Sint64Kind && isLent(f):
		return ifSet + "k.int64s.need++\n}", ifSet + "m.%[1]s = k.int64s.one()\n*m.%[1]s = *lent.%[1]s\n}"
	case f.Desc.HasOptionalKeyword():
		return "", ifSet + "m.%[1]s = new(*m.%[1]s)\n}"
	}
	return "", ""
}
