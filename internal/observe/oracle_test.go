package observe

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// An inode is part of a plain model of a file system, which shares no code with the Resolver.
type inode struct {
	text    string // a file's bytes, which begin with * if it is executable, or a link's target
	isLink  bool
	entries map[string]*inode // nil unless it is a directory
}

func newDirectory() *inode { return &inode{entries: map[string]*inode{}} }

// treeOf takes "PATH=BYTES", "PATH->TARGET" and "PATH/".
func treeOf(entries ...string) *inode {
	root := newDirectory()
	for _, entry := range entries {
		if name, target, isLink := strings.Cut(entry, "->"); isLink {
			root.put(name, &inode{text: target, isLink: true})
		} else if name, text, isFile := strings.Cut(entry, "="); isFile {
			root.put(name, &inode{text: text})
		} else {
			root.put(entry, newDirectory())
		}
	}
	return root
}

// put replaces whatever is in its way. A nil node deletes.
func (n *inode) put(path string, node *inode) {
	name, rest, _ := strings.Cut(strings.Trim(path, "/"), "/")
	switch {
	case rest != "":
		if child := n.entries[name]; child == nil || child.entries == nil {
			n.entries[name] = newDirectory()
		}
		n.entries[name].put(rest, node)
	case node == nil:
		delete(n.entries, name)
	default:
		n.entries[name] = node
	}
}

func (n *inode) clone() *inode {
	clone := &inode{text: n.text, isLink: n.isLink, entries: maps.Clone(n.entries)}
	for name, child := range n.entries {
		clone.entries[name] = child.clone()
	}
	return clone
}

func (n *inode) kind() string {
	switch {
	case n == nil:
		return "absent"
	case n.isLink:
		return "link"
	case n.entries != nil:
		return "directory"
	}
	return "file"
}

type store map[content.Ref]*content.Directory

func (s store) get(ref content.Ref) *content.Directory { return s[ref] }

func (s store) add(n *inode) content.Node {
	if n.isLink {
		return content.Link(n.text)
	}
	if n.entries == nil {
		text, executable := strings.CutPrefix(n.text, "*")
		return content.File(content.RefOf([]byte(text)), executable)
	}
	var entries []content.Entry
	for name, child := range n.entries {
		entries = append(entries, content.Entry{Name: name, Node: s.add(child)})
	}
	directory := content.NewDirectory(entries)
	s[directory.Ref] = directory
	return directory.Node()
}

// A machine carries out accesses one after another.
type machine struct {
	root     *inode
	fixed    map[*inode]bool // mounts and their parents
	readOnly map[*inode]bool
}

func newMachine(tree *inode, w *step.Workspace) *machine {
	m, tree := &machine{root: treeOf("tmp/"), fixed: map[*inode]bool{}}, tree.clone()
	tree.entries["."] = tree
	for _, place := range w.Places() {
		m.root.put(place.Path, tree.entries[place.Name])
		for at := place.Path; at != "/"; at = path.Dir(at) {
			dirs, name := m.find(at, false)
			m.fixed[dirs[len(dirs)-1].entries[name]] = true
		}
	}
	delete(tree.entries, ".")
	if dirs, name := m.find(w.Dir, false); dirs[len(dirs)-1].entries[name] == nil {
		m.root.put(w.Dir, newDirectory())
	}
	m.readOnly = map[*inode]bool{m.root: true}
	for _, place := range w.Places() {
		for at := path.Dir(place.Path); at != "/" && at != "/tmp"; at = path.Dir(at) {
			dirs, _ := m.find(at+"/.", false)
			m.readOnly[dirs[len(dirs)-1]] = true
		}
	}
	return m
}

// find returns the directories down to a path's last name, which is "." for the last of them. It returns none on an error.
func (m *machine) find(path string, follow bool) (dirs []*inode, name string) {
	dirs, names := []*inode{m.root}, strings.Split(path, "/")
	for links := 0; len(names) > 0; {
		name, names = names[0], names[1:]
		switch node := dirs[len(dirs)-1].entries[name]; {
		case name == "" || name == ".":
		case name == "..":
			dirs = dirs[:max(1, len(dirs)-1)]
		case node.kind() == "link" && (follow || len(names) > 0):
			if links++; links > 40 {
				return nil, "loop"
			}
			if names = append(strings.Split(node.text, "/"), names...); node.text[0] == '/' {
				dirs = dirs[:1]
			}
		case len(names) == 0:
			return dirs, name
		case node.kind() == "directory":
			dirs = append(dirs, node)
		case node == nil:
			return nil, "absent"
		default:
			return nil, "parent is " + node.kind()
		}
	}
	return dirs, "."
}

func (m *machine) answer(access tracer.Access) string {
	dirs, name := m.find(access.Path, access.Follow)
	if dirs == nil {
		return name
	}
	dir := dirs[len(dirs)-1]
	node := dir.entries[name]
	if name == "." {
		node = dir
	}
	answer, changeable := node.kind(), name != "." && !m.fixed[node]
	switch {
	case node == nil && m.readOnly[dir]:
	case node == nil && access.Kind == tracer.Create:
		dir.entries[name], answer = newDirectory(), "done"
	case node == nil && access.Kind == tracer.Symlink:
		dir.entries[name], answer = &inode{text: access.Other, isLink: true}, "done"
	case node == nil:
	case access.Kind == tracer.List:
		for _, name := range slices.Sorted(maps.Keys(node.entries)) {
			answer += fmt.Sprintf(" %s:%s", name, node.entries[name].kind())
		}
	case access.Kind == tracer.Remove && changeable && node.entries == nil:
		delete(dir.entries, name)
	case access.Kind == tracer.Rename && changeable:
		if answer = m.link(node, access.Other); answer == "done" {
			delete(dir.entries, name)
		}
	case access.Kind == tracer.HardLink && node.entries == nil:
		answer = m.link(node, access.Other)
	case access.Glance != tracer.NoGlance && node.kind() == "file":
		text, executable := strings.CutPrefix(node.text, "*")
		if answer += fmt.Sprint(" ", executable); access.Glance == tracer.AtStatus {
			answer += fmt.Sprint(len(text))
		}
	default:
		answer += " " + node.text
	}
	return answer
}

func (m *machine) link(node *inode, path string) string {
	dirs, name := m.find(path, false)
	if dirs == nil || name == "." || slices.Contains(dirs, node) || m.readOnly[dirs[len(dirs)-1]] {
		return "refused"
	}
	dir := dirs[len(dirs)-1]
	if old := dir.entries[name]; old == node || (old != nil && (len(old.entries) > 0 || m.fixed[old])) {
		return "in the way"
	}
	dir.entries[name] = node
	return "done"
}
