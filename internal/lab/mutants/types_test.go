package main

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path"
	"strings"
	"testing"
)

const root = "../../.."

// A break that does not compile tests nothing, and only a whole run would show that.
func TestEveryMutantStillCompiles(t *testing.T) {
	files := token.NewFileSet()
	imports := compiledPackages(t, files)
	for _, m := range mutants {
		if err := m.checkTypes(files, imports); err != nil {
			t.Errorf("%s: %v\nChange list.go so that it makes the same break, and run: make mutants ARGS='-only %[1]s'", m.name, err)
		}
	}
}

func compiledPackages(t *testing.T, files *token.FileSet) types.Importer {
	args := []string{"list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}"}
	for _, m := range mutants {
		args = append(args, "sluice/"+path.Dir(m.file))
	}
	listing, err := exec.Command("go", args...).Output()
	if err != nil {
		t.Fatal(err)
	}
	exports := map[string]string{}
	for line := range strings.Lines(string(listing)) {
		name, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[name] = file
	}
	return importer.ForCompiler(files, "gc", func(name string) (io.ReadCloser, error) { return os.Open(exports[name]) })
}

// checkTypes looks only at the broken file. The rest of its package gives declarations.
func (m mutant) checkTypes(files *token.FileSet, imports types.Importer) error {
	text, err := m.apply(root)
	if err != nil {
		return err
	}
	broken, err := parser.ParseFile(files, m.file, text, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	pkg, err := build.ImportDir(path.Join(root, path.Dir(m.file)), 0)
	if err != nil {
		return err
	}
	parsed := []*ast.File{broken}
	for _, name := range pkg.GoFiles {
		if name == path.Base(m.file) {
			continue
		}
		file, err := parser.ParseFile(files, path.Join(pkg.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok {
				function.Body = nil
			}
		}
		parsed = append(parsed, file)
	}
	config := types.Config{Importer: imports, Error: func(found error) {
		if strings.HasPrefix(found.Error(), m.file) {
			err = found
		}
	}}
	_, _ = config.Check("sluice/"+path.Dir(m.file), files, parsed, nil)
	return err
}
