package gobuild

// This file has the first generator.

import (
	"cmp"
	"fmt"
	"go/build"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// outlineSteps is how many steps share the directories of a project. An edit runs one of them again.
const outlineSteps = 64

const listingFile = "listing.json"

// A listing has every name in the project, since a pattern of //go:embed may match any.
type listing struct {
	Dirs  []string
	Files []string
	Links map[string]string
	// Refusals are Go files that do not parse, so that go fails each package that needs theirs, and quotes the reason.
	Refusals map[string]string
	Odd      []oddName `json:",omitempty"` // parents first
}

// An oddName is not UTF-8, so no recipe can name it as an input. go sees it all the same, and decides if it matters.
type oddName struct {
	Name    []byte
	IsDir   bool
	Refusal string // as in a listing, if it is a Go file
}

const refusalMark = "quarry refuses: "

// isSource reports whether go may compile a file with that ending.
func isSource(name string) bool {
	empty := func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("")), nil }
	matches, _ := (&build.Context{OpenFile: empty}).MatchFile("", "a"+path.Ext(name))
	return matches
}

// refuseName takes a source whose name is odd. The Go file that stands for it keeps the constraints in that name.
func (l *listing) refuseName(name string) {
	const format = "%sthe name of %s is not UTF-8, so no step can be given that file; rename it"
	refusal := strconv.Quote(fmt.Sprintf(format, refusalMark, strings.ToValidUTF8(name, "?")))
	l.Odd = append(l.Odd, oddName{Name: []byte(strings.TrimSuffix(name, path.Ext(name)) + ".go"), Refusal: refusal})
}

// refuseLink takes a link that leads to nothing in the project. go would pass over it, unless it is a Go file.
func (l *listing) refuseLink(name string) {
	if isSource(name) {
		const format = "%s%s is a link to %s, which is not in the project; steps have only the project, so put the file there"
		l.Refusals[strings.TrimSuffix(name, ".go")+".go"] = strconv.Quote(fmt.Sprintf(format, refusalMark, name, l.Links[name]))
		delete(l.Links, name)
	}
}

// Survey writes a recipe with the outputs "outline" and "modules". It opens no source, and asks for the size of none.
func Survey(o Options) error {
	flags, err := parseFlags(os.Getenv("GOFLAGS"))
	if err != nil {
		return err
	}
	found, err := o.readModules(sourcesInput)
	if err != nil {
		return err
	}
	r := newRecipe()
	cache, err := found.addFetches(o, r, flags)
	if err != nil {
		return err
	}
	names, outlined, err := list(sourcesInput)
	if err != nil {
		return err
	}
	outline := &recipeStep{Inputs: map[string]any{listingFile: local(listingFile)}}
	for _, file := range outlined {
		part := fmt.Sprint(crc32.ChecksumIEEE([]byte(path.Dir(file))) % outlineSteps)
		name := "outline " + part
		if r.Steps[name] == nil {
			r.Steps[name] = o.newWorker("outline")
			r.Steps[name].Outputs = map[string]string{"out": outlineFile}
			outline.Inputs["parts/"+part] = name + "^out"
		}
		r.Steps[name].Inputs[path.Join(projectInput, file)] = local(path.Join(sourcesInput, file))
	}
	r.Outputs[outlineInput] = r.add(outlineInput, outline) + "^out"
	r.Outputs[modulesInput] = r.add(modulesInput, cache) + "^out"
	return cmp.Or(writeJSON(listingFile, names), writeJSON(recipeFile, r))
}

// readModules reads the project in an input of a generator.
func (o Options) readModules(input string) (*modules, error) {
	dir, goWork := filepath.Join(top, input, o.Dir), ""
	for above := dir; within(above, top+input) && goWork == ""; above = filepath.Dir(above) {
		if exists(above+"/go.work") && os.Getenv("GOWORK") != "off" {
			goWork = above + "/go.work"
		}
	}
	return readModules(dir, goWork)
}

// list also returns the files that go may read: all that lie beside a Go file, and those about modules.
func list(root string) (names listing, outlined []string, err error) {
	names.Links, names.Refusals = map[string]string{}, map[string]string{}
	var readable, strays, odd []string
	hasGo := map[string]bool{}
	err = filepath.WalkDir(root, func(full string, entry fs.DirEntry, err error) error {
		name := strings.TrimPrefix(full, root+"/")
		switch {
		case err != nil || full == root:
			return err
		case !utf8.ValidString(name):
			names.Odd = append(names.Odd, oddName{Name: []byte(name), IsDir: entry.IsDir()})
			if entry.IsDir() {
				return nil
			} else if isSource(name) {
				odd = append(odd, name)
			}
		case entry.IsDir():
			names.Dirs = append(names.Dirs, name)
			return nil
		case entry.Type().IsRegular():
			names.Files, readable = append(names.Files, name), append(readable, name)
		default:
			names.Links[name], err = os.Readlink(full)
			if target, broken := filepath.EvalSymlinks(full); broken != nil || !within(target, root) {
				strays = append(strays, name)
			} else if info, absent := os.Stat(target); absent == nil && info.Mode().IsRegular() {
				readable = append(readable, name)
			}
		}
		hasGo[path.Dir(name)] = hasGo[path.Dir(name)] || strings.HasSuffix(name, ".go")
		return err
	})
	for _, name := range odd {
		if hasGo[path.Dir(name)] {
			names.refuseName(name)
		}
	}
	for _, name := range strays {
		if hasGo[path.Dir(name)] {
			names.refuseLink(name)
		}
	}
	return names, slices.DeleteFunc(readable, func(name string) bool { return !hasGo[path.Dir(name)] && !isAboutModules(name) }), err
}
