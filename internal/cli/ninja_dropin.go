//go:build linux && !portable

package cli

// "quarry ninja" can be CMake's CMAKE_MAKE_PROGRAM or Meson's NINJA. They also call on ninja for what
// is no build of the project, and this file leaves that to the real one.

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/quarrylabs/quarry/internal/ninja"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/safe"
)

// ninjaVersion is the newest whose manifests and logs are understood.
const ninjaVersion = "1.13.0"

// leaveToNinja reports whether the arguments are for real ninja. If there is one, it then takes the place of this process.
func leaveToNinja(args []string, stdout, stderr io.Writer) (code int, handled bool) {
	// What follows a tool's name is that tool's.
	end := slices.IndexFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "-t") || strings.HasPrefix(arg, "--tool") })
	own, targets := args, []string(nil)
	if end >= 0 {
		if end++; args[end-1] == "-t" || args[end-1] == "--tool" {
			end = min(end+1, len(args))
		}
		own, targets = args[:end], args[end:]
	}
	flags := newNinjaCommand().Flags()
	if flags.SetOutput(io.Discard); flags.Parse(own) != nil || flags.Changed("json") {
		return 0, false
	}
	value := func(name string) string { return flags.Lookup(name).Value.String() }
	modes, _ := flags.GetStringArray("debug") // the flag is of that type
	debugs := slices.ContainsFunc(modes, func(mode string) bool { return mode != "explain" })
	// A build within an edge, such as ExternalProject's, is observed as a part of that edge.
	if !flags.Changed("tool") && !flags.Changed("version") && !debugs && !isCMakeCheck(flags) && (flags.Changed("recipe") || !local.IsObserved()) {
		return 0, false
	}
	var err error
	if tool := value("tool"); tool == "restat" || tool == "compdb" { // with which CMake and Meson end a configuration
		if err := ninja.NoteConfiguration(value("directory")); err != nil {
			_, _ = fmt.Fprintln(stderr, "quarry: warning: the options have not been recorded:", safe.Text(err.Error()))
		}
	}
	switch real, tool := findRealNinja(), value("tool"); {
	case real != "":
		err = syscall.Exec(real, append([]string{"ninja"}, slices.DeleteFunc(args, func(arg string) bool { return arg == "--local" })...), os.Environ())
	case flags.Changed("version"):
		_, err = fmt.Fprintln(stdout, ninjaVersion)
	case tool == "commands":
		err = printCommands(stdout, value("directory"), value("file"), targets)
	case tool == "restat" || tool == "recompact" || tool == "cleandead": // they only tidy up for ninja
	case tool != "" || debugs:
		err = fmt.Errorf("%s needs ninja itself, which is not on the PATH", strings.Join(own, " "))
	default:
		return 0, false
	}
	if err != nil {
		_, _ = fmt.Fprintln(stderr, "quarry:", safe.Text(err.Error()))
		return exitUsage, true
	}
	return 0, true
}

// isCMakeCheck knows the projects of CMake's try_compile, which takes any failure, also the cluster's, for the answer "no".
// Unlike others, they have no description of the system of their own.
func isCMakeCheck(flags *pflag.FlagSet) bool {
	if flags.NArg() == 1 && strings.HasPrefix(flags.Arg(0), "cmTC_") {
		return true
	}
	files := os.DirFS(flags.Lookup("directory").Value.String() + "/CMakeFiles")
	if _, err := fs.Stat(files, "cmake.check_cache"); err != nil || flags.Changed("recipe") || flags.Changed("json") {
		return false
	}
	described, _ := fs.Glob(files, "[0-9]*/CMakeSystem.cmake") // the pattern is sound
	return len(described) == 0
}

// findRealNinja passes over scripts and links that lead back here.
func findRealNinja() string {
	self, _ := os.Stat("/proc/self/exe") // without it, nothing is the same file
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		for _, name := range []string{"ninja", "ninja-build"} {
			program := filepath.Join(dir, name)
			if info, err := os.Stat(program); err != nil || os.SameFile(info, self) {
				continue
			}
			if file, err := elf.Open(program); err == nil {
				_ = file.Close()
				return program
			}
		}
	}
	return ""
}

func printCommands(out io.Writer, dir, file string, names []string) error {
	if err := os.Chdir(dir); err != nil {
		return err
	}
	graph, err := manifest.Load(file, os.ReadFile)
	if err != nil {
		return err
	}
	targets, err := graph.Targets(names)
	if err != nil {
		return err
	}
	commands, err := graph.Commands(targets)
	for i := 0; i < len(commands) && err == nil; i++ {
		_, err = fmt.Fprintln(out, commands[i])
	}
	return err
}

// isLockedByCaller reports whether this command was started by an edge of the one that holds a lock, as "meson test" does. That one waits meanwhile.
func isLockedByCaller(lockFile string) bool {
	text, _ := os.ReadFile(lockFile) // without one, nobody holds it
	return slices.ContainsFunc(slices.Collect(local.Ancestors), func(pid string) bool { return describeProcess(pid) == strings.TrimSpace(string(text)) })
}

// signLock tells the commands that this one starts who holds a lock.
func signLock(lock *os.File) error {
	_, err := lock.WriteAt(fmt.Appendf(nil, "%-80s", describeProcess(strconv.Itoa(os.Getpid()))), 0)
	return err
}

// describeProcess tells a process from one that has had its id, or has that in a container.
func describeProcess(pid string) string {
	const startField = 19 // after the name
	space, _ := os.Readlink("/proc/self/ns/pid")
	stat, _ := os.ReadFile("/proc/" + pid + "/stat") // one that has ended holds no lock
	if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) > startField {
		return pid + " " + space + " " + fields[startField]
	}
	return pid + " " + space
}
