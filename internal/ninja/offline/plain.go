package offline

// This file starts a compile, link or archive. The builder calls the program only if earlier edges have left more than
// bytes. So as a rule such a step has no process but its command's, and outlasts a new version of the program.

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// Wrapper returns that of the edge's workspace.
func (r Run) Wrapper() step.Wrapper {
	if !r.Plain && r.ComparesTimes { // it has the program anyway, and needs only the variable
		return step.Wrapper{Run: []string{"/bin/sh", "-c", `exec "$@"`, "sh"}, IfTwins: true}
	} else if !r.Plain {
		return step.Wrapper{}
	}
	paths := []string{PartsDir + "/" + TempDir, PartsDir + "/" + removalsDir, PartsDir + "/" + linksFile}
	if r.Compiles {
		paths = append(paths, PartsDir+"/"+DatesDir)
	}
	r.Name = "" // which only a step that writes notes needs
	paths = slices.Concat(paths, r.Outputs, r.Fleeting)
	return step.Wrapper{Run: callWith(edgeVerb, r), IfPresent: paths, IfTwins: r.ComparesTimes}
}

// retime gives all built files their times, for a compile that has read two equal ones.
func (r Run) retime() error {
	var plan Plan
	if err := readJSON(filepath.Join(PartsDir, PlanFile), &plan); err != nil {
		return err
	}
	edge := slices.IndexFunc(plan.Edges, func(e Edge) bool {
		return e.Name == r.Name || r.Plain && slices.Equal(e.Outputs, r.Outputs)
	})
	past, err := plan.historyOf(edge)
	if err != nil {
		return err
	}
	dependOnRanks()
	times, dated := past.fixedClock(), history{}
	for path, change := range past {
		if !change.plain && !change.Removed {
			dated.date(path, times.timeOf(change))
		}
	}
	return dated.replay(&times)
}

// executePlain looks only at the outputs and the fleeting files, since a plain edge can remove nothing else.
func (r Run) executePlain(command []string) error {
	for _, output := range r.Outputs {
		if err := os.MkdirAll(filepath.Dir(output), 0o777); err != nil {
			return err
		}
	}
	isAbsent := func(path string) bool { return lookAt(path) == nil }
	existed := slices.DeleteFunc(slices.Concat(r.Outputs, r.Fleeting), isAbsent)
	links, err := listedLinks()
	if err != nil {
		return err
	}
	err = links.around(func() error { return r.execute(command) })
	for _, path := range existed {
		// The builder has yet to discard the depfile. Ninja leaves an empty one.
		if left := lookAt(path); err == nil && (left == nil || left.Size() > 0 && slices.Contains(r.Fleeting, path)) {
			err = writePart(removalsDir, path, []byte(path))
		}
	}
	return err
}
