package main

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func (g generator) encoder(m *protogen.Message) {
	name := m.GoIdent.GoName
	fields := named(m, appended[name])
	all, unusual := []string{}, []string{"len(m.unknownFields) > 0"}
	for _, f := range m.Fields {
		all = append(all, "m."+f.GoName)
		if !slices.Contains(fields, f) {
			unusual = append(unusual, isSet(f))
		}
	}
	g.P("// If this does not compile, the message has changed: run `make generate`. Append would lose the new field.")
	g.printf("func _(m *%s) {\n_ = &%[1]s{\n%s{},\n%s,\nnil, 0,\n}\n}\n", name,
		g.QualifiedGoIdent(protogen.GoImportPath("google.golang.org/protobuf/runtime/protoimpl").Ident("MessageState")), strings.Join(all, ",\n"))
	g.printf("// Append appends what MarshalVT returns.\nfunc (m *%s) Append(b []byte) []byte {", name)
	g.printf("if m == nil ||\n%s {\nreturn Append(b, m)\n}", strings.Join(unusual, " ||\n"))
	for _, f := range fields {
		value := "m." + f.GoName
		if f.Desc.IsList() && !f.Desc.IsPacked() {
			g.printf("for _, v := range %s {", value)
			value = "v"
		} else {
			g.printf("if %s {", isSet(f))
		}
		g.printf("b = append(b, %s)", strings.ReplaceAll(fmt.Sprintf("% #x", tag(f)), " ", ", "))
		switch {
		case f.Desc.IsPacked():
			g.printf("b = delimit(pack(append(b, 0), %s), len(b))", value)
		case f.Message == nil:
			g.printf("b = append%s(b, %s)", wireNames[wireType(f)], fmt.Sprintf(scalars[f.Desc.Kind()].to, value))
		case appended[nameOf(f.Message)] != "":
			g.printf("b = delimit(%s.Append(append(b, 0)), len(b))", value)
		default:
			g.printf("b = delimit(Append(append(b, 0), %s), len(b))", value)
		}
		g.P("}")
	}
	g.P("return b\n}\n")
}

func isSet(f *protogen.Field) string {
	switch {
	case f.Desc.HasPresence():
		return fmt.Sprintf("m.%s != nil", f.GoName)
	case f.Desc.IsList() || wireType(f) == protowire.BytesType:
		return fmt.Sprintf("len(m.%s) > 0", f.GoName)
	case f.Desc.Kind() == protoreflect.BoolKind:
		return "m." + f.GoName
	}
	return fmt.Sprintf("m.%s != 0", f.GoName)
}
