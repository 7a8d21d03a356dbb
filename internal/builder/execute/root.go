package execute

import (
	"cmp"
	"io/fs"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
)

// A root is what a step sees as /: its image, its workspace's root, or else the builder's system.
type root struct {
	tree   *trees.Tree
	system *image.System // nil if the step brings its own
}

// covered are the top-level names of a root over which the sandbox puts its own.
var covered = []string{"build", "dev", "proc", "tmp"}

// chooseRoot refuses a task whose identity names another system or behaviour than this builder's. It leaves the tree to find.
func (e *Executor) chooseRoot(task *step.Task, command *step.Command) (root, error) {
	if step.OwnImage(task.Inputs) != nil || command.Workspace != nil && command.Workspace.Root != "" {
		if !e.config.AnyImage && step.WithoutSystem(task.Image) != step.WithoutSystem(e.Image(new(image.System))) {
			return root{}, ErrImageChanged
		}
		return root{}, nil
	}
	system := e.config.System()
	if system == nil || !e.Shows(system) || !e.config.AnyImage && e.Image(system) != task.Image {
		return root{}, ErrImageChanged
	}
	return root{system: system}, nil
}

func (r *root) find(inputs *trees.Inputs, command *step.Command) {
	if own := step.OwnImage(inputs.Mounts); r.system != nil {
		r.tree = r.system.Tree
	} else if own != nil {
		r.tree = inputs.Tree(*own)
	} else {
		_, r.tree, _ = inputs.Root.Child(command.Workspace.Root)
	}
	r.tree = cmp.Or(r.tree, trees.Empty)
}

// furnish leaves the builder's system to the sandbox if no server can show it.
func (r root) furnish(request *staging.Request, served bool) {
	if r.system == nil {
		request.Root = r.tree
	} else if served {
		request.Root, request.Source = r.tree, r.system
	}
}

// paths lists the root's entries, for observe.Resolver. Of the builder's /etc, it lists those that come from the machine.
func (r root) paths() (paths []string) {
	for i, entry := range r.tree.Entries {
		if entry.Name == "etc" && r.system != nil {
			for _, name := range r.tree.Children[i].Names() {
				if _, fixed := sandbox.FixedFiles["/etc/"+name]; !fixed {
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
