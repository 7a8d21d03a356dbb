package outputs

// This file says what a workspace step's output leaves out. Invariant: that output is the same whatever lies at the
// path of a report, and whether anything does.

import (
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// An omission is a report or a discarded file.
type omission struct {
	path     string // its parents are no links; "." is the root
	isReport bool
	cutShort bool // the way to the report ends at path, which is not left out itself
}

// locateDiscarded finds the files that the workspace says to leave out.
func (c *collector) locateDiscarded() (found []omission, _ error) {
	for _, absolute := range c.Workspace.Discard {
		inTree, _ := c.Workspace.InTree(absolute)
		if p, err := c.resolve(inTree, false, c.child); err != nil && !isUnreachable(err) {
			return nil, err
		} else if err == nil && p.node.Kind != content.KindDirectory {
			found = append(found, omission{path: p.path})
		}
	}
	return found, nil
}

// locateReports finds where each report is or would be. Of one that is a link, that is the link and not its target.
func (c *collector) locateReports(reports []step.Report) (found []omission, _ error) {
	way := trail{view: c.view}
	for _, report := range reports {
		directory, name := path.Split(report.Path)
		if parent, err := way.follow(directory); err == nil {
			found = append(found, omission{path: parent.join(name), isReport: true})
		} else if isUnreachable(err) {
			found = append(found, omission{path: way.lastDir.join(way.lastName), isReport: true, cutShort: true})
		} else {
			return nil, err
		}
		if p, err := way.follow(report.Path); err == nil {
			way.seeAll(p)
		} else if !isUnreachable(err) {
			return nil, err
		}
	}
	c.result.Consulted = append(c.result.Consulted, way.looks()...)
	return found, nil
}

// A mask is some omissions, ready to be asked about each path.
type mask struct {
	hidden     map[string]bool
	forReports map[string]bool        // the parents of reports, but for those that the workspace has in any case
	spares     func(path string) bool // what must stay all the same
}

// hides reports whether a path is left out, with all below it.
func (m mask) hides(name string) bool {
	at := name
	for len(m.hidden) > 0 && !m.hidden[at] && at != "." {
		at = path.Dir(at)
	}
	return m.hidden[at] && !m.spares(name)
}

// hidesIfEmpty takes a directory that the inputs lack.
func (m mask) hidesIfEmpty(dir string) bool { return m.forReports[dir] && !m.spares(dir) }

func (c *collector) maskOf(omitted []omission) mask {
	m := mask{map[string]bool{}, map[string]bool{}, func(string) bool { return false }}
	for _, o := range omitted {
		m.hidden[o.path] = m.hidden[o.path] || !o.cutShort
		for dir := path.Dir(o.path); o.isReport && dir != "."; dir = path.Dir(dir) {
			m.forReports[dir] = true
		}
	}
	for _, mount := range c.Workspace.Mounts {
		delete(m.forReports, mount.Name)
	}
	for _, made := range append(slices.Clip(c.Workspace.Directories), c.Workspace.Dir) {
		for dir, _ := c.Workspace.InTree(made); dir != "."; dir = path.Dir(dir) {
			delete(m.forReports, dir)
		}
	}
	return m
}
