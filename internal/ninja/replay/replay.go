// Package replay knows how to configure a CMake or Meson project again in an empty build directory.
//
// Both generators keep the user's options, the project's defaults and the answers of probes together, and never ask
// again. So a fresh build directory is defined by a replay: a first run with the recorded options and variables.
// A setting is recorded as an option only if nothing but the user can have caused it, or the command was seen.
package replay

import (
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// A Kind says who can have made a setting. Choose tries them in this order, since later ones follow from earlier ones.
type Kind int

// The kinds of settings.
const (
	Given     Kind = iota // it has no type, so no declaration has made it
	Toolchain             // these three may be the user's or defaults
	Compiler
	Choice
	Answer // what the generator has found out or noted
)

// A Setting is a value that a generator keeps from one run to the next.
type Setting struct {
	Kind        Kind
	Type, Value string
}

// Settings go by their names.
type Settings map[string]Setting

// Agree reports whether other has a setting as s does. An answer counts only if the generator itself has noted it.
func (s Settings) Agree(other Settings, name string) bool {
	theirs, exists := other[name]
	return exists && s[name].Value == theirs.Value && (s[name].Kind == Answer) == (theirs.Kind == Answer)
}

// Differing returns the names of the settings that other lacks or has otherwise.
func (s Settings) Differing(other Settings) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return s.Agree(other, name) })
}

// An Option is one way to give a setting to a first run: as an argument, as a variable in the form NAME=VALUE, or by the
// directory in which it starts.
type Option struct {
	Directory string `json:"directory,omitempty"`
	Argument  string `json:"argument,omitempty"`
	Variable  string `json:"variable,omitempty"`
	// Default is set if the value may be a default that holds the time. It is that default while the clock stands.
	Default string `json:"default,omitempty"`
}

// Options go by the names of their settings.
type Options map[string]Option

// From returns the options of a run that starts in a directory, where CMake then starts the project's programs.
func (o Options) From(dir string) Options {
	o = maps.Clone(o)
	o["the working directory"] = Option{Directory: dir}
	return o
}

// Without returns all options but some.
func (o Options) Without(names ...string) Options {
	o = maps.Clone(o)
	maps.DeleteFunc(o, func(name string, _ Option) bool { return slices.Contains(names, name) })
	return o
}

// A Generator is CMake or Meson. Paths are relative to the build directory, and may be patterns.
type Generator struct {
	// Cache is the file with the settings, and Files are all that go with it.
	Cache string
	Files []string
	// Needs are the files that hold the options which the generator records itself. A replay gets them.
	Needs []string
	// Sources is the directory from which users often start it, if that can matter.
	Sources string
	// Opaque says that it keeps more answers than Read shows.
	Opaque bool
	// Advice tells the user how to drop some settings.
	Advice func(have Settings, given Options, names []string) string

	// Read takes a function that says where a file of the build directory is.
	Read func(locate func(string) string) Settings
	// Ways returns the options that may turn the setting of a fresh run into the user's, the safest first. A variable is
	// safer than an argument, which would hide a later change of the project's default.
	Ways func(name string, have, fresh Settings) []Option

	command  string // arguments can follow
	firstDir string // is made anew by each first run
	first    string // is created as the first run begins
	firstEnd string // is created as the first run ends
}

// Find returns the generator that a command regenerates a build directory with, or nil if it is neither.
func Find(dir, regenerate string) *Generator {
	if program, dirs, found := strings.Cut(regenerate, " --internal regenerate "); found {
		return newMeson(program + " setup --wipe " + dirs)
	} else if strings.Contains(regenerate, "cmake") {
		return newCMake(dir)
	}
	return nil
}

// Command returns the lines for the shell that make a first run.
func (g *Generator) Command(options Options) string {
	variables, command := "", g.command
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if option := options[name]; option.Variable != "" {
			variables += "export " + manifest.ShellQuote(option.Variable) + "\n"
		} else if option.Directory != "" {
			variables += "cd " + manifest.ShellQuote(option.Directory) + "\n"
		} else {
			command += " " + manifest.ShellQuote(option.Argument)
		}
	}
	return variables + command
}

// readText returns "" for a file that is missing.
func readText(name string) string {
	text, _ := os.ReadFile(name)
	return string(text)
}
