package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// inRoom has the arenas of all that is lent of a command with a seal. Each wire.SealRoom has its own.
var inRoom = strings.Fields("ofCommand ofAttempt ofLookup ofCommand_Seal ofSeal ofDecider ofAccess ofBase ofOp ofOpaqueRead ofHeld " +
	"listsOfAccess listsOfOp listsOfOpaqueRead listsOfHeld strings int64s uint64s")

func arena(name string) string {
	if slices.Contains(inRoom, name) {
		return "d.room." + name
	}
	return "d." + name
}

// listsOf names the arena of a list's elements.
func listsOf(f *protogen.Field) string {
	switch {
	case f.Message != nil:
		return "listsOf" + nameOf(f.Message)
	case f.Desc.Kind() == protoreflect.StringKind:
		return "strings"
	case f.Desc.Kind() == protoreflect.BytesKind:
		return "byteStrings"
	}
	return "uint64s"
}

func (g generator) arenas(messages map[string]*protogen.Message) {
	types := map[string]string{"strings": "string", "byteStrings": "[]byte", "int64s": "int64", "uint64s": "uint64"}
	for name, fields := range lent {
		types["of"+name] = g.QualifiedGoIdent(messages[name].GoIdent)
		for _, f := range named(messages[name], fields) {
			if inOneof(f) {
				types["of"+f.GoIdent.GoName] = g.QualifiedGoIdent(f.GoIdent)
			} else if f.Desc.IsList() && f.Message != nil {
				types[listsOf(f)] = "*" + g.QualifiedGoIdent(f.Message.GoIdent)
			}
		}
	}
	shared := slices.DeleteFunc(slices.Sorted(maps.Keys(types)), func(name string) bool { return slices.Contains(inRoom, name) })
	g.arenaSet("arenas", shared, types, "reset() Reset()")
	queue := g.QualifiedGoIdent(protogen.GoImportPath("sluice/internal/gotune/prefetch").Ident("Queue"))
	g.arenaSet("sealArenas", inRoom, types, "reset() Reset()", "wipe() wipe()", "prefetch(trips*"+queue+") prefetch(trips)")
}

// arenaSet writes a type with some arenas. Each method is given with the one that it calls on them all.
func (g generator) arenaSet(set string, names []string, types map[string]string, methods ...string) {
	g.printf("type %s struct {", set)
	for _, name := range names {
		g.printf("%s Arena[%s]", name, types[name])
	}
	g.P("}\n")
	for _, method := range methods {
		own, called, _ := strings.Cut(method, " ")
		g.printf("func (a *%s) %s {", set, own)
		for _, name := range names {
			g.printf("a.%s.%s", name, called)
		}
		g.P("}\n")
	}
}

// decoder looks for the fields in their usual order, which the processor predicts, and goes round again if any are left.
func (g generator) decoder(m *protogen.Message) {
	name, goType := nameOf(m), g.QualifiedGoIdent(m.GoIdent)
	g.printf("func (d *Decoder) lend%s(b []byte) *%s {\nm := %s.Next()\n*m = %[2]s{}", name, goType, arena("of"+name))
	g.P("for len(b) > 0 {\nleft := len(b)")
	for _, f := range named(m, lent[name]) {
		isNext := fmt.Sprintf("len(b) > %d && string(b[:%[1]d]) == %+q", len(tag(f)), tag(f))
		g.printf("if %s {", isNext)
		switch lists := arena(listsOf(f)); {
		case f.Desc.IsPacked():
			g.cut(f)
			g.printf("m.%s = %s.join(m.%[1]s, d.unpack%[3]s(%[2]s.spare(), v))", f.GoName, lists, wireNames[scalars[f.Desc.Kind()].wireType])
		case f.Desc.IsList():
			g.printf("list := %s.spare()\nfor more := true; more; more = %s {", lists, isNext)
			g.cut(f)
			g.printf("list = append(list, %s)\n}\nm.%s = %s.join(m.%[2]s, list)", g.value(f), f.GoName, lists)
		case inOneof(f):
			g.cut(f)
			g.printf("m.%s = %s.Put(%s{%s})", f.Oneof.GoName, arena("of"+f.GoIdent.GoName), f.GoIdent.GoName, g.value(f))
		case f.Desc.HasOptionalKeyword():
			g.cut(f)
			g.printf("m.%s = %s.Put(%s)", f.GoName, arena(optionals[f.Desc.Kind()]), g.value(f))
		default:
			g.cut(f)
			g.printf("m.%s = %s", f.GoName, g.value(f))
		}
		g.P("}")
	}
	g.P("if len(b) == left {\nb = d.leaveField(m, b)\n}\n}\nreturn m\n}\n")
}

var optionals = map[protoreflect.Kind]string{protoreflect.Sint64Kind: "int64s", protoreflect.Fixed64Kind: "uint64s"}

// cut moves a field's value from b to v. A call would cost as much again as a short value does.
func (g generator) cut(f *protogen.Field) {
	at := len(tag(f))
	switch kind := wireType(f); kind {
	case protowire.BytesType:
		g.printf("var v []byte\nif n := int(b[%d]) + %d; n < %d && n <= len(b) {\nv, b = b[%[2]d:n:n], b[n:]\n} else {", at, at+1, at+1+0x80)
	case protowire.VarintType:
		g.printf("v := uint64(b[%d])\nif v < 0x80 {\nb = b[%d:]\n} else {", at, at+1)
	default:
		g.printf("v, rest := d.cut%s(b[%d:])\nb = rest", wireNames[kind], at)
		return
	}
	g.printf("v, b = d.cut%s(b[%d:])\n}", wireNames[wireType(f)], at)
}

func (g generator) value(f *protogen.Field) string {
	switch {
	case f.Message != nil && nameOf(f.Message) == "Command":
		return "d.command(v)"
	case f.Message != nil:
		return fmt.Sprintf("d.lend%s(v)", nameOf(f.Message))
	case f.Enum != nil:
		return g.QualifiedGoIdent(f.Enum.GoIdent) + "(v)"
	}
	return fmt.Sprintf(scalars[f.Desc.Kind()].from, "v")
}
