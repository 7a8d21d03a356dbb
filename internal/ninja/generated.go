package ninja

// This file tries the generator in a build directory that is as nearly fresh as it can be.

import (
	"context"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
)

const cmakeCache = "CMakeCache.txt"

var (
	// settings match what CMake, Meson and GN need of a build directory to configure it again.
	settings = []string{
		cmakeCache, "CMakeFiles/[0-9]*", "CMakeFiles/cmake.check_cache", "CMakeFiles/VerifyGlobs.cmake",
		"meson-private", "meson-info", "meson-logs", "args.gn",
	}
	// fetched match what CMake's FetchContent downloads and patches, which it does only once.
	fetched = []string{"_deps/*-src", "_deps/*-subbuild"}
	// notes matches what generators write for themselves and for editors, and the manifests, whose commands count
	// instead. Meson keeps the packageFiles among them.
	notes = lazy.Regexp(`/(CMakeCache\.txt|compile_commands\.json|[^/]*\.ninja)$|` +
		`/CMakeFiles/(cmake\.\w+|CMake\w+\.(log|yaml)|TargetDirectories\.txt|VerifyGlobs\.cmake|[^/]*\.dir)$|` +
		`/CMakeFiles/(FortranCInterface|_CMakeLTOTest-\w+|Check(TypeSize|C|CXX|Fortran|CUDA|HIP)|Find(MPI|OpenMP))/|` +
		`/(CMakeFiles/([0-9.]+(-[^/]*)?|CMakeScratch|CMakeTmp)|\.cmake/api|_deps/([^/]*-subbuild|.*/\.git)|` +
		`meson-(private|info|logs))(/|$)`)
	packageFiles = lazy.Regexp(`/meson-private/[^/]*\.(pc|cmake)$`)
)

// generatorTasks returns the edges with a command that write the manifest.
func (b *build) generatorTasks() (tasks []*task) {
	edges, _ := b.manifestEdges() // a cycle has been reported
	for _, edge := range edges {
		if b.generators[edge] {
			tasks = append(tasks, &task{Edge: edge, name: edge.Name()})
		}
	}
	return tasks
}

func (b *build) hasGenerator() bool { return len(b.generators) > 0 }

func (b *build) generatorInputs() (names []string) {
	for edge := range b.generators {
		inputs, _ := b.runner.Inputs(edge, b.logs) // those that are known
		names = append(names, inputs...)
	}
	slices.Sort(names)
	return names
}

// glob returns the files of the build directory that match.
func (b *build) glob(patterns []string) (names []string) {
	for _, pattern := range patterns {
		found, _ := fs.Glob(os.DirFS(b.runner.Dir), pattern) // the patterns are sound
		for _, name := range found {
			names = append(names, b.pathOf(name))
		}
	}
	return names
}

func (b *build) isNote(id disk.ID) bool {
	name, within := strings.CutPrefix(b.files.Path(id), b.runner.Dir+"/")
	return b.isCache(id) || within && notes().MatchString("/"+name) && !packageFiles().MatchString("/"+name) ||
		b.isScratch(id) && strings.Contains("/"+name+"/", "/.git/") ||
		slices.ContainsFunc(b.graph.Files, func(file string) bool { return within && b.locate(file) == id })
}

// keptForGenerator returns the files and trees that stay in the emptied directory. Of the generator's inputs, those
// that no edge makes go too: if it wrote one only once, a fresh build directory may have another.
func (b *build) keptForGenerator() map[disk.ID]bool {
	if b.kept == nil {
		b.kept = map[disk.ID]bool{}
		names := slices.Concat(b.graph.Files, b.glob(settings))
		if b.state.Findings.Unverified != "" {
			names = append(names, b.glob(fetched)...)
		}
		for _, name := range b.generatorInputs() {
			if node := b.graph.Nodes[name]; node != nil && node.Producer != nil && !node.Producer.Phony {
				names = append(names, name)
			}
		}
		for _, name := range names {
			if id := b.locate(name); b.isScratch(id) && id != b.dir {
				b.kept[id] = true
			}
		}
	}
	return b.kept
}

// isSetting reports whether a file is the generator's own, or one that an edge makes for it.
func (b *build) isSetting(id disk.ID) bool {
	for ; b.isScratch(id) && id != b.dir; id = b.files.Parent(id) {
		if b.keptForGenerator()[id] {
			return true
		}
	}
	return false
}

// mayBeGenerated is true of every file while the generator's are not known.
func (b *build) mayBeGenerated(id disk.ID) bool {
	made := b.state.Generator
	return b.hasGenerator() && (made == nil || made.Unverified != "" || made.Write(id) != nil || b.isSetting(id))
}

// A configuration is an attempt of the generator's.
type configuration struct {
	attempt
	job view.Job
	// failed is the attempt in an emptier directory in whose place it stands, or nil.
	failed *configuration
	// again repeats it once that is wanted, a second later. It returns nil if that makes nothing.
	again func() *configuration
}

// locate returns where to find what it has left at a path, or "".
func (c *configuration) locate(name string) string {
	if c.result == nil {
		return ""
	}
	return c.result.Locate(name)
}

// trouble says why it made nothing.
func (c *configuration) trouble() string {
	if c.obstacle != "" {
		return "its generator cannot be tried: " + c.obstacle
	}
	return "its generator fails when it is tried"
}

// regeneration returns the generator's commands.
func (b *build) regeneration() string {
	var lines []string
	for _, t := range b.generatorTasks() {
		lines = append(lines, "(\n"+t.command()+"\n)")
	}
	return strings.Join(lines, " && ")
}

