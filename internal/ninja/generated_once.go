package ninja

// A CMake project may write a file in its first run only, and note that in its cache, as zlib does. Only a try without
// such notes shows what that file would be in a fresh build directory.

import (
	"context"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
)

const cmakeCache = "CMakeCache.txt"

var (
	// toolEntry matches the lines of the cache that choose the tools, or that only the user can have written.
	toolEntry = regexp.MustCompile(`^(CMAKE_|[^=]*:UNINITIALIZED=)`)
	// defaultEntry matches those among them that projects write.
	defaultEntry = regexp.MustCompile(`^CMAKE_(HAVE_|BUILD_TYPE|INSTALL_[A-Z]*DIR)`)
	optionEntry  = regexp.MustCompile(`^[^#/][^=]*:(BOOL|STRING|PATH|FILEPATH)=`)
)

// configureAnew repeats a job as CMake's first run, or returns nil. The cache does not say which of its entries the
// user gave. They are among those that come out otherwise in a run with none.
func (b *build) configureAnew(ctx context.Context, job view.Job) (*configuration, error) {
	name := b.runner.Path(cmakeCache)
	cache := readText(name)
	if cache == "" {
		return nil, nil
	}
	with := func(isGiven func(line string) bool) (*configuration, error) {
		job.Files = map[string]string{name: ""}
		for line := range strings.Lines(cache) {
			if toolEntry.MatchString(line) && !defaultEntry.MatchString(line) || isGiven(line) {
				job.Files[name] += line
			}
		}
		if strings.Contains(cache, "\nCMAKE_TOOLCHAIN_FILE:") { // a true first run reads that twice
			return b.configure(ctx, b.withoutPlatform(job))
		}
		return b.configure(ctx, job)
	}
	plain, err := with(func(string) bool { return false })
	if err != nil || plain.result == nil {
		return nil, err
	}
	defaults := readText(plain.result.Locate(name))
	isGiven := func(line string) bool { return optionEntry.MatchString(line) && !strings.Contains(defaults, "\n"+line) }
	if slices.ContainsFunc(slices.Collect(strings.Lines(cache)), isGiven) {
		plain, err = with(isGiven)
	}
	if err != nil || !plain.isWhole() {
		return nil, err
	}
	return plain, nil
}

// runThatMade returns the attempt whose file belongs in the place of the user's, or nil if that cannot be told. A fresh
// directory has the file of CMake's first run. But the user may have given an option its default, which the cache does
// not show. The user's file is then more like the try's, which is a second run.
func (c *comparison) runThatMade(w *state.Write) *configuration {
	read := func(made *configuration) string { return describeFile(made.staged[w.File]) }
	first := c.anew()
	if first == nil || read(first) == "" || read(first) == read(c.try) ||
		c.again() != nil && differsByChance(read(first), read(c.try), read(c.again())) {
		return c.try
	}
	have := map[string]bool{}
	for line := range strings.Lines(describeFile(c.files.Path(w.File))) {
		have[line] = true
	}
	likeness := func(made *configuration) (shared int) {
		for line := range strings.Lines(read(made)) {
			if have[line] {
				shared++
			}
		}
		return shared
	}
	switch lead := likeness(first) - likeness(c.try); {
	case lead > 0:
		return first
	case lead < 0:
		return c.try
	}
	return nil
}

// takeFromFirstRun has the swap of a file bring in what CMake's first run has made.
func (c *comparison) takeFromFirstRun(w *state.Write) {
	after := c.anew().record.Write(w.File).After
	c.found.Odd[c.files.Path(w.File)] = state.Odd{Made: w.After + after, Right: true}
	w.After, c.try.staged[w.File] = after, c.anew().staged[w.File]
}

// readText returns "" for a file that is missing.
func readText(name string) string {
	text, _ := os.ReadFile(name)
	return string(text)
}

// suspectOnce has the generator's next try find out whether its first run makes a file of unknown origin.
func (b *build) suspectOnce(id disk.ID) {
	known, name := &b.state.Findings, b.files.Path(id)
	if _, asked := known.Once[name]; asked || !b.files.Stat(id).IsRegular() || !b.exists(cmakeCache) {
		return
	}
	if known.Once == nil {
		known.Once = map[string]bool{}
	}
	known.Once[name], b.state.Changed = true, true
}

// suspectOnceAgain forgets what was found out about an earlier manifest's generator.
func (b *build) suspectOnceAgain() {
	earlier := b.state.Findings.Once
	b.state.Findings.Once = nil
	for name := range earlier {
		b.suspectOnce(b.files.Below(disk.Root, name))
	}
}

// addWrittenOnce returns c, or an attempt in its place that has also the files of a first run.
func (b *build) addWrittenOnce(ctx context.Context, c *configuration) (*configuration, error) {
	for _, name := range b.generatorInputs() {
		if id := b.locate(name); b.isScratch(id) && !b.isSetting(id) && c.staged[id] == "" && c.obstacle == "" {
			b.suspectOnce(id)
		}
	}
	once := b.state.Findings.Once
	var sought []string
	for name, possible := range once {
		if once[name] = false; possible && c.staged[b.files.Below(disk.Root, name)] == "" {
			sought = append(sought, name)
		}
	}
	if len(sought) == 0 || c.obstacle != "" {
		return c, nil
	}
	first, err := b.configureAnew(ctx, c.job)
	job := c.job
	job.Files = maps.Clone(job.Files)
	for _, name := range sought {
		id := b.files.Below(disk.Root, name)
		if first == nil { // it may work again once the sources are mended
			once[name] = b.state.Generator.Write(id) != nil
		} else if once[name] = first.staged[id] != ""; once[name] {
			job.Files[name], job.Mkdirs = readText(first.staged[id]), append(job.Mkdirs, path.Dir(name))
		}
	}
	if err != nil || len(job.Files) == len(c.job.Files) {
		return c, err
	}
	if c, err = b.configure(ctx, job); err == nil {
		c.first = first
	}
	return c, err
}
