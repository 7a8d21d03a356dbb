package ninja

// Meson notes which options the user gave, so "meson setup --wipe" shows what a fresh build directory would have.

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const (
	mesonCache = "meson-private/coredata.dat"
	// mesonEntry stands for all of that file, in a message too.
	mesonEntry = "defaults, checks or dependencies"
)

var (
	// optionFromVariable matches those that Meson takes from CFLAGS, PKG_CONFIG_PATH and the like, and does not note.
	optionFromVariable = regexp.MustCompile(`^(build\.)?(\w+_args|pkg_config_path|cmake_prefix_path)$`)
	// launcherPath matches what Meson reports by its path, and knows for a launcher only by its name.
	launcherPath      = regexp.MustCompile(`^\S*/(s?ccache )`)
	compilerVariables = map[string]string{"c": "CC", "cpp": "CXX", "fortran": "FC", "objc": "OBJC", "objcpp": "OBJCXX"}
)

func (r *firstRun) askMeson(ctx context.Context) {
	r.file = r.pathOf(mesonCache)
	job := r.try.job
	job.Env = r.env
	before, after, found := strings.Cut(job.Text, " --internal regenerate ")
	if !found {
		return
	}
	// What variables may have given would override the project's defaults, so it comes second.
	for i, line := range []string{
		before + " setup --wipe " + after,
		"unset CFLAGS CXXFLAGS CPPFLAGS LDFLAGS PKG_CONFIG_PATH\n" + r.mesonCompilers() +
			before + " setup --wipe " + mesonOptions(r.pathOf) + after,
	} {
		own := state.Entry{Signature: signText(fmt.Sprint(i, readText(r.pathOf("meson-private/cmd_line.txt"))))}
		job.Text, r.obstacle, r.failed = line, "", nil
		made := r.run(ctx, job)
		locate := func(name string) string { return made.result.Locate(r.pathOf(name)) }
		if made == nil {
			continue
		} else if !made.isWhole() {
			r.failed = made
		} else if !r.differsFromTry(made) && (i > 0 || mesonOptions(locate) == mesonOptions(r.pathOf)) {
			r.entries[mesonEntry] = own
			for _, name := range mesonDependencies(r.pathOf) {
				r.entries[name] = own
			}
			return
		}
		if r.entries[mesonEntry] == own && r.steady && !r.userFoundMore(made, locate) {
			r.old, r.mended = []string{mesonEntry}, readText(made.result.Locate(r.file))
			return
		}
	}
	r.odd, r.entries[mesonEntry] = []string{mesonEntry}, state.Entry{Given: true}
}

// userFoundMore reports whether the difference from a first run may come from "meson setup --reconfigure" with other
// variables: nothing that a first run reads has changed, or the user has a dependency that none has ever found.
func (r *firstRun) userFoundMore(made *configuration, locate func(string) string) bool {
	found := mesonDependencies(locate)
	return len(r.changesTo(&r.state.FirstRun.Record)) == 0 ||
		made.isWhole() && !r.current && slices.ContainsFunc(mesonDependencies(r.pathOf), func(name string) bool {
			_, agreed := r.entries[name]
			return !agreed && !slices.Contains(found, name)
		})
}

func mesonDependencies(locate func(string) string) (names []string) {
	var dependencies []struct{ Name string }
	introspect(locate, "dependencies", &dependencies)
	for _, dependency := range dependencies {
		names = append(names, "dependency "+dependency.Name)
	}
	return names
}

// mesonOptions returns as arguments what variables may have given the user's first run.
func mesonOptions(locate func(string) string) (arguments string) {
	var options []struct {
		Name, Section string
		Value         json.RawMessage
	}
	introspect(locate, "buildoptions", &options)
	for _, option := range options {
		if option.Section != "user" && optionFromVariable.MatchString(option.Name) && string(option.Value) != "[]" {
			arguments += manifest.ShellQuote("-D"+option.Name+"="+string(option.Value)) + " "
		}
	}
	return arguments
}

// mesonCompilers returns lines for the shell that choose those of the user's first run.
func (r *firstRun) mesonCompilers() string {
	var targets []struct {
		Sources []struct {
			Language string
			Compiler []string
		} `json:"target_sources"`
	}
	introspect(r.pathOf, "targets", &targets)
	var lines []string
	for _, target := range targets {
		for _, sources := range target.Sources {
			name := compilerVariables[sources.Language]
			compiler := launcherPath.ReplaceAllString(strings.Join(sources.Compiler, " "), "$1")
			line := "export " + name + "=" + manifest.ShellQuote(compiler) + "\n"
			if name != "" && !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	return strings.Join(lines, "")
}

func introspect(locate func(string) string, subject string, into any) {
	// Without it the first run may differ, and the manifest is listed.
	_ = json.Unmarshal([]byte(readText(locate("meson-info/intro-"+subject+".json"))), into)
}
