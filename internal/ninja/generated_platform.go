package ninja

// CMake keeps what it has found out about the system and the compilers in files beside its cache. They outlast a change
// of the toolchain file, and an upgrade of the compiler.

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

// platformEntry stands for all of those files, in a message too.
const platformEntry = "the compiler or the system"

var (
	platformVariable = regexp.MustCompile(`(?i)set\s*\(\s*CMAKE_(\w+_COMPILER(_TARGET)?|SYSTEM_\w+|SYSROOT)\s`)
	argumentsLine    = regexp.MustCompile(`_COMPILER_ARG1 "(.+)"\)`)
	compilerLine     = regexp.MustCompile(`^set\(CMAKE_\w+_COMPILER .*`)
)

var compilerVariablesOfCMake = map[string]string{
	"C": "CC", "CXX": "CXX", "ASM": "ASM", "Fortran": "FC", "CUDA": "CUDACXX", "OBJC": "OBJC", "OBJCXX": "OBJCXX",
}

// platformDir returns the one that this version of CMake reads, or "".
func (c *comparison) platformDir() string {
	for _, name := range c.glob([]string{"CMakeFiles/[0-9]*/CMakeSystem.cmake"}) {
		if c.try.seenAt(name).Opened {
			return path.Dir(name)
		}
	}
	return ""
}

// withoutPlatform has a job with a cache of its own find all that out again, for the user's compilers.
func (b *build) withoutPlatform(job view.Job) view.Job {
	file := b.pathOf(cmakeCache)
	have := readCache(file)
	if job.Files = maps.Clone(job.Files); job.Env == nil {
		job.Env = os.Environ()
	}
	job.Env = append(slices.Clip(job.Env), "TMPDIR="+view.TemporaryDir())
	job.Hide = slices.Concat(job.Hide, b.glob([]string{"CMakeFiles/[0-9]*"}))
	for language, variable := range compilerVariablesOfCMake {
		// It would drop the arguments of one such as "ccache gcc", unless they come again as they did at first.
		name := "CMAKE_" + language + "_COMPILER"
		line := regexp.MustCompile(`(?m)^` + name + `(-ADVANCED)?:.*\n`)
		if arguments := strings.TrimSpace(have[name+"_ARG1"].value()); arguments != "" {
			job.Env = append(job.Env, variable+"="+have[name].value()+" "+arguments)
			job.Files[file] = line.ReplaceAllString(job.Files[file], "")
		} else if listed := b.listedArguments(language); listed != nil && !strings.Contains(have[name].value(), ";") &&
			have[name].kind != noEntry {
			job.Files[file] = line.ReplaceAllString(job.Files[file], "") +
				name + ":STRING=" + have[name].value() + ";" + strings.Join(listed, ";") + "\n"
		}
	}
	return job
}

// listedArguments returns those of a compiler that was given as a list, which the cache does not keep.
func (b *build) listedArguments(language string) []string {
	for _, name := range b.glob([]string{"CMakeFiles/[0-9]*/CMake" + language + "Compiler.cmake"}) {
		if match := argumentsLine.FindStringSubmatch(readText(name)); match != nil {
			return strings.Fields(match[1])
		}
	}
	return nil
}

// comparePlatform returns the files that a first run makes otherwise, if the generator then makes other files too.
func (r *firstRun) comparePlatform(ctx context.Context, have cache) (made *configuration, files map[string]string) {
	if made = r.run(ctx, r.withoutPlatform(r.jobWith(have, r.answersAndChoices()))); made == nil {
		return nil, nil
	}
	files = map[string]string{}
	names, _ := disk.ReadNames(r.platformDir()) // the try has read there
	for _, name := range names {
		name = path.Join(r.platformDir(), name)
		if at := made.result.Locate(name); path.Ext(name) == ".cmake" && at != "" && readText(at) != readText(name) {
			files[name] = readText(at)
		}
	}
	if len(files) == 0 {
		return made, nil
	}
	job := r.jobWith(have, func(string, entry) bool { return true })
	maps.Copy(job.Files, files)
	job.Env = r.try.job.Env
	if other, err := r.configure(ctx, job); err != nil || other.isWhole() && !r.differsFromTry(other) {
		return made, nil
	}
	return made, files
}

// askPlatform judges those files as one answer.
func (r *firstRun) askPlatform(ctx context.Context, have cache) {
	dir := r.platformDir()
	if dir == "" {
		return
	}
	made, files := r.comparePlatform(ctx, have)
	own := r.entries[birthEntry]
	known, wasKnown := r.entries[platformEntry]
	// The project's own lists are edited all the time, and seldom choose the compiler.
	isCause := func(c change) bool {
		name := r.files.Path(c.file)
		return made.seenAt(name).First.IsLink() || made.seenAt(name).Opened && r.files.Stat(c.file).IsRegular() &&
			(!r.try.seenAt(name).Opened || platformVariable.MatchString(readText(name)))
	}
	switch {
	case made == nil:
	case files == nil:
		r.entries[platformEntry] = own
	case wasKnown && known == own && r.steady || slices.ContainsFunc(r.changesAfter(r.looks, disk.Born(dir)), isCause):
		r.entries[platformEntry], r.old, r.platform = own, append(r.old, platformEntry), files
		for name, text := range files {
			r.otherTools = r.otherTools || !made.isWhole() ||
				compilerLine.FindString(text) != compilerLine.FindString(readText(name))
		}
	default:
		r.entries[platformEntry], r.odd = state.Entry{Given: true}, append(r.odd, platformEntry)
	}
}
