package gobuild

// This file reduces sources to what the go command reads of them, and lays the result out as a project.

import (
	"bytes"
	"cmp"
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const outlineFile = "outline.json"

// Outline writes the outlines of the files in its step.
func Outline() error {
	outlines := map[string][]byte{}
	err := filepath.WalkDir(projectInput, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(name)
		if text = outline(name, text); len(text) > 0 {
			outlines[name] = text
		}
		return err
	})
	return cmp.Or(err, writeJSON(outlineFile, outlines))
}

func isAboutModules(name string) bool {
	return slices.Contains([]string{"go.mod", "go.sum", "go.work", "go.work.sum", "modules.txt"}, path.Base(name))
}

// outline returns a text for which go would run the same commands as for the file.
func outline(name string, text []byte) []byte {
	switch {
	case strings.HasSuffix(name, ".go"):
		return outlineGo(name, text)
	case isAboutModules(name):
		return text
	case !bytes.Contains(text, []byte("go:build")) && !bytes.Contains(text, []byte("+build")):
		return nil
	}
	// Of assembly and the like, go reads the comments at the top, for their constraints.
	s, file := newScanner(text, 0)
	first, _, _ := s.Scan()
	return text[:min(file.Offset(first)+1, len(text))]
}

func newScanner(text []byte, mode scanner.Mode) (*scanner.Scanner, *token.File) {
	s, file := new(scanner.Scanner), token.NewFileSet().AddFile("", -1, len(text))
	s.Init(file, text, nil, mode)
	return s, file
}

// outlineGo keeps all up to the last import, and the lines of //go:embed. Of a test it also keeps what go needs for its
// function main. A file that does not parse is kept whole, so that go reports it.
func outlineGo(name string, text []byte) []byte {
	mode := parser.ImportsOnly
	if strings.HasSuffix(name, "_test.go") {
		mode = parser.SkipObjectResolution
	}
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, name, text, mode)
	if err != nil {
		return text
	}
	offset := positions.File(file.Package).Offset
	end, rest := file.Name.End(), []byte{}
	for _, declaration := range file.Decls {
		switch d := declaration.(type) {
		case *ast.GenDecl:
			if d.Tok == token.IMPORT {
				end = d.End()
			}
		case *ast.FuncDecl:
			if d.Body == nil || strings.HasPrefix(d.Name.Name, "Example") { // its last comment is the expected output
				rest = append(append(rest, text[offset(d.Pos()):offset(d.End())]...), "\n"...)
			} else if d.Recv == nil && d.Name.IsExported() {
				rest = append(append(rest, text[offset(d.Pos()):offset(d.Body.Pos())]...), "{}\n"...)
			}
		}
	}
	// Up to Go 1.25, go looks for no //go:embed unless a declaration follows the imports.
	const last = "var _ int\n"
	return slices.Concat(text[:offset(end)], []byte("\n"), rest, embedLines(text[offset(end):]), []byte(last))
}

func embedLines(text []byte) (lines []byte) {
	const directive = "//go:embed"
	if !bytes.Contains(text, []byte(directive)) {
		return nil
	}
	s, _ := newScanner(text, scanner.ScanComments)
	for {
		if _, kind, word := s.Scan(); kind == token.EOF {
			return lines
		} else if kind == token.COMMENT && strings.HasPrefix(word, directive) {
			lines = append(lines, word+"\n"...)
		}
	}
}

// layOutOutline makes a project with all the names of the real one, in which a file is its outline, or empty.
func layOutOutline() error {
	var names listing
	if err := readJSON(path.Join(outlineInput, listingFile), &names); err != nil {
		return err
	}
	outlines := map[string][]byte{}
	parts, _ := filepath.Glob(outlineInput + "/parts/*") // the pattern is valid
	for _, part := range parts {
		if err := readJSON(part, &outlines); err != nil {
			return err
		}
	}
	err := os.Mkdir(projectInput, 0o777)
	for _, name := range names.Dirs {
		err = cmp.Or(err, os.Mkdir(path.Join(projectInput, name), 0o777))
	}
	for _, name := range names.Files {
		name = path.Join(projectInput, name)
		err = cmp.Or(err, os.WriteFile(name, outlines[name], 0o666))
	}
	for _, odd := range names.Odd {
		if name := path.Join(projectInput, string(odd.Name)); odd.IsDir {
			err = cmp.Or(err, os.Mkdir(name, 0o777))
		} else {
			err = cmp.Or(err, os.WriteFile(name, []byte(odd.Refusal), 0o666))
		}
	}
	for name, text := range names.Refusals {
		err = cmp.Or(err, os.WriteFile(path.Join(projectInput, name), []byte(text), 0o666))
	}
	for name, target := range names.Links {
		err = cmp.Or(err, os.Symlink(target, path.Join(projectInput, name)))
	}
	// go reads a file by the name of its link. Of two outlines of one file, the longer has all that the other has.
	for name := range names.Links {
		name = path.Join(projectInput, name)
		if info, absent := os.Stat(name); absent == nil && int64(len(outlines[name])) > info.Size() {
			err = cmp.Or(err, os.WriteFile(name, outlines[name], 0o666))
		}
	}
	return err
}
