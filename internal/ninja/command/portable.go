package command

import (
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// A Portability says whether a job's result can serve a checkout at another path. If Possible, it
// can unless an output holds the path, or Preprocess prints the path or one of Telltales.
type Portability struct {
	Possible bool
	// Preprocess prints all that the compiler proper reads. It is "" if that is told of no path.
	Preprocess string
	Telltales  []string
}

// The preprocessor leaves these to the compiler, which answers with the name of a file. Clang also names a
// lambda or an unnamed type after its file, so whatever spells out a type or a function may hold a path.
var (
	pathBuiltins       = []string{"__builtin_FILE", "__builtin_source_location"}
	clangTypeNames     = []string{"__PRETTY_FUNCTION__", "__FUNCSIG__", "__builtin_FUNCSIG", "__builtin_dump_struct"}
	clangFunctionNames = []string{"__func__", "__FUNCTION__", "__builtin_FUNCTION"} // only C++ has types in those
)

// A Checkout is where a job's files are.
type Checkout struct {
	Mounts []string
	// Holds reports whether a word spells one of the mounts.
	Holds func(word string) bool
	// HasToolchain says that a compiler has headers of its own in them.
	HasToolchain bool
	// Canonical are the directories that a compiler searches unasked, as it spells them.
	Canonical []string
	// KeepsDepfile says that ninja would leave a depfile of the job's on the disk.
	KeepsDepfile bool
}

func (c Checkout) isAbove(dir string) bool {
	return slices.ContainsFunc(c.Mounts, func(mount string) bool { return path.Clean(dir) != mount && step.Within(mount, path.Clean(dir)) })
}

// Portability judges the job.
func (j *Job) Portability(checkout Checkout) Portability {
	p := Portability{Possible: !j.Opaque}
	for _, call := range j.Calls {
		c := call.Compiler
		if c != nil && slices.ContainsFunc(slices.Concat(c.Includes, c.LibraryDirs, c.RunPaths), checkout.isAbove) {
			return Portability{} // what is found there by the checkout's name does not move with it
		}
		if c == nil || len(c.Sources) == 0 { // the linker and the rest copy a path as it is, or not at all
			continue
		}
		// GCC names a header there by its real path only where that is the shorter, which goes by the length of the checkout's.
		// The preprocessor shows either name, unless it is mapped, or only in a depfile.
		relative := slices.DeleteFunc(slices.Concat(c.Canonical, checkout.Canonical), path.IsAbs)
		measures := len(relative) > 0 && (len(c.Mapped) > 0 || checkout.KeepsDepfile && slices.Contains(c.Words, "-MD"))
		switch told := checkout.HasToolchain || len(relative) > 0 || slices.ContainsFunc(c.Words, checkout.Holds); {
		case measures || !c.mapsWholly(checkout) || c.garbles(checkout):
			return Portability{}
		case !told:
		case c.Links || len(j.Calls) > 1 || len(c.Sources) > 1 || j.Copies || c.IsFortran():
			return Portability{}
		default:
			p.Preprocess, p.Telltales = c.Preprocessing(), slices.Concat(pathBuiltins, relative)
			if c.Clang {
				p.Telltales = append(p.Telltales, clangTypeNames...)
			}
			if c.Clang && (c.Language != "" || path.Ext(c.Sources[0]) != ".c" || strings.Contains(c.Words[0], "++")) {
				p.Telltales = append(p.Telltales, clangFunctionNames...)
			}
		}
	}
	return p
}

// garbles reports whether the path is given in another way than to locate a file, or as a string.
// In a macro without quotes, for one, its parts could be macros themselves.
func (c *Compiler) garbles(checkout Checkout) bool {
	for i, word := range c.Words {
		if i > 0 && c.Words[i-1] == "-D" {
			word = "-D" + word
		}
		_, value, _ := strings.Cut(word, "=")
		switch {
		case !checkout.Holds(word) || !strings.HasPrefix(word, "-"):
		case strings.HasPrefix(word, "-D"):
			if !strings.HasPrefix(value, `"`) || strings.Count(value, `"`) != 2 || !strings.HasSuffix(value, `"`) {
				return true
			}
		case !HasAnyPrefix(word, "-I", "-i", "-o", "-M", "-B", "-L", "-Wl,", "-Wa,-I", "--sysroot") && !strings.Contains(word, "-prefix-map="):
			return true
		}
	}
	return false
}

// mapsWholly reports whether debug information, if there is any, loses each mount's path, and no map leaves a part of one.
func (c *Compiler) mapsWholly(checkout Checkout) bool {
	for _, mapping := range c.Mapped {
		_, old, _ := strings.Cut(mapping, "=")
		if !checkout.Holds(old) && (old == "" || path.IsAbs(old) || len(checkout.Mounts) > 1) {
			return false
		}
	}
	return !c.Debugs || !c.Links && !slices.ContainsFunc(checkout.Mounts, func(mount string) bool {
		return !slices.ContainsFunc(c.Mapped, func(mapping string) bool { return mapping == "-ffile-prefix-map="+mount })
	})
}

// MapsPaths reports whether the call is a compile that rewrites paths by how their text begins.
func (c Call) MapsPaths() bool {
	return c.Compiler != nil && len(c.Compiler.Sources) > 0 && len(c.Compiler.Mapped) > 0
}

// IsFortran goes by the first source.
func (c *Compiler) IsFortran() bool {
	return HasAnyPrefix(c.Language, "f") || len(c.Sources) > 0 && HasAnyPrefix(path.Ext(c.Sources[0]), ".f", ".F")
}

// Preprocessing turns a compile into the command that prints its source.
func (c *Compiler) Preprocessing() string {
	var kept []string
	for i := 0; i < len(c.Words); i++ {
		switch word := c.Words[i]; {
		case word == "-o" || word == "-MF" || word == "-MT" || word == "-MQ":
			i++
		case word != "-c" && word != "-S" && word != "-fpch-preprocess" && !HasAnyPrefix(word, "-M", "-o"):
			kept = append(kept, word)
		}
	}
	return Join(append(kept, "-E", "-P", "-w")...)
}
