package execute

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// A root is what a step sees as /: its image, its workspace's root, or else the builder's system.
type root struct {
	tree   *trees.Tree
	system *image.System // nil if the step brings its own
}

// covered are the top-level names of a root over which the sandbox puts its own.
var covered = []string{"build", "dev", "proc", "tmp"}

// chooseRoot refuses a task whose identity names another system or behaviour than this builder's. It leaves a tree of
// the inputs to find.
func (e *Executor) chooseRoot(task *step.Task, command *step.Command) (root, error) {
	if step.Roams(task.Command, task.Inputs) || command.Workspace != nil && command.Workspace.Root != "" {
		if !e.config.AnyImage && step.WithoutSystem(task.Image) != step.WithoutSystem(e.Image(content.Digest{})) {
			return root{}, ErrImageChanged
		}
		return root{}, nil
	}
	system := e.config.System()
	if system == nil || !e.Shows(system) || !e.config.AnyImage && e.Image(system.Tree.Digest) != task.Image {
		return root{}, ErrImageChanged
	}
	tree, err := e.withFixedFiles(system.Tree)
	return root{tree, system}, err
}

func (r *root) find(inputs *trees.Inputs, command *step.Command) {
	if own := step.OwnImage(inputs.Mounts); own != nil {
		r.tree = inputs.Tree(*own)
	} else if r.system == nil {
		_, r.tree, _ = inputs.Root.Child(command.Workspace.Root)
	}
	r.tree = cmp.Or(r.tree, trees.Empty)
}

// withFixedFiles gives the builder's system those files in /etc that are the same on every machine.
func (e *Executor) withFixedFiles(system *trees.Tree) (*trees.Tree, error) {
	if last := e.furnished.Load(); last != nil && last[0] == system {
		return last[1], nil
	}
	_, etc, _ := system.Child("etc")
	draft := draftWithout(cmp.Or(etc, trees.Empty), isFixed)
	for path, text := range sandbox.FixedFiles {
		draft.Add(strings.TrimPrefix(path, "/etc/"), content.File(e.blobs.Keep([]byte(text)), false), nil)
	}
	etc, err := draft.Tree()
	if err != nil {
		return nil, err
	}
	draft = draftWithout(system, func(name string) bool { return name == "etc" })
	draft.Add("etc", etc.Node(), etc)
	tree, err := draft.Tree()
	if err == nil {
		e.furnished.Store(&[2]*trees.Tree{system, tree})
	}
	return tree, err
}

// ImageParts describes what makes the builder's image, so that two builders' logs show where they differ.
func (e *Executor) ImageParts(system *image.System) string {
	parts := strings.Split(strings.TrimSpace(e.sandbox.Traits()), "\n")
	if e.bound != nil {
		parts = append(parts, fmt.Sprintf("times and modes %.3x", e.appearance[:]))
	}
	for i, top := range system.Tree.Entries {
		parts = append(parts, fmt.Sprintf("/%s %.3x", top.Name, top.Digest[:]))
		if dir := system.Tree.Children[i]; dir != nil && (top.Name == "usr" || top.Name == "etc") {
			for _, entry := range dir.Entries {
				parts = append(parts, fmt.Sprintf("/%s/%s %.3x", top.Name, entry.Name, entry.Digest[:]))
			}
		}
	}
	return strings.Join(parts, ", ")
}

func isFixed(inEtc string) bool {
	_, fixed := sandbox.FixedFiles["/etc/"+inEtc]
	return fixed
}

func draftWithout(dir *trees.Tree, omit func(name string) bool) (draft trees.Draft) {
	for i, entry := range dir.Entries {
		if !omit(entry.Name) {
			draft.Add(entry.Name, entry.Node, dir.Children[i])
		}
	}
	return draft
}

// furnish leaves the builder's system to the sandbox if no server can show it.
func (r root) furnish(request *staging.Request, served bool) {
	if r.system == nil {
		request.Root = r.tree
	} else if served {
		request.Root, request.Host = r.tree, r.system
	}
}

// confirm follows a run that no server showed its root. The report is nil unless the run was observed.
func (r root) confirm(report *tracer.Report) error {
	if r.system == nil {
		return nil
	}
	return r.system.Confirm(cmp.Or(report, new(tracer.Report)).System)
}

// paths lists the root's entries, for observe.Resolver. Of the builder's /etc, it lists those that come from the
// machine.
func (r root) paths() (paths []string) {
	for i, entry := range r.tree.Entries {
		if entry.Name == "etc" && r.system != nil {
			for _, name := range r.tree.Children[i].Names() {
				if !isFixed(name) {
					paths = append(paths, "/etc/"+name)
				}
			}
		} else if !slices.Contains(covered, entry.Name) {
			paths = append(paths, "/"+entry.Name)
		}
	}
	return paths
}

func (r root) readLink(path string) (string, error) {
	if node := r.tree.Find(path[1:]); node.Kind == content.KindLink {
		return node.Target, nil
	}
	return "", fs.ErrInvalid
}
