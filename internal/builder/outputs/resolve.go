package outputs

import (
	"path"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// maxLinks is how many links one path may pass through, as in Linux.
const maxLinks = 40

// resolve walks a path from the root, and follows links as the step's kernel
// would, but only within the working directory. lookup is v.child, or wraps it.
func (v *view) resolve(path string, followLast bool, lookup func(*place, string) (*place, error)) (*place, error) {
	w := walk{view: v, lookup: lookup, at: v.root}
	if err := w.along(path, followLast, false); err != nil {
		return nil, err
	} else if w.at == nil {
		return nil, errOutside
	}
	return w.at, nil
}

// A walk reads its own path in the shape of the inputs, and the target of a link by the paths that the step saw.
// Those differ above the top of a mount.
type walk struct {
	*view
	lookup func(*place, string) (*place, error)
	links  int
	at     *place // nil while a link leads among the parents of the mounts
	above  string // the absolute path of that parent
}

func (w *walk) along(names string, followLast, inLink bool) (err error) {
	for more := true; more && err == nil; {
		var name string
		name, names, more = strings.Cut(names, "/")
		switch {
		case w.at == nil:
			err = w.moveAbove(path.Join(w.above, name))
		case w.at.node.Kind != content.KindDirectory:
			err = errNotDirectory
		case name == "..":
			err = w.climb(inLink)
		case name != "" && name != ".":
			err = w.enter(name, more || followLast)
		}
	}
	return err
}

func (w *walk) enter(name string, follow bool) error {
	next, err := w.lookup(w.at, name)
	if err != nil {
		return err
	}
	if next.node.Kind != content.KindLink || !follow {
		w.at = next
		return nil
	}
	if w.links++; w.links > maxLinks {
		return errLinkLoop
	}
	if path.IsAbs(next.node.Target) {
		w.at, w.above = nil, "/"
	}
	return w.along(next.node.Target, true, true)
}

func (w *walk) climb(inLink bool) error {
	if seenAt := w.mountPoint(w.at); inLink && seenAt != "" {
		w.at, w.above = nil, path.Dir(seenAt)
	} else if w.at = w.at.parent; w.at == nil {
		return errOutside
	}
	return nil
}

// mountPoint returns where the step saw a directory that is the top of a mount or of its own root, or else "".
func (v *view) mountPoint(dir *place) string {
	name := path.Clean(dir.path)
	if name == v.layout.Root {
		return "/"
	}
	for _, mount := range v.layout.Places() {
		if mount.Name == name {
			return mount.Path
		}
	}
	return ""
}

func (w *walk) moveAbove(to string) error {
	if top, isMount := w.layout.InTree(to); isMount {
		w.at = w.root
		return w.along(top, false, false)
	}
	if w.above = to; !w.layout.Above(to) {
		return errOutside
	}
	return nil
}
