package execute

import (
	"cmp"
	"context"
	"flag"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestMain(m *testing.M) {
	sandbox.Main()
	syscall.Umask(sandbox.Umask)
	os.Exit(m.Run())
}

// A mode is one of the ways in which a builder runs steps.
type mode string

const (
	guarded     mode = "guarded"
	unguarded   mode = "unguarded"
	withoutFuse mode = "without-fuse"
	onlyCopies  mode = "only-copies" // as without FUSE before Linux 6.6
)

var chosenMode = flag.String(
	"mode",
	"",
	"the mode of the tests that name none; by default the best that the machine allows",
)

func inEachMode(t *testing.T, test func(*testing.T, mode)) {
	for _, m := range []mode{guarded, unguarded, withoutFuse} {
		t.Run(string(m), func(t *testing.T) { test(t, m) })
	}
}

var machineSystem = sync.OnceValues(func() (*image.System, error) {
	watcher, err := image.Watch(context.Background(), image.Options{})
	if err != nil {
		return nil, err
	}
	return watcher.Current(), watcher.Problem()
})

// A rig is an Executor with the real sandbox and the machine's system, over a store in memory.
type rig struct {
	testing.TB
	*Executor
	store       *contenttest.Store
	directories map[content.Ref]*content.Directory
	imageMoved  atomic.Bool
	starting    func()
	onDisk      bool // its steps' files, from their first run
}

func newRig(tb testing.TB, cacheBytes int64) *rig {
	return mode(*chosenMode).newRig(tb, cacheBytes)
}

func (m mode) newRig(tb testing.TB, cacheBytes int64) *rig {
	return m.openRig(tb, Config{CacheBytes: cacheBytes})
}

// openRig fills in the rest of config. It skips the test if the machine does not allow the mode.
func (m mode) openRig(tb testing.TB, config Config) *rig {
	r := &rig{TB: tb, store: &contenttest.Store{}, directories: map[content.Ref]*content.Directory{}}
	system, err := machineSystem()
	if err != nil {
		tb.Fatal(err)
	}
	if err := sandbox.CanGuard(); err != nil && m == guarded {
		tb.Skip(err)
	} else {
		config.Guarded, config.NoFuse = err == nil && (m == guarded || m == ""), m == withoutFuse || m == onlyCopies
	}
	if held, ok := config.Store.(heldStore); ok {
		config.Store = heldStore{r.store, held.opened}
	} else {
		config.Store = r.store
	}
	config.Dir = cmp.Or(config.Dir, tb.TempDir())
	config.System = func() *image.System {
		if r.imageMoved.Load() {
			return nil
		}
		return system
	}
	if r.Executor, err = Open(config); err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := r.Close(); err != nil {
			tb.Error(err)
		}
	})
	r.stager.NoOverlay = r.stager.NoOverlay || m == onlyCopies
	if m == unguarded && r.views == nil {
		tb.Skip("it takes /dev/fuse")
	}
	return r
}

// image is that of the rig's tasks.
func (r *rig) image() content.Digest {
	system, _ := machineSystem()
	return r.Image(system.Tree.Digest)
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
	id := step.Identify(encoded, root.Digest, step.System(r.image(), inputs))
	return &step.Task{ID: id, Command: encoded, Image: r.image(), Inputs: inputs}
}

func shell(script, output string) step.Command {
	return step.Command{Run: []string{"sh", "-ec", script}, Outputs: []step.Output{{Name: "out", Path: output}}}
}

func (r *rig) try(command step.Command, inputs ...content.Mount) (*Attempt, error) {
	return r.tryWith(Hooks{Starting: r.starting}, command, inputs...)
}

func (r *rig) tryWith(hooks Hooks, command step.Command, inputs ...content.Mount) (*Attempt, error) {
	attempt, err := r.runFrom(r.Context(), r.taskOf(command, inputs), hooks, way{onDisk: r.onDisk})
	attempt.Release()
	return attempt, err
}

func (r *rig) prefetch(inputs ...content.Mount) error {
	return r.Prefetch(r.Context(), inputs, nil, func() {})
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

// text returns the bytes of a step's output.
func (r *rig) text(command step.Command, inputs ...content.Mount) string {
	r.Helper()
	return string(r.bytes(r.output(command, inputs...).Ref))
}

// useDisk has steps keep their files there from their first run.
func (r *rig) useDisk() {
	if r.onDisk = true; r.views == nil {
		r.Skip("it takes /dev/fuse")
	}
}
