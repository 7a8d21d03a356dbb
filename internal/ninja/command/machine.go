package command

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// Nothing is at these paths. That a step looked there tells what it was doing.
const (
	// PathProbe leads a step's PATH, so it gets a look for each program that is sought by name.
	PathProbe = "/.quarry/path"
	// ClockProbe is a step's time zone, which the C library opens to turn a time into a date.
	ClockProbe = "/.quarry/clock"
)

var (
	// passed are the variables of the tools that are understood. Every step gets them.
	passed = set(`CPATH C_INCLUDE_PATH CPLUS_INCLUDE_PATH OBJC_INCLUDE_PATH LIBRARY_PATH LPATH COMPILER_PATH GCC_EXEC_PREFIX GCC_COLORS GCC_URLS
		LD_LIBRARY_PATH LD_RUN_PATH LDEMULATION GNUTARGET SOURCE_DATE_EPOCH POSIXLY_CORRECT`)
	// reserved begin the names of all other variables that the manuals of those tools, and of the loader, give a meaning.
	reserved = strings.Fields(`GCC_ CCC_ CLANG_ COLLECT_ LD_ LLD_ MOLD_ DEPENDENCIES_OUTPUT SUNPRO_DEPENDENCIES OBJCPLUS_ RC_DEBUG_
		CC_PRINT_ CC_LOG_ SDKROOT AS_SECURE_ BINUTILS_ ZERO_AR_DATE FORCE_CLANG_ LLVM_OVERRIDE_ GCONV_PATH CXX_MODULE_MAPPER`)
	// helpers are the programs that a driver or a step's script may seek by name.
	helpers = []string{"as", "ld", "grep", "sed", "rm"}
)

// A Machine is the user's environment, as far as it bears on a Job. It is safe for concurrent use.
type Machine struct {
	// Env is what every step gets beside PATH.
	Env map[string]string
	// Objection, if set, names a variable or a limit because of which no Job may run on the cluster.
	Objection error
	// KeepsLaunchers says that ccache is set up to change a command, and so cannot be dropped from it.
	KeepsLaunchers bool

	dir   string
	path  []string
	found sync.Map // by word
}

// NewMachine takes the build directory, and an environment in the form of os.Environ.
func NewMachine(dir string, environ []string) *Machine {
	env := map[string]string{"TZ": ":" + ClockProbe, "LANG": "C"} // another locale would be read from files
	m := &Machine{Env: env, dir: dir, KeepsLaunchers: ccacheRewrites()}
	if _, err := unix.Getxattr(dir, "system.posix_acl_default", nil); err == nil { // each tool then has its own way with modes
		m.Objection = errors.New("the build directory has a default ACL")
	}
	for i, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA, unix.RLIMIT_FSIZE, unix.RLIMIT_CPU} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil && limit.Cur != unix.RLIM_INFINITY {
			m.Objection = fmt.Errorf("ulimit -%c is set", "vdft"[i])
		}
	}
	for _, variable := range environ {
		switch name, value, _ := strings.Cut(variable, "="); {
		case name == "PATH":
			m.path = filepath.SplitList(value)
		case passed[name] || name == "PWD" && value != dir && isSameFile(value, dir): // the shell keeps such a spelling
			if m.Env[name] = value; !utf8.ValidString(value) { // a recipe is JSON
				m.Objection = fmt.Errorf("$%s is not UTF-8", name)
			}
		case HasAnyPrefix(name, reserved...) && value != "":
			m.Objection = fmt.Errorf("$%s is set", name)
		}
	}
	return m
}

// rewriting matches those of ccache's settings that change the compiler or its arguments.
var rewriting = lazy.Regexp(`(?m)^\s*(base_dir|compiler|path|prefix_command|prefix_command_cpp|umask)[ \t]*=[ \t]*\S`)

func ccacheRewrites() bool {
	if os.Getenv("CCACHE_DISABLE") != "" {
		return false
	}
	home := os.Getenv("HOME")
	for _, file := range []string{
		os.Getenv("CCACHE_CONFIGPATH"), cmp.Or(os.Getenv("CCACHE_DIR"), home+"/.ccache") + "/ccache.conf",
		cmp.Or(os.Getenv("XDG_CONFIG_HOME"), home+"/.config") + "/ccache/ccache.conf", "/etc/ccache.conf",
	} {
		if text, _ := os.ReadFile(file); rewriting().Match(text) { // most are absent
			return true
		}
	}
	return slices.ContainsFunc(strings.Fields("BASEDIR COMPILER CC PATH PREFIX PREFIX_CPP UMASK"), func(name string) bool { return os.Getenv("CCACHE_"+name) != "" })
}

func isSameFile(one, other string) bool {
	a, errA := os.Stat(one)
	b, errB := os.Stat(other)
	return errA == nil && errB == nil && os.SameFile(a, b)
}

// FindNow returns the path by which the user's shell runs a word, or "".
func (m *Machine) FindNow(word string) string { return m.Search(m.path, word) }

// Find is FindNow as of its first use for a word.
func (m *Machine) Find(word string) string {
	found, known := m.found.Load(word)
	if !known {
		found = m.FindNow(word)
		m.found.Store(word, found)
	}
	program, _ := found.(string)
	return program
}

// Search is Find in other directories. It passes over ccache's stand-ins for compilers.
func (m *Machine) Search(dirs []string, word string) string {
	if strings.Contains(word, "/") {
		return word
	}
	for _, dir := range dirs {
		program := path.Join(dir, word)
		if !path.IsAbs(dir) {
			program = "./" + program
		}
		if info, err := os.Stat(m.Absolute(program)); err == nil && !info.IsDir() && info.Mode()&0o111 != 0 && (path.Base(dir) != "ccache" || m.KeepsLaunchers) {
			return program
		}
	}
	return ""
}

// Absolute returns a path that a command spells, as it is seen from anywhere.
func (m *Machine) Absolute(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return m.dir + "/" + name
}

// Path returns the part of the user's PATH that a job needs. The rest differs between users, and would keep them from sharing.
func (m *Machine) Path(j *Job) []string {
	needed := map[string]bool{}
	for _, word := range helpers {
		needed[path.Dir(m.Find(word))] = true
	}
	for _, call := range j.Calls {
		if word := call.Words[0]; !strings.Contains(word, "/") {
			needed[path.Dir(m.Find(word))] = true
		}
	}
	dirs := []string{PathProbe}
	for _, dir := range m.path {
		if needed[path.Clean(dir)] && path.IsAbs(dir) && utf8.ValidString(dir) && !slices.Contains(dirs, dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}
