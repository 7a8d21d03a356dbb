package command

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
)

// A Tool is a kind of program whose whole effect is known.
type Tool uint8

// The tools.
const (
	Builtin  Tool = iota + 1 // the shell's : and true
	Driver                   // GCC or Clang
	Archiver                 // ar and ranlib
	FileTool                 // a few of the GNU core utilities
	CMake                    // a few commands of cmake -E
	Declared                 // anything that the project vouches for
)

// maxResponseDepth bounds response files that name others.
const maxResponseDepth = 8

var (
	drivers   = set("gcc g++ cc c++ gfortran f95 clang clang++")
	fileTools = set("cat cp ln rm touch")
	// launchers give what the compiler after them would.
	launchers = set("ccache sccache distcc icecc")
)

// A Job is a command that may run on the cluster.
type Job struct {
	Calls []Call
	Text  string
	// Reads and Writes are the files that it names, as it spells them. It may read and write others.
	Reads, Writes []string
	// Owns are those that it makes or removes with no regard to what they held. They must be outputs of its edge.
	Owns []string
	// Spares are those of Owns whose old bytes it would add to or leave, where a step starts from none.
	Spares []string
	// Copies says that its outputs may be text that a compile includes, and may get the modes of its inputs.
	Copies bool
	// Opaque says that a path that it is given, or its working directory, may reach an output in a form that no search finds.
	Opaque bool

	linked bool // it has made a link, through which touch would reach a file that is not its own
}

// A Reader gives Understand what it needs to know of the user's machine.
type Reader interface {
	// Program returns the file, with no link in its path, that the shell runs for a word. It is "" if the build makes that, or there is none.
	Program(word string) string
	// KeepsLaunchers reports whether a compiler cache may give other outputs than the compiler after it.
	KeepsLaunchers() bool
	// ReadFile reads a response file.
	ReadFile(name string) (string, error)
}

// Understand returns the Job for a command, or an error that says which part of it is not understood.
func Understand(text string, reader Reader) (*Job, error) {
	j := &Job{Calls: Parse(text)}
	if j.Calls == nil {
		return nil, errors.New("it is a shell script")
	}
	for i := range j.Calls {
		if err := j.understand(&j.Calls[i], reader); err != nil {
			return nil, err
		}
	}
	j.Text = joinCalls(j.Calls)
	return j, nil
}

// ToolName returns the name of a program without a target or a version, so "gcc" for /usr/bin/x86_64-linux-gnu-gcc-12.
func ToolName(program string) string {
	name := path.Base(program)
	if dash := strings.LastIndexByte(name, '-'); dash > 0 && strings.Trim(name[dash+1:], ".0123456789") == "" {
		name = name[:dash]
	}
	return name[strings.LastIndexByte(name, '-')+1:]
}

// IsDriver reports whether a program has the name of a compiler.
func IsDriver(program string) bool { return drivers[ToolName(program)] }

// WithoutLaunchers drops compiler caches from a command. They would hide what the compiler looks at.
func WithoutLaunchers(text string) string {
	calls, dropped := Parse(text), false
	for i := range calls {
		dropped = calls[i].dropLauncher() || dropped
	}
	if !dropped {
		return text
	}
	return joinCalls(calls)
}

func (c *Call) dropLauncher() bool {
	has := len(c.Words) > 1 && launchers[path.Base(c.Words[0])] && drivers[ToolName(c.Words[1])]
	if has {
		c.Words = c.Words[1:]
	}
	return has
}

func (j *Job) understand(call *Call, reader Reader) (err error) {
	if !reader.KeepsLaunchers() {
		call.dropLauncher()
	}
	word, arguments := call.Words[0], call.Words[1:]
	if call.Output != "" {
		j.Owns = append(j.Owns, call.Output)
	}
	if word == ":" || word == "true" {
		call.Tool = Builtin
		return nil
	}
	name := ToolName(reader.Program(word))
	var understood bool
	switch {
	case drivers[name]:
		call.Tool, call.Compiler = Driver, &Compiler{Clang: strings.HasPrefix(name, "clang"), job: j}
		if arguments, err = j.expand(arguments, reader, 0); err != nil {
			return err
		}
		return call.Compiler.read(word, arguments)
	case name == "ar" || name == "ranlib":
		if arguments, err = j.expand(arguments, reader, 0); err != nil {
			return err
		}
		call.Tool, understood = Archiver, j.archives(ToolName(word), arguments)
	case name == "cmake":
		call.Tool, understood = CMake, len(arguments) > 1 && arguments[0] == "-E" && j.cmake(arguments[1], arguments[2:])
	case fileTools[name]:
		call.Tool, understood = FileTool, j.fileTool(name, arguments)
	default:
		return fmt.Errorf("it runs %s", word)
	}
	if !understood {
		return fmt.Errorf("this use of %s is not understood", word)
	}
	return nil
}

