package client

// This file finds the reports that earlier commands have left for the steps of a build.

import (
	"context"
	"io/fs"
	"net/url"
	"os"
	"path"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

// A reportsDirectory is where one build's reports go.
type reportsDirectory struct {
	path   string // a real one
	origin string // the recipe file, or else the recipe, and the output that was asked for
	needs  *needs
}

// mark is the line of reportedRecord for a report of this origin, or with a final / for a directory above one.
func (d reportsDirectory) mark(name string) string {
	return content.Sum([]byte(d.origin + "\x00" + d.path + "/" + name)).Hex()[:32]
}

// markOfContent is the line for what such a report held.
func (d reportsDirectory) markOfContent(name string, node content.Node) string {
	return d.mark(name + "\x00" + node.Digest.Hex())
}

// isAsLeft reports whether a name still has what a build of this origin wrote there.
func (d reportsDirectory) isAsLeft(ctx context.Context, marked map[string]bool, name string) bool {
	if !marked[d.mark(name)] {
		return false
	}
	present, err := filetree.NodeAt(ctx, d.path+"/"+name)
	return err == nil && marked[d.markOfContent(name, present)]
}

func (d reportsDirectory) marks(reports []content.Entry) (lines []string) {
	marked := map[string]bool{".": true}
	for _, report := range reports {
		lines = append(lines, d.mark(report.Name), d.markOfContent(report.Name, report.Node))
		for above := path.Dir(report.Name); !marked[above]; above = path.Dir(above) {
			lines, marked[above] = append(lines, d.mark(above+"/")), true
		}
	}
	return lines
}

// escapedName begins the directory of a step that cannot have its own name for one. idEnding ends it.
func escapedName(name string) string {
	const nameBytes = 200
	return step.Shorten(url.PathEscape(name), nameBytes) + "^"
}

var idEnding = lazy.Regexp(`\^[0-9a-f]{16}$`)

// earlier returns what lies in the directory of a needed step, if the step declares a report of that name, or an earlier
// build of this origin left one there. If some steps are not known, it returns all that those builds left.
func (d reportsDirectory) earlier(ctx context.Context) (found []string, _ error) {
	isStep, isDeclared, leadsToStep := map[string]bool{}, map[string]bool{}, map[string]bool{".": true, "/": true}
	for s := range d.needs.steps {
		isStep[s.Name], isStep[escapedName(s.Name)] = true, true
		if s.Command == "" || !s.Command.HasReports() {
			continue
		}
		command, err := s.Command.Decode()
		if err != nil {
			return nil, err
		}
		for _, dir := range []string{s.Name, escapedName(s.Name)} {
			for _, report := range command.Reports {
				isDeclared[dir+"/"+report.Name] = true
			}
			for ; !leadsToStep[dir]; dir = path.Dir(dir) {
				leadsToStep[dir] = true
			}
		}
	}
	marked, _ := reportedRecord.read() // without it, only declared reports are found
	for dirs := []string{"."}; len(dirs) > 0; dirs = dirs[1:] {
		members, err := os.ReadDir(d.path + "/" + dirs[0])
		if err != nil {
			return nil, err
		}
		owner := idEnding().ReplaceAllLiteralString(dirs[0], "^")
		for _, member := range members {
			name := path.Join(dirs[0], member.Name())
			// A link to a directory is entered, so that what lies behind it is refused by name.
			isDir := member.IsDir() || member.Type() == fs.ModeSymlink && isDirectory(d.path+"/"+name)
			switch {
			case (isStep[owner] || d.needs.partial) && (!isDir || !leadsToStep[name]) && d.isAsLeft(ctx, marked, name):
				found = append(found, name)
			case isDir && leadsToStep[idEnding().ReplaceAllLiteralString(name, "^")]:
				dirs = append(dirs, name)
			case owner != "." && isDeclared[owner+"/"+member.Name()]: // no step has the top for its own
				found = append(found, name)
			case isDir && marked[d.mark(name+"/")]:
				dirs = append(dirs, name)
			}
		}
	}
	return found, nil
}
