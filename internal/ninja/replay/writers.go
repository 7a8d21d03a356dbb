package replay

// A value in CMake's cache may be left from a run whose options or files nobody knows, and no replay can try them all.
// This file reads a project to rule that out. Wherever it cannot, the answer is that the project may have set the value.

import (
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

var (
	// writingCommand matches the start of each command that can give a setting a value, or have other scripts run.
	writingCommand = lazy.Regexp(`(?im)^[ \t]*(set|option|cmake_dependent_option|set_property|get_filename_component|` +
		`find_\w+|list|include|add_subdirectory|subdirs|cmake_language|load_cache|FetchContent_MakeAvailable)[ \t]*\(`)
	// ownPath matches a module's name, and a path that surely leads to scripts below the sources.
	ownPath = lazy.Regexp(`^(\$\{(CMAKE_(CURRENT_)?SOURCE_DIR|CMAKE_CURRENT_LIST_DIR|PROJECT_SOURCE_DIR|` +
		`CMAKE_MODULE_PATH)\}|[\w-]+)(/[\w-]+)*/?(\.cmake)?$`)
	// cmakeWord matches a comment, an argument or a parenthesis.
	cmakeWord  = lazy.Regexp(`^\s*(?:#\[=*\[(?s:.*?)\]=*\]|#.*|"((?s:\\.|[^"\\])*)"|(\[=*\[(?s:.*?)\]=*\]|[()]|(?:\\.|[^\s()#"])+))`)
	nameBeside = lazy.Regexp(`(?:(?:\.\.|HOME\}|~)/)+([^\s/"()]+)`)
	// computed matches the part of an argument that is not known by reading it.
	computed = lazy.Regexp(`(?s)^\[=*\[.*|\\.*|\$\w*\{.*\}`)
)

const anything = "${}"

// unread stands for the commands of a script that cannot be found by reading.
var unread = writer{name: anything, value: anything}

// A writer is a command that may give a setting a value.
type writer struct {
	name, value string
	isSwitch    bool // it has stored the value as ON or OFF
}

// Scripts are those of a project, whether its last run reached them or not.
type Scripts struct {
	writers []writer
	beside  []string // the names that they spell in the home, or above a directory
}

// ReadScripts reads all of CMake's scripts below the sources, and those among the other files that a run has read.
// Those are complete if no other run has been since the last check.
func ReadScripts(have Settings, read []string, complete bool) (all Scripts) {
	top := have["CMAKE_HOME_DIRECTORY"].Value + "/"
	_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil: // what cannot be read has set nothing
		case complete, entry.IsDir() && (entry.Name() == ".git" || name != top && find(name, cmakeCache) != ""):
			return fs.SkipDir
		case IsScript(name):
			read = append(read, name)
		case entry.Type() == fs.ModeSymlink && find(name, "*.cmake")+find(name, "CMakeLists.txt") != "":
			all.writers = append(all.writers, unread)
		}
		return nil
	})
	// A package that has been found, like the user's own modules, has scripts elsewhere.
	isKnown := func(spelled string) bool {
		return complete || ownPath().MatchString(spelled) && have["CMAKE_MODULE_PATH"].Value == "" &&
			!path.IsAbs(have[spelled+"_DIR"].Value)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(read))) {
		// Of CMake's own modules, only a search has an answer that the project's options may have changed.
		if isModule := strings.HasPrefix(name, have["CMAKE_ROOT"].Value+"/"); !IsScript(name) ||
			strings.Contains(name, "/CMakeFiles/") {
			continue
		} else if !isModule {
			text := readText(name)
			all.writers = append(all.writers, writersIn(text, isKnown)...)
			for _, match := range nameBeside().FindAllStringSubmatch(text, -1) {
				all.beside = append(all.beside, match[1])
			}
		} else if strings.HasPrefix(path.Base(name), "Find") {
			all.writers = append(all.writers, slices.DeleteFunc(writersIn(readText(name), isKnown), func(w writer) bool {
				return computed().MatchString(w.name)
			})...)
		}
	}
	return all
}

