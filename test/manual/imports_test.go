// Package manual checks the manual against the source tree.
package manual

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

const module = "github.com/quarrylabs/quarry/"

var (
	codeSpan    = regexp.MustCompile("`([^`]+)`")
	fencedBlock = regexp.MustCompile("(?s)```.*?```")
)

func TestImportsPointDownTheTableOfPackages(t *testing.T) {
	tree := sourceTree(t)
	rows := packageRows(t, tree)
	importer := map[[2]string]string{} // by its folder and the one that it imports from
	for _, file := range append(filesUnder(t, tree, "cmd", ".go"), filesUnder(t, tree, "internal", ".go")...) {
		if strings.HasSuffix(file, "_test.go") {
			continue
		}
		own, listed := rowOf(rows, path.Dir(file))
		if !listed {
			t.Errorf("%s is in no package of the table", file)
		}
		source, err := parser.ParseFile(token.NewFileSet(), file, read(t, tree, file), parser.ImportsOnly)
		harness.Check(t, err)
		for _, spec := range source.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if row, listed := rowOf(rows, imported); ours && (!listed || row < own) {
				t.Errorf("%s imports %s, which is not in its row of the table or below", file, imported)
			} else if ours {
				importer[[2]string{folderOf(file), folderOf(imported)}] = file
			}
		}
	}
	for pair, file := range importer {
		if back, isMutual := importer[[2]string{pair[1], pair[0]}]; isMutual && pair[0] < pair[1] {
			t.Errorf("%s and %s import each other, in %s and %s", pair[0], pair[1], file, back)
		}
	}
}

// folderOf returns the first two parts of a path, such as internal/cache.
func folderOf(name string) string { return path.Join(strings.Split(name, "/")[:2]...) }

func TestArchitectureNamesOnlyPlacesThatExist(t *testing.T) {
	tree := sourceTree(t)
	for _, name := range codeSpan.FindAllStringSubmatch(fencedBlock.ReplaceAllString(read(t, tree, "docs/architecture.md"), ""), -1) {
		_, inInternal := fs.Stat(tree, path.Join("internal", name[1]))
		_, inRoot := fs.Stat(tree, path.Clean(name[1]))
		if strings.Contains(name[1], "/") && !strings.Contains(name[1], " ") && inInternal != nil && inRoot != nil {
			t.Errorf("docs/architecture.md names %s, which does not exist", name[1])
		}
	}
}

// packageRows numbers the directories in the table of docs/architecture.md, with cmd above them all.
func packageRows(t *testing.T, tree fs.FS) map[string]int {
	_, table, _ := strings.Cut(read(t, tree, "docs/architecture.md"), "| under `internal/` |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := map[string]int{"cmd": 0}
	for row, line := range strings.Split(table, "\n") {
		names, _, _ := strings.Cut(line, " | ")
		for _, name := range codeSpan.FindAllStringSubmatch(names, -1) {
			dir := "internal/" + name[1]
			if _, err := fs.Stat(tree, dir); err != nil || rows[dir] != 0 {
				t.Errorf("%s is in the table twice, or does not exist", dir)
			}
			rows[dir] = row
		}
	}
	return rows
}

func rowOf(rows map[string]int, dir string) (row int, listed bool) {
	for ; dir != "." && !listed; dir = path.Dir(dir) {
		row, listed = rows[dir]
	}
	return row, listed
}

func sourceTree(t *testing.T) fs.FS { return os.DirFS(harness.SourcePath(t, ".")) }

func filesUnder(t *testing.T, tree fs.FS, dir, extension string) (files []string) {
	harness.Check(t, fs.WalkDir(tree, dir, func(name string, _ fs.DirEntry, err error) error {
		if path.Ext(name) == extension {
			files = append(files, name)
		}
		return err
	}))
	return files
}

func read(t *testing.T, tree fs.FS, name string) string {
	data, err := fs.ReadFile(tree, name)
	harness.Check(t, err)
	return string(data)
}
