package offline

// This file finds what each edge's depfile named, for a test that starts ninja. Without that list ninja would run the
// edge again, and all edges behind it.
//
// An edge that is not plain notes its list as it runs. A plain one runs without this program, and its depfile is
// discarded. So if some test starts a build tool, each plain edge gets one more step, which only preprocesses.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// headersDir, among the parts, has the list of each edge under its Key.
const headersDir = "headers"

func headersFile(edge string) string { return filepath.Join(headersDir, Key(edge)) }

// takeDepfile removes an edge's depfile, as ninja does, and notes the files that it names.
func takeDepfile(edge, depfile string) error {
	text, err := os.ReadFile(depfile)
	if err == nil {
		err = os.Remove(depfile)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parsed, _ := manifest.ParseDepfile(text) // a damaged one names nothing
	headers := []Path{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(parsed.Inputs))) {
		if _, err := peek(Path(name)); err == nil { // the name of a temporary file would not repeat
			headers = append(headers, Path(name))
		}
	}
	list, _ := json.Marshal(headers) // a Path cannot fail
	return writePart(headersDir, edge, list)
}

// headersOf reports whether an edge's list is known.
func headersOf(edge string) (headers []string, known bool) {
	var paths []Path
	if readJSON(filepath.Join(PartsDir, headersFile(edge)), &paths) != nil || paths == nil {
		return nil, false
	}
	for _, path := range paths {
		headers = append(headers, manifest.Canonical(string(path)))
	}
	return headers, true
}

// A headersRun is what the step that lists one edge's headers is told.
type headersRun struct {
	Run                                    Run
	Name, Depfile, Rspfile, RspfileContent string
	Commands                               []string // of which the first that succeeds counts
}

// addHeaders adds a step for each edge whose list is missing, and returns a reference to the built tree with all lists.
func (l Listing) addHeaders(steps map[string]any, built string, plan *Plan) (string, error) {
	graph, err := manifest.Load("build.ninja", os.ReadFile)
	if err != nil {
		return "", err
	}
	isPlain := map[string]bool{}
	for _, edge := range plan.Edges {
		isPlain[edge.Name] = edge.Plain
	}
	lists := map[string]string{}
	for _, edge := range graph.Edges {
		if edge.Deps() != "gcc" || lookAt(filepath.Join(PartsDir, headersFile(edge.Name()))) != nil {
			continue
		} else if _, err := os.Lstat(edge.Name()); err != nil { // it has not run
			continue
		}
		run := headersRun{l.Run, edge.Name(), edge.Depfile(), edge.Rspfile(), edge.RspfileContent(), []string{edge.Command()}}
		if isPlain[run.Name] {
			run.Commands = []string{edge.Command() + " -E", edge.Command()}
		}
		text, _ := json.Marshal(run) // it has no field that can fail
		if err := writePart(runsDir, string(text), text); err != nil {
			return "", err
		}
		name, fields := "|headers "+stepNames.Replace(run.Name), maps.Clone(l.Step)
		fields["layers"], fields["reproducible"] = []string{built}, false // all that it writes is its output
		fields["run"] = []string{PartsDir + "/" + ProgramFile, headersVerb, Key(string(text))}
		steps[name], lists[PartsMount+"/"+headersFile(run.Name)] = fields, partOf(name, headersFile(run.Name))
	}
	const name = "|built with headers"
	steps[name] = map[string]any{"layers": []string{built}, "inputs": lists}
	return name + "^out", nil
}

// listHeaders leaves the list unknown if the edge fails in the built tree. A test's ninja then finds that out itself.
func listHeaders(key string) error {
	var h headersRun
	if err := readJSON(filepath.Join(PartsDir, runsDir, key), &h); err != nil {
		return err
	} else if _, err := restoreTree(); err != nil {
		return err
	}
	if h.Rspfile != "" {
		if err := os.WriteFile(h.Rspfile, []byte(h.RspfileContent), 0o666); err != nil {
			return err
		}
	}
	for _, command := range h.Commands {
		if h.Run.execute([]string{"/bin/sh", "-c", command}) == nil {
			return takeDepfile(h.Name, h.Depfile)
		}
	}
	return writePart(headersDir, h.Name, []byte("null"))
}
