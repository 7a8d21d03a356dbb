package vendoring

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"
	"golang.org/x/mod/sumdb/dirhash"
)

// LayOutCommand is the hidden command that calls LayOutGo.
const LayOutCommand = "lay-out-go-modules"

// A goPlan is what the step that lays modules out is told, in planFile. It has the module at index i in modules/i.
type goPlan struct {
	Modules  []GoModule
	Replaced [][2]module.Version // all lines of go.mod
}

const planFile = "plan.json"

func moduleDir(i int) string { return "modules/" + strconv.Itoa(i) }

// addGo ends with a step that runs this program, since modules.txt has facts from within each module.
func addGo(options Options, r *recipe) error {
	dir := filepath.Dir(options.LockFile)
	file, modules, err := ReadGoModules(dir, slices.Concat(options.Mirrors, GoProxies(options.GoProxy)))
	if err != nil {
		return err
	}
	last := recipeStep{
		Inputs: map[string]string{}, Run: []string{options.Program, LayOutCommand}, Outputs: map[string]string{"out": "out"},
	}
	locals := map[string]string{planFile: options.RecipeFile + "." + planFile}
	if here, err := os.Getwd(); err == nil && strings.HasPrefix(options.Program, here+"/") { // or else the system has it
		locals["quarry"], last.Run[0] = options.Program, "./quarry"
	}
	for i, m := range modules {
		if name := "fetch " + m.String(); m.Fetch != nil {
			r.Steps[name], last.Inputs[moduleDir(i)] = recipeStep{Fetch: m.Fetch}, name+"^out"
		} else if m.Replacement.Path != "" && m.Replacement.Version == "" {
			locals[moduleDir(i)] = filepath.Join(dir, m.Replacement.Path)
			if _, err := os.Stat(locals[moduleDir(i)]); err != nil || filepath.IsAbs(m.Replacement.Path) {
				return fmt.Errorf("%s is replaced by %s, which is not among this step's inputs", m.Path, m.Replacement.Path)
			}
		}
	}
	for input, path := range locals {
		if last.Inputs[input], err = options.localReference(path); err != nil {
			return err
		}
	}
	r.Steps[lastStep] = last
	plan := goPlan{Modules: modules}
	for _, line := range file.Replace {
		plan.Replaced = append(plan.Replaced, [2]module.Version{line.Old, line.New})
	}
	text, err := json.Marshal(plan)
	return cmp.Or(err, os.WriteFile(locals[planFile], text, 0o666))
}

// LayOutGo makes the directory "out", as 'go mod vendor' would if every package of every module were imported.
func LayOutGo() error {
	var plan goPlan
	if text, err := os.ReadFile(planFile); err != nil {
		return err
	} else if err := json.Unmarshal(text, &plan); err != nil {
		return err
	}
	// By import path: the modules that have Go files there. And by path in "out": a file that may go there.
	providers, files := map[string][]int{}, map[string]source{}
	for i, m := range plan.Modules {
		if err := m.checkSum(moduleDir(i)); err != nil {
			return err
		}
		if err := walkModule(moduleDir(i), func(file string) {
			to := path.Join(m.Path, file)
			if dir := path.Dir(to); isGoSource(file) && !slices.Contains(providers[dir], i) {
				providers[dir] = append(providers[dir], i)
			}
			if other, taken := files[to]; !taken || len(m.Path) > len(plan.Modules[other.module].Path) {
				files[to] = source{i, path.Join(moduleDir(i), file)}
			}
		}); err != nil {
			return err
		}
	}
	packages := make([][]string, len(plan.Modules))
	for _, dir := range slices.Sorted(maps.Keys(providers)) {
		if all := providers[dir]; len(all) == 1 {
			packages[all[0]] = append(packages[all[0]], dir)
		}
	}
	for to, from := range files {
		// go calls the import of a package that two modules have ambiguous, so neither copy may be found.
		if len(providers[path.Dir(to)]) < 2 {
			if err := copyFile(from.path, path.Join("out", to)); err != nil {
				return err
			}
		}
	}
	return errors.Join(os.MkdirAll("out", 0o777), os.WriteFile("out/modules.txt", plan.listing(packages), 0o666))
}

// checkSum refuses the files of another version. A fetch is a hit by its hash alone, whatever go.sum calls that.
func (m GoModule) checkSum(dir string) error {
	if m.Fetch == nil {
		return nil
	}
	name := cmp.Or(m.Replacement, m.Version).String()
	sum, err := dirhash.HashDir(dir, name, dirhash.Hash1)
	if err == nil && sum != m.Fetch.Integrity {
		return fmt.Errorf("checksum mismatch: go.sum gives %s the hash of another module or version", name)
	}
	return err
}

type source struct {
	module int
	path   string
}

// walkModule visits the files that the module's archive would have, but for those that 'go mod vendor' leaves out.
// It keeps those too where a package may embed them.
func walkModule(root string, visit func(file string)) error {
	if _, err := os.Stat(root); errors.Is(err, fs.ErrNotExist) { // no package of it is needed
		return nil
	}
	files := os.DirFS(root)
	var spare []string
	embeds := map[string]bool{} // by directory
	err := fs.WalkDir(files, ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil || file == "." {
			return err
		}
		if entry.IsDir() {
			if _, err := fs.Stat(files, file+"/go.mod"); err == nil { // another module
				return fs.SkipDir
			}
		}
		if info, absent := fs.Stat(files, file); absent != nil || !info.Mode().IsRegular() {
			return nil //nolint:nilerr // a link that leads nowhere is no file
		} else if file == "go.mod" || file == "go.sum" || strings.HasSuffix(file, "_test.go") {
			spare = append(spare, file)
			return nil
		}
		if visit(file); isGoSource(file) {
			text, err := fs.ReadFile(files, file)
			embeds[path.Dir(file)] = embeds[path.Dir(file)] || bytes.Contains(text, []byte("//go:embed"))
			return err
		}
		return nil
	})
	for _, file := range spare {
		dir := path.Dir(file)
		for !embeds[dir] && dir != "." {
			dir = path.Dir(dir)
		}
		if embeds[dir] {
			visit(file)
		}
	}
	return err
}

func isGoSource(file string) bool {
	return strings.HasSuffix(file, ".go") && !strings.HasSuffix(file, "_test.go")
}

func copyFile(from, to string) error {
	data, err := os.ReadFile(from)
	return cmp.Or(err, writeFile(to, data))
}

// listing returns modules.txt, which go compares with go.mod.
func (p goPlan) listing(packages [][]string) (text []byte) {
	heading := func(m, replacement module.Version) {
		words := []string{"#", m.Path, m.Version}
		if replacement.Path != "" {
			words = append(words, "=>", replacement.Path, replacement.Version)
		}
		text = fmt.Appendln(text, strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " "))
	}
	for i, m := range p.Modules {
		heading(m.Version, m.Replacement)
		text = append(text, "## explicit"...)
		own, _ := os.ReadFile(moduleDir(i) + "/go.mod") // an old module has none
		if file, err := modfile.ParseLax("go.mod", own, nil); err == nil && file.Go != nil {
			text = fmt.Appendf(text, "; go %s", file.Go.Version)
		}
		text = fmt.Appendln(text, strings.Join(append([]string{""}, packages[i]...), "\n"))
	}
	for _, line := range p.Replaced {
		if !slices.ContainsFunc(p.Modules, func(m GoModule) bool { return m.Version == line[0] }) {
			heading(line[0], line[1])
		}
	}
	return text
}
