package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// flatRow writes a struct that holds what a message does in about half the memory, and is stored as that message.
func (g generator) flatRow(m *protogen.Message) {
	name, rare := m.GoIdent.GoName, named(m, flat[m.GoIdent.GoName])
	usual := slices.DeleteFunc(slices.Clone(m.Fields), func(f *protogen.Field) bool { return slices.Contains(rare, f) })
	padding := map[string]int{"uint32": 1, "Result_Kind": 1, "bool": 2}
	slices.SortStableFunc(usual, func(a, b *protogen.Field) int { return cmp.Compare(padding[g.typeOf(a)], padding[g.typeOf(b)]) })
	g.printf("// Flat%s holds what %[1]s does, with its rare fields behind methods.\ntype Flat%[1]s struct {\nrare *rare%[1]s", name)
	g.declare(usual)
	g.printf("type rare%s struct {\nunknownFields []byte", name)
	g.declare(rare)
	for _, f := range usual {
		g.printf("func (f *Flat%s) Get%s() (v %s) {\nif f != nil {\nv = f.%[2]s\n}\nreturn v\n}\n", name, f.GoName, g.typeOf(f))
	}
	for _, f := range rare {
		g.printf("func (f *Flat%s) Get%s() (v %s) {\nif f != nil && f.rare != nil {\nv = f.rare.%[2]s\n}\nreturn v\n}\n", name, f.GoName, g.typeOf(f))
		g.printf("func (f *Flat%s) Set%s(v %s) {\nif f.rare == nil {\nif !(%s) {\nreturn\n}\nf.rare = new(rare%[1]s)\n}\nf.rare.%[2]s = v\n}\n",
			name, f.GoName, g.typeOf(f), strings.Replace(isSet(f), "m."+f.GoName, "v", 1))
	}

	g.printf("// Overwrite makes f a shallow copy of a message.\nfunc (f *Flat%s) Overwrite(m *%[1]s) {\nf.rare = nil", name)
	g.printf("if len(m.unknownFields) > 0 {\nf.rare = &rare%s{unknownFields: m.unknownFields}\n}", name)
	fill := fmt.Sprintf("m := new(%s)\nf.copyTo(m)\n", name) // on the stack, unless it is returned
	for _, f := range usual {
		if !isFlat(f) {
			g.printf("f.%s = m.%[1]s", f.GoName)
			continue
		}
		g.printf("if f.%s = nil; m.%[1]s != nil {\nf.%[1]s = new(Flat%s)\nf.%[1]s.Overwrite(m.%[1]s)\n}", f.GoName, f.Message.GoIdent.GoName)
		fill += fmt.Sprintf("if f.%s != nil {\nm.%[1]s = new(%s)\nf.%[1]s.copyTo(m.%[1]s)\n}\n", f.GoName, f.Message.GoIdent.GoName)
	}
	for _, f := range rare {
		g.printf("f.Set%s(m.%[1]s)", f.GoName)
	}
	g.printf("}\n\nfunc (f *Flat%s) copyTo(m *%[1]s) {", name)
	for _, f := range slices.DeleteFunc(usual, isFlat) {
		g.printf("m.%s = f.%[1]s", f.GoName)
	}
	g.P("if f.rare != nil {\nm.unknownFields = f.rare.unknownFields")
	for _, f := range rare {
		g.printf("m.%s = f.rare.%[1]s", f.GoName)
	}
	g.P("}\n}")
	g.printf(flatMethods, name, fill)
}

const flatMethods = `
// Message returns a shallow copy, or nil if f is nil.
func (f *Flat%[1]s) Message() *%[1]s {
	if f == nil {
		return nil
	}
	%[2]sreturn m
}

func (f *Flat%[1]s) SizeVT() int {
	%[2]sreturn m.SizeVT()
}

func (f *Flat%[1]s) MarshalToSizedBufferVT(b []byte) (int, error) {
	%[2]sreturn m.MarshalToSizedBufferVT(b)
}

func (f *Flat%[1]s) UnmarshalVT(b []byte) error {
	m := new(%[1]s)
	err := m.UnmarshalVT(b)
	f.Overwrite(m)
	return err
}
`

func (g generator) declare(fields []*protogen.Field) {
	for _, f := range fields {
		g.P(f.GoName, " ", g.typeOf(f))
	}
	g.P("}\n")
}

func isFlat(f *protogen.Field) bool {
	if f.Message == nil || f.Message.GoIdent.GoImportPath != wirePath {
		return false
	}
	_, found := flat[f.Message.GoIdent.GoName]
	return found
}

func (g generator) typeOf(f *protogen.Field) (name string) {
	switch {
	case isFlat(f):
		name = "*Flat" + f.Message.GoIdent.GoName
	case f.Message != nil:
		name = "*" + g.QualifiedGoIdent(f.Message.GoIdent)
	case f.Enum != nil:
		name = g.QualifiedGoIdent(f.Enum.GoIdent)
	case f.Desc.Kind() == protoreflect.BytesKind:
		name = "[]byte"
	default:
		name = strings.NewReplacer("fixed", "uint", "sint", "int").Replace(f.Desc.Kind().String())
		if f.Desc.HasOptionalKeyword() {
			name = "*" + name
		}
	}
	if f.Desc.IsList() {
		return "[]" + name
	}
	return name
}
