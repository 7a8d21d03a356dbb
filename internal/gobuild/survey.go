package gobuild

// This file has the first generator.

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path"
	"path/filepath"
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
			r.Steps[name] = o.newStep("outline")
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
	names.Links = map[string]string{}
	var readable []string
	hasGo := map[string]bool{}
	err = filepath.WalkDir(root, func(full string, entry fs.DirEntry, err error) error {
		name := strings.TrimPrefix(full, root+"/")
		switch {
		case err != nil || full == root || !utf8.ValidString(name): // go can neither compile nor embed such a file
			return err
		case entry.IsDir():
			names.Dirs = append(names.Dirs, name)
			return nil
		case entry.Type().IsRegular():
			names.Files = append(names.Files, name)
		default:
			if names.Links[name], err = os.Readlink(full); err != nil || !leadsToSource(full, root) {
				return err
			}
		}
		readable = append(readable, name)
		hasGo[path.Dir(name)] = hasGo[path.Dir(name)] || strings.HasSuffix(name, ".go")
		return nil
	})
	for _, name := range readable {
		if hasGo[path.Dir(name)] || isAboutModules(name) {
			outlined = append(outlined, name)
		}
	}
	return names, outlined, err
}

func leadsToSource(link, root string) bool {
	target, err := filepath.EvalSymlinks(link)
	if err != nil || !within(target, root) {
		return false
	}
	info, err := os.Stat(target)
	return err == nil && info.Mode().IsRegular()
}
