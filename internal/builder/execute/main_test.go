package execute

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestMain(m *testing.M) {
	sandbox.Main()
	syscall.Umask(sandbox.Umask)
	os.Exit(m.Run())
}

// A rig is an Executor with the real sandbox, over a store in memory.
type rig struct {
	testing.TB
	*Executor
	store       *contenttest.Store
	directories map[content.Ref]*content.Directory
	imageMoved  atomic.Bool
	starting    func()
}

func newRig(tb testing.TB, cacheBytes int64) *rig {
	r := &rig{TB: tb, store: &contenttest.Store{}, directories: map[content.Ref]*content.Directory{}}
	var err error
	r.Executor, err = Open(Config{
		Dir: tb.TempDir(), CacheBytes: cacheBytes, Store: r.store,
		Image: func() (content.Digest, func() bool) {
			return content.Digest{}, func() bool { return !r.imageMoved.Load() }
		},
	})
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := r.Close(); err != nil {
			tb.Error(err)
		}
	})
	return r
}

// files describes a tree. A value is a file's bytes, "->TARGET", "*BYTES" for an
// executable, or "/" for an empty directory.
type files map[string]string

func (r *rig) node(value string) content.Node {
	if target, ok := strings.CutPrefix(value, "->"); ok {
		return content.Link(target)
	}
	if value == "/" {
		return content.Node{Ref: content.Empty, Kind: content.KindDirectory}
	}
	data, executable := strings.CutPrefix(value, "*")
	return content.File(r.store.Put([]byte(data)), executable)
}

func (r *rig) mounts(tree files) (mounts []content.Mount) {
	for path, value := range tree {
		mounts = append(mounts, content.Mount{Path: path, Node: r.node(value)})
	}
	return mounts
}

func (r *rig) merge(mounts []content.Mount) (content.Node, []*content.Directory) {
	root, made, err := content.Merge(mounts, func(ref content.Ref) *content.Directory { return r.directories[ref] })
	if err != nil {
		r.Fatal(err)
	}
	return root, made
}

// stored puts the merged directories in the store.
func (r *rig) stored(mounts ...content.Mount) content.Node {
	root, made := r.merge(mounts)
	for _, directory := range made {
		r.directories[directory.Ref] = directory
		r.store.Put(directory.Encode())
	}
	return root
}

// expected returns a tree's Node, and stores none of its directories.
func (r *rig) expected(tree files) content.Node {
	root, _ := r.merge(r.mounts(tree))
	return root
}

func (r *rig) mount(path string, tree files) content.Mount {
	return content.Mount{Path: path, Node: r.stored(r.mounts(tree)...)}
}

func (r *rig) taskOf(command step.Command, inputs []content.Mount) *step.Task {
	command.Platform, command.CPUs = step.DefaultPlatform, 1
	if command.Timeout == 0 {
		command.Timeout = time.Minute
	}
	root, _ := r.merge(inputs)
	encoded := command.Encode()
	return &step.Task{ID: step.Identify(encoded, root.Digest, content.Digest{}), Command: encoded, Inputs: inputs}
}

func shell(script, output string) step.Command {
	return step.Command{Run: []string{"sh", "-ec", script}, Outputs: []step.Output{{Name: "out", Path: output}}}
}

func (r *rig) try(command step.Command, inputs ...content.Mount) (*Attempt, error) {
	attempt, err := r.Run(r.Context(), r.taskOf(command, inputs), Hooks{Starting: r.starting})
	attempt.Release()
	return attempt, err
}

func (r *rig) output(command step.Command, inputs ...content.Mount) content.Node {
	r.Helper()
	attempt, err := r.try(command, inputs...)
	if err != nil {
		r.Fatal(err)
	}
	r.requireWhole(attempt.Outputs[0].Node)
	return attempt.Outputs[0].Node
}

func (r *rig) bytes(ref content.Ref) []byte {
	r.Helper()
	data, ok := r.store.Get(ref.Digest)
	if !ok {
		r.Fatalf("%s is not in the store", ref.Digest)
	}
	return data
}

func (r *rig) requireWhole(node content.Node) {
	data := r.bytes(node.Ref)
	if node.Kind != content.KindDirectory {
		return
	}
	directory, err := content.DecodeDirectory(data)
	if err != nil {
		r.Fatal(err)
	}
	for _, entry := range directory.Entries {
		if entry.Kind != content.KindLink {
			r.requireWhole(entry.Node)
		}
	}
}