// expand puts the words of each response file in its place.
func (j *Job) expand(words []string, reader Reader, depth int) (expanded []string, _ error) {
	for _, word := range words {
		name, isFile := strings.CutPrefix(word, "@")
		if !isFile {
			expanded = append(expanded, word)
			continue
		}
		text, err := reader.ReadFile(name)
		if err != nil {
			return nil, err
		}
		inside, ok := splitResponse(text)
		if !ok || depth == maxResponseDepth {
			return nil, fmt.Errorf("its response file %s is not understood", name)
		}
		if inside, err = j.expand(inside, reader, depth+1); err != nil {
			return nil, err
		}
		expanded, j.Reads = append(expanded, inside...), append(j.Reads, name)
	}
	return expanded, nil
}

// operands returns the words that are no flags, unless there is a flag that is not among known.
func operands(words []string, known ...string) (files []string, ok bool) {
	files = slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(known, word) })
	return files, len(files) > 0 && !slices.ContainsFunc(files, func(word string) bool { return strings.HasPrefix(word, "-") })
}

func (j *Job) archives(name string, words []string) bool {
	if name != "ranlib" {
		// Quickly append, or replace; quietly; with an index or none; with no times; thin.
		if len(words) == 0 || strings.Trim(words[0], "-qrcsSDT") != "" || !strings.ContainsAny(words[0], "qrs") {
			return false
		}
		words = words[1:]
	}
	files, ok := operands(words, "-D", "--thin")
	if ok {
		j.spare(files[0])
		j.Owns, j.Reads = append(j.Owns, files[0]), append(j.Reads, files[1:]...)
	}
	return ok && (name != "ranlib" || len(files) == 1)
}

// spare passes over the files that an earlier call has made or removed.
func (j *Job) spare(files ...string) {
	for _, file := range files {
		if !slices.Contains(j.Owns, file) {
			j.Spares = append(j.Spares, file)
		}
	}
}

func (j *Job) fileTool(name string, words []string) bool {
	flags := map[string][]string{"cp": {"-f"}, "rm": {"-f"}, "ln": {"-s", "-f", "-n", "-sf", "-fs", "-sfn", "-snf"}}
	files, ok := operands(words, flags[name]...)
	switch {
	case !ok || name == "touch" && j.linked:
		return false
	case name == "cat":
		j.Reads, j.Copies = append(j.Reads, files...), true
	case name == "touch":
		j.spare(files...)
		fallthrough
	case name == "rm":
		j.Owns = append(j.Owns, files...)
	case len(files) != 2:
		return false
	case name == "cp":
		j.Reads, j.Owns, j.Copies = append(j.Reads, files[0]), append(j.Owns, files[1]), true
	default: // a hard link shares more than bytes
		has := func(flag string) bool {
			return slices.ContainsFunc(words, func(word string) bool {
				return strings.HasPrefix(word, "-") && strings.Contains(word, flag)
			})
		}
		if !has("f") {
			j.spare(files[1])
		}
		j.Owns, j.Copies, j.linked = append(j.Owns, files[1]), true, true
		return has("s")
	}
	return ok
}

func (j *Job) cmake(command string, words []string) bool {
	switch command {
	case "rm", "remove":
		return j.fileTool("rm", words)
	case "touch":
		return j.fileTool("touch", words)
	case "cmake_symlink_library", "cmake_symlink_executable":
		files, ok := operands(words)
		for _, file := range files {
			if file != files[0] {
				j.Owns, j.linked = append(j.Owns, file), true
			}
		}
		return ok
	case "cmake_ninja_depends": // lists the modules that a Fortran source uses and makes
		for _, word := range words {
			switch flag, file, _ := strings.Cut(word, "="); flag {
			case "--tdi", "--pp", "--src":
				j.Reads = append(j.Reads, file)
			case "--dep", "--ddi", "--out":
				j.Writes = append(j.Writes, file)
			case "--lang", "--obj", "--src-orig":
			default:
				return false
			}
		}
		j.Opaque = true
		return true
	}
	return false
}

// Compiles reports whether the job has a compiler read a source.
func (j *Job) Compiles() bool {
	return slices.ContainsFunc(j.Calls, func(call Call) bool { return call.Compiler != nil && len(call.Compiler.Sources) > 0 })
}

// Links reports whether the job makes a program or a shared library.
func (j *Job) Links() bool {
	return slices.ContainsFunc(j.Calls, func(call Call) bool { return call.Compiler != nil && call.Compiler.Links })
}