// tryRegeneration goes without all but the settings. If the generator needs more, it gets its downloads, then all.
func (b *build) tryRegeneration(ctx context.Context, env []string) *configuration {
	inPlace := []string{b.runner.Path(state.Dir)}
	emptied, kept := inPlace, b.glob(fetched)
	if b.layout.Separate {
		for id := range b.keptForGenerator() {
			kept = append(kept, b.files.Path(id))
		}
		emptied = view.AllBut(b.runner.Dir, kept)
	}
	return b.tryGenerator(ctx, b.regeneration(), env, emptied, inPlace)
}

// tryFirstRun goes without the settings too, and gets what the generator has fetched only if it needs that.
func (c *comparison) tryFirstRun(ctx context.Context, command string, env []string) *configuration {
	emptied := view.AllBut(c.runner.Dir, c.glob(slices.Concat(fetched, c.generator.Needs)))
	if !c.layout.Separate {
		emptied = c.glob([]string{state.Dir, cmakeCache, "CMakeFiles"})
	}
	if dir := view.TemporaryDir(); dir != os.TempDir() { // compilers need one
		command = "export TMPDIR=" + manifest.ShellQuote(dir) + "\n" + command
	}
	return c.tryGenerator(ctx, command, env, emptied)
}

// tryGenerator first hides what has been fetched too. It then shows ever more, until an attempt is whole.
func (b *build) tryGenerator(ctx context.Context, command string, env []string, hidden ...[]string) *configuration {
	tasks, downloads := b.generatorTasks(), b.glob(fetched)
	job := b.viewJob(tasks[len(tasks)-1], slices.Concat(hidden[0], downloads))
	job.Text, job.Env = command, env
	first := b.withoutAppended(ctx, b.configure(ctx, job))
	if i := slices.IndexFunc(downloads, first.doesWithout); i >= 0 {
		first.obstacle, first.staged = "it does not fetch "+downloads[i]+" again", nil
	}
	for _, fewer := range hidden {
		if !first.isWhole() && !slices.Equal(fewer, job.Hide) {
			job.Hide = fewer
			if next := b.configure(ctx, job); next.isWhole() {
				next.failed = first
				return next
			}
		}
	}
	return first
}

// doesWithout reports whether an attempt has ended well although it found no sources where it had fetched them, as
// with FETCHCONTENT_FULLY_DISCONNECTED.
func (c *configuration) doesWithout(download string) bool {
	return c.isWhole() && strings.HasSuffix(download, "-src") && c.seen.Files[download] != nil &&
		!c.seenAt(download).Changed && c.result.Locate(download) == ""
}

// addsTo reports whether an attempt has built on a file that it found, as by appending.
func (c *configuration) addsTo(name string) bool {
	seen := c.seenAt(name)
	_, given := c.job.Files[name]
	return !given && seen.First.IsRegular() && seen.First.Size > 0 && seen.Changed && !seen.Replaced && !seen.Removed &&
		disk.StatOf(c.result.Locate(name)).Size > seen.First.Size
}

// withoutAppended is for a build among the sources, whose directory cannot be emptied. It returns c, or an attempt
// without the files that c has added to, if the generator is known to make those from nothing.
func (b *build) withoutAppended(ctx context.Context, c *configuration) *configuration {
	var files []disk.ID
	job := c.job
	for id := range c.staged {
		if name := b.files.Path(id); b.files.Within(id, b.dir) && b.isConfigured(id) && c.addsTo(name) {
			files, job.Hide = append(files, id), append(slices.Clip(job.Hide), name)
		}
	}
	if files == nil {
		return c
	}
	next := b.configure(ctx, job)
	if !next.isWhole() || slices.ContainsFunc(files, func(id disk.ID) bool {
		_, odd := b.state.Findings.Odd[b.files.Path(id)]
		return (odd || b.state.Generator.Write(id) == nil) &&
			describeFile(next.staged[id]) != describeFile(b.files.Path(id))
	}) {
		return c
	}
	return next
}

// configure leaves it to its caller to ask ctx. Its record has only the writes. Its files stay until
// closeConfigurations.
func (b *build) configure(ctx context.Context, job view.Job) *configuration {
	result, obstacle, _ := b.enterView(ctx, job, tryPatience)
	b.report.Lap("generator")
	c := &configuration{attempt: attempt{record: new(state.Record), result: result}, job: job}
	c.again = sync.OnceValue(func() *configuration {
		b.await(func() { time.Sleep(time.Second) }) // many files hold the time in seconds
		if again := b.configure(ctx, job); again.isWhole() {
			return again
		}
		return nil
	})
	if b.configurations = append(b.configurations, c); obstacle != nil {
		c.obstacle, c.seen = obstacle.Reason, obstacle.Observation
		return c
	}
	c.seen, c.run = result.Observation, local.Run{Err: result.Err, Output: result.Output}
	c.staged = map[disk.ID]string{}
	staging := disk.New()
	for _, name := range slices.Concat(result.Written, result.Removed) {
		id := b.files.Below(disk.Root, path.Clean(name))
		if b.isCache(id) || b.isSetting(id) && b.isNote(id) ||
			!b.isScratch(id) && (!b.inProject(id) && !b.files.Within(id, b.checkout) || layout.IsGits(name)) {
			continue
		}
		w := state.Write{File: id}
		if c.staged[id] = result.Locate(name); c.staged[id] != "" {
			w.After = staging.Sign(staging.Resolve(disk.Root, c.staged[id], false, nil), disk.Bytes)
		}
		c.record.Wrote = append(c.record.Wrote, w)
	}
	c.record.SortWrites()
	return c
}

// closeConfigurations must come before any command runs on the disk, where it could take their files for the build's.
func (b *build) closeConfigurations() {
	for _, c := range b.configurations {
		c.close()
	}
	b.configurations = nil
}
