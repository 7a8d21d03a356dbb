package replay

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

var (
	// fromVariable matches the options that Meson may take from variables. It records all others that the user gives.
	fromVariable = lazy.Regexp(`^(build\.)?(\w+_args|pkg_config_path|cmake_prefix_path)$`)
	// launcherPath matches what Meson reports by its path, and knows for a launcher only by its name.
	launcherPath = lazy.Regexp(`^\S*/(s?ccache )`)

	// unknownOptions matches the complaint about options that the user once gave, and the project no longer has.
	unknownOptions = lazy.Regexp(`Unknown options?: "([\w:., -]+)"`)

	mesonVariables = map[string]string{
		"c compiler": "CC", "cpp compiler": "CXX", "fortran compiler": "FC", "objc compiler": "OBJC",
		"objcpp compiler": "OBJCXX", "rust compiler": "RUSTC", "c_args": "CFLAGS", "cpp_args": "CXXFLAGS",
		"c_link_args": "LDFLAGS", "cpp_link_args": "LDFLAGS",
	}
)

func newMeson(command string) *Generator {
	return &Generator{
		Cache:  "meson-private/coredata.dat",
		Files:  []string{"meson-private/*.dat", "meson-info/*.json"},
		Needs:  []string{"meson-private/coredata.dat", "meson-private/cmd_line.txt", "meson-private/*.ini"},
		Advice: func(Settings, Options, []string) string { return "run meson setup --wipe with your variables" },
		Opaque: true, Read: readMeson, Ways: mesonWays, command: command,
		firstDir: "meson-private", first: "meson-private/meson.lock", firstEnd: "meson-private/install.dat",
	}
}

// WithoutUnknown takes the output of a replay that has failed. It returns lines for the shell that have the next one go
// without the options which Meson has refused, or "".
func WithoutUnknown(output string) (lines string) {
	if match := unknownOptions().FindStringSubmatch(output); match != nil {
		for name := range strings.SplitSeq(match[1], ", ") {
			lines += "sed -i '/^" + name + " = /d' meson-private/cmd_line.txt\n"
		}
	}
	return lines
}

func readMeson(locate func(string) string) Settings {
	var (
		options []struct {
			Name, Section string
			Value         json.RawMessage
		}
		dependencies []struct{ Name, Version string }
		targets      []struct {
			Sources []struct {
				Language string
				Compiler []string
			} `json:"target_sources"`
		}
	)
	subjects := map[string]any{"buildoptions": &options, "dependencies": &dependencies, "targets": &targets}
	for subject, into := range subjects {
		// A run that fails writes none of these.
		_ = json.Unmarshal([]byte(readText(locate("meson-info/intro-"+subject+".json"))), into)
	}
	all := Settings{}
	for _, option := range options {
		s := Setting{Kind: Answer, Value: string(option.Value)}
		if option.Section != "user" && fromVariable().MatchString(option.Name) {
			s.Kind = Choice
		}
		all[option.Name] = s
	}
	maps.DeleteFunc(all, func(name string, s Setting) bool { // unless it builds for another machine, these are copies
		host, isCopy := strings.CutPrefix(name, "build.")
		return isCopy && all[host] == s
	})
	for _, dependency := range dependencies {
		all["dependency "+dependency.Name] = Setting{Kind: Answer, Value: dependency.Version}
	}
	for _, target := range targets {
		for _, sources := range target.Sources {
			if name := sources.Language + " compiler"; mesonVariables[name] != "" {
				all[name] = Setting{Kind: Compiler, Value: launcherPath().ReplaceAllString(strings.Join(sources.Compiler, " "), "$1")}
			}
		}
	}
	return all
}

func mesonWays(name string, have, _ Settings) []Option {
	s, variable := have[name], mesonVariables[name]
	words := func(name string) (list []string) {
		_ = json.Unmarshal([]byte(have[name].Value), &list) // then the variable does not give the setting
		for i := range list {
			list[i] = manifest.ShellQuote(list[i])
		}
		return list
	}
	argument := Option{Argument: "-D" + name + "=" + s.Value}
	switch {
	case s.Kind == Answer:
		return nil
	case s.Kind == Compiler:
		return []Option{{Variable: variable + "=" + s.Value}}
	case variable == "":
		return []Option{argument}
	}
	own := words(name)
	if language, links := strings.CutSuffix(name, "_link_args"); links { // these end with the compiler's
		compiles := words(language + "_args")
		if start := len(own) - len(compiles); start >= 0 && slices.Equal(own[start:], compiles) {
			own = own[:start]
		}
	}
	return []Option{{Variable: variable + "=" + strings.Join(own, " ")}, argument}
}
