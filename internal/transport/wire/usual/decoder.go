package main

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/compiler/protogen"
)

func (g generator) arenas(messages map[string]*protogen.Message) {
	idents := map[string]protogen.GoIdent{}
	for name, fields := range lent {
		idents[name] = messages[name].GoIdent
		for _, f := range named(messages[name], fields) {
			if inOneof(f) {
				idents[f.GoIdent.GoName] = f.GoIdent
			}
		}
	}
	types := slices.Sorted(maps.Keys(idents))
	g.P("type arenas struct {\nsint64s Arena[int64]\nfixed64s Arena[uint64]")
	for _, name := range types {
		g.printf("of%s Arena[%s]", name, g.QualifiedGoIdent(idents[name]))
	}
	g.P("}\n\nfunc (a *arenas) reset() {\na.sint64s.Reset()\na.fixed64s.Reset()")
	for _, name := range types {
		g.printf("a.of%s.Reset()", name)
	}
	g.P("}\n")
}

// decoder looks for the fields in their usual order, which the processor predicts, and goes round again if any are left.
func (g generator) decoder(m *protogen.Message) {
	name, goType := nameOf(m), g.QualifiedGoIdent(m.GoIdent)
	fields := named(m, lent[name])
	g.printf("func (d *Decoder) lend%s(b []byte) *%s {\nm := d.of%[1]s.Next()", name, goType)
	lists := slices.DeleteFunc(slices.Clone(fields), func(f *protogen.Field) bool { return !f.Desc.IsList() })
	for _, f := range lists {
		g.printf("roomFor%s := m.%[1]s[:0]", f.GoName)
	}
	g.printf("*m = %s{}", goType)
	for _, f := range lists {
		g.printf("m.%s = roomFor%[1]s", f.GoName)
	}
	g.P("for len(b) > 0 {\nleft := len(b)")
	for _, f := range fields {
		keyword := "if"
		if f.Desc.IsList() {
			keyword = "for"
		}
		g.printf("%s len(b) > %d && string(b[:%[2]d]) == %+q {", keyword, len(tag(f)), tag(f))
		g.printf("v, rest := d.cut%s(b[%d:])", wireNames[wireType(f)], len(tag(f)))
		g.assign(f)
		g.P("}")
	}
	g.P("if len(b) == left {\nb = d.leaveField(m, b)\n}\n}\nreturn m\n}\n")
}

func (g generator) assign(f *protogen.Field) {
	target, value := f.GoName, ""
	switch {
	case f.Message != nil:
		value = fmt.Sprintf("d.lend%s(v)", nameOf(f.Message))
	case f.Enum != nil:
		value = g.QualifiedGoIdent(f.Enum.GoIdent) + "(v)"
	default:
		value = fmt.Sprintf(scalars[f.Desc.Kind()].from, "v")
	}
	switch {
	case f.Desc.IsPacked():
		value = fmt.Sprintf("d.unpack%s(m.%s, v)", wireNames[scalars[f.Desc.Kind()].wireType], target)
	case f.Desc.IsList():
		value = fmt.Sprintf("append(m.%s, %s)", target, value)
	case inOneof(f):
		target, value = f.Oneof.GoName, fmt.Sprintf("d.of%s.Put(%[1]s{%s})", f.GoIdent.GoName, value)
	case f.Desc.HasOptionalKeyword():
		value = fmt.Sprintf("d.%ss.Put(%s)", f.Desc.Kind(), value)
	}
	g.printf("m.%s, b = %s, rest", target, value)
}