// IsScript reports whether a file is one of CMake's, by its name.
func IsScript(name string) bool {
	return path.Base(name) == "CMakeLists.txt" || path.Ext(name) == ".cmake"
}

// writersIn takes a function that says whether all the scripts of a path, a module or a package are read.
func writersIn(text string, isKnown func(string) bool) (writers []writer) {
	follow := func(names ...string) {
		if slices.ContainsFunc(names, func(name string) bool { return !isKnown(name) }) {
			writers = append(writers, unread)
		}
	}
	for _, at := range writingCommand().FindAllStringSubmatchIndex(text, -1) {
		args := argumentsAt(text[at[1]:])
		if len(args) == 0 {
			continue
		}
		cache := slices.Index(args, "CACHE")
		switch command := strings.ToLower(text[at[2]:at[3]]); {
		case command == "cmake_language" || command == "load_cache":
			writers = append(writers, unread)
		case command == "fetchcontent_makeavailable":
			follow(anything)
		case command == "include" || command == "add_subdirectory":
			follow(args[0])
		case command == "subdirs" || slices.Contains(args[:min(2, len(args))], "CMAKE_MODULE_PATH"):
			follow(args...)
		case command == "set" && cache > 0:
			if value := strings.Join(args[1:cache], ";"); value != "${"+args[0]+"}" {
				writers = append(writers, writer{name: args[0], value: value})
			}
		case command == "option" || command == "cmake_dependent_option":
			writers = append(writers, writer{name: args[0], value: append(args, "", "")[2], isSwitch: true})
		case command == "set_property" && cache == 0 && slices.Contains(args, "VALUE"):
			for _, name := range args[1:max(1, slices.Index(args, "PROPERTY"))] {
				writers = append(writers, writer{name: name, value: anything})
			}
		case command == "find_package":
			follow(args[0])
			writers = append(writers, writer{name: args[0] + "_DIR", value: "/" + anything})
		case strings.HasPrefix(command, "find_"):
			writers = append(writers, writer{name: args[0], value: "/" + anything}, writer{name: args[0], value: anything + "-NOTFOUND"})
		case command == "get_filename_component" && cache > 0:
			writers = append(writers, writer{name: args[0], value: anything})
		}
	}
	return writers
}

// argumentsAt takes the text after a command's opening parenthesis.
func argumentsAt(text string) (args []string) {
	for depth := 1; ; {
		match := cmakeWord().FindStringSubmatch(text)
		if match == nil {
			return args
		}
		switch text = text[len(match[0]):]; {
		case match[2] == "(":
			depth++
		case match[2] == ")":
			if depth--; depth == 0 {
				return args
			}
		case strings.TrimSpace(match[0])[0] != '#':
			args = append(args, match[1]+match[2])
		}
	}
}

// Name reports whether the project itself may look for a file in the home, or above its sources.
func (all Scripts) Name(file string) bool { return slices.Contains(all.beside, path.Base(file)) }

// MayGive reports whether some run of the project could give a setting a value.
func (all Scripts) MayGive(name, value string) bool {
	return slices.ContainsFunc(all.writers, func(w writer) bool {
		if w.isSwitch && !computed().MatchString(w.value) {
			return mayBe(w.name, name) && isOn(w.value) == isOn(value)
		}
		return mayBe(w.name, name) && mayBe(w.value, value) && (!w.isSwitch || value == "ON" || value == "OFF")
	})
}

func mayBe(argument, text string) bool {
	at := computed().FindStringIndex(argument)
	if at == nil {
		return argument == text
	}
	rest, begins := strings.CutPrefix(text, argument[:at[0]])
	return begins && (strings.HasSuffix(rest, argument[at[1]:]) || computed().MatchString(argument[at[1]:]))
}

func isOn(value string) bool {
	return slices.Contains([]string{"1", "ON", "YES", "TRUE", "Y"}, strings.ToUpper(value))
}
