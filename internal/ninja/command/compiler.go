package command

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
)

// A Compiler is one call of GCC's or Clang's driver.
type Compiler struct {
	Clang bool
	Words []string // with those of its response files
	Links bool

	Sources  []string
	Depfile  string // from -MF, or ""
	Language string // from -x, or ""
	// Forced are the headers that it includes unasked, and Includes the directories that it is told to search.
	Forced, Includes []string
	// Canonical are those of Includes in which GCC may name a header by its real path.
	Canonical []string
	// Inputs go to the linker, which is told to search LibraryDirs, for Libraries too.
	Inputs, LibraryDirs, Libraries []string
	// RunPaths are where it also seeks what shared libraries need.
	RunPaths []string
	// Shaping are the flags that bear on which of the toolchain's own files are used.
	Shaping []string
	// Debugs says that it writes debug information, in which it replaces the paths of Mapped.
	Debugs bool
	Mapped []string

	job     *Job
	pending func(string) error // takes the linker's next word
}

var (
	sourceEndings    = set(".c .cc .cp .cpp .cxx .c++ .C .m .mm .S .sx .s .i .ii .f .for .f90 .f95 .f03 .f08 .F .FOR .F90 .F95 .F03 .F08")
	linkerEndings    = set(".o .obj .lo .os .a .so .ld .lds")
	sourceLanguages  = set("c c++ objective-c objective-c++ assembler assembler-with-cpp f77 f77-cpp-input f95 f95-cpp-input")
	errLinkTimeSeed  = errors.New("GCC draws a random seed for -flto")
	errOffloading    = errors.New("with -fopenmp, Clang may name a symbol after a source's inode")
	errMixedLanguage = errors.New("it changes its language with -x")
)

func notUnderstood(flag string) error { return fmt.Errorf("its flag %s is not understood", flag) }

// CheckFlags returns an error unless the text of one of Clang's configuration files holds only flags that leave the call as it is understood.
func CheckFlags(text string) error {
	var lines []string
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(strings.TrimSpace(line), "#") {
			lines = append(lines, line)
		}
	}
	words, ok := splitResponse(strings.Join(lines, ""))
	c := &Compiler{Clang: true, job: new(Job)}
	if i := slices.IndexFunc(words, func(word string) bool { return strings.Contains(word, "@") }); i >= 0 {
		return notUnderstood(words[i])
	}
	if err := c.read("", words); err != nil {
		return err
	}
	if !ok || c.Debugs || c.job.Opaque || len(c.Sources)+len(c.job.Writes) > 0 {
		return errors.New("it changes more than where files are sought")
	}
	return nil
}

// CheckLinkerFlags returns an error unless all of the words are understood.
func CheckLinkerFlags(words []string) error {
	c := &Compiler{job: new(Job)}
	for _, word := range words {
		if err := c.linkerWord(word); err != nil {
			return err
		}
	}
	return nil
}

func (c *Compiler) read(program string, words []string) error {
	c.Words, c.Links = append([]string{program}, words...), true
	for len(words) > 0 {
		word := words[0]
		words = words[1:]
		if !strings.HasPrefix(word, "-") {
			if err := c.operand(word); err != nil {
				return err
			}
			continue
		}
		flag, value := cutValue(word)
		if flag == word && len(words) > 0 {
			value, words = words[0], words[1:]
		}
		var err error
		if flag == "" {
			err = c.flag(word)
		} else {
			err = c.valued(flag, value)
		}
		if err != nil {
			return err
		}
	}
	return c.finish()
}

func (c *Compiler) finish() error {
	has := func(prefixes ...string) bool {
		return slices.ContainsFunc(c.Words, func(word string) bool { return HasAnyPrefix(word, prefixes...) })
	}
	if !c.Clang && has("-flto") && (c.Links || !has("-frandom-seed=")) {
		return errLinkTimeSeed
	}
	if c.Clang && has("-fopenmp") {
		if len(c.Sources) > 0 { // a macro can make the pragma, so no search of the text would do
			return errOffloading
		}
		c.job.Opaque = true
	}
	c.job.Reads = slices.Concat(c.job.Reads, c.Sources, c.Inputs)
	return nil
}

func (c *Compiler) operand(word string) error {
	name, _, _ := strings.Cut(path.Base(word), ".so.")
	switch {
	case c.pending != nil: // as in -Wl,-rpath DIR
		return c.linkerWord(word)
	case c.Language != "" || sourceEndings[path.Ext(word)]:
		c.Sources = append(c.Sources, word)
	case linkerEndings[path.Ext(word)] || name != path.Base(word):
		c.Inputs = append(c.Inputs, word)
	default:
		return fmt.Errorf("its input %s is of no kind that is understood", word)
	}
	return nil
}

// valuedFlags take a value, in the same word or the next. Longer ones come before those that begin them.
var valuedFlags = strings.Fields(`-D -U -I -L -l -o -x -B -T -J -MF -MT -MQ -isystem -iquote -idirafter -isysroot -imacros -Xlinker
	--sysroot= --sysroot --param= --param --target= -target --gcc-toolchain=`)

func cutValue(word string) (flag, value string) {
	if word == "-include" || word == "-u" || word == "-z" || word == "-e" { // these begin other flags
		return word, ""
	}
	for _, flag := range valuedFlags {
		if value, found := strings.CutPrefix(word, flag); found {
			return flag, value
		}
	}
	return "", ""
}

func (c *Compiler) valued(flag, value string) error {
	switch strings.TrimSuffix(flag, "=") {
	case "-I", "-iquote", "-J":
		c.Includes = append(c.Includes, value)
	case "-isystem", "-idirafter":
		c.Includes, c.Canonical = append(c.Includes, value), append(c.Canonical, value)
	case "-include", "-imacros":
		c.Forced = append(c.Forced, value)
	case "-L":
		c.LibraryDirs = append(c.LibraryDirs, value)
	case "-l":
		c.Libraries = append(c.Libraries, value)
	case "-T": // a script's patterns are matched against the paths of inputs
		c.Inputs, c.job.Opaque = append(c.Inputs, value), true
	case "-MF":
		c.Depfile, c.job.Writes = value, append(c.job.Writes, value)
	case "-o":
		c.job.Writes = append(c.job.Writes, value)
	case "-x":
		if !sourceLanguages[value] {
			return notUnderstood("-x " + value)
		} else if c.Language != "" || len(c.Sources) > 0 {
			return errMixedLanguage
		}
		c.Language = value
	case "-Xlinker":
		return c.linkerWord(value)
	case "--target", "-target":
		// Other systems' names for symbols hold hashes of paths.
		c.job.Opaque = c.job.Opaque || !strings.Contains(value, "-linux")
		c.Shaping = append(c.Shaping, "--target="+value)
	case "--sysroot", "--gcc-toolchain":
		c.Shaping = append(c.Shaping, strings.TrimSuffix(flag, "=")+"="+value)
	case "-B", "-isysroot":
		c.Shaping = append(c.Shaping, flag, value)
	}
	return nil
}

func (c *Compiler) flag(word string) error {
	name, value, _ := strings.Cut(word, "=")
	switch {
	case word == "-c" || word == "-S":
		c.Links = false
	case word == "-E":
		c.Links, c.job.Copies = false, true
	case plainFlags[name]:
	case shapingFlags[name]:
		c.Shaping = append(c.Shaping, word)
	case strings.HasPrefix(word, "-Wl,"):
		for part := range strings.SplitSeq(word[len("-Wl,"):], ",") {
			if err := c.linkerWord(part); err != nil {
				return err
			}
		}
	case strings.HasPrefix(word, "-Wa,"):
		return c.assemblerFlags(strings.Split(word, ",")[1:])
	case strings.HasPrefix(word, "-Wp,"):
		if slices.ContainsFunc(strings.Split(word, ",")[1:], func(part string) bool { return !HasAnyPrefix(part, "-D", "-U") }) {
			return notUnderstood(word)
		}
	case strings.HasPrefix(word, "-W") && !strings.Contains(word, ","): // a warning
	case strings.HasPrefix(word, "-m") && isMachineFlag(name, value):
		c.Shaping = append(c.Shaping, word)
	case debugFlags[word]:
		c.Debugs = c.Debugs || word != "-g0"
	case name == "-ffile-prefix-map" || name == "-fdebug-prefix-map" || name == "-fmacro-prefix-map":
		old, _, _ := strings.Cut(value, "=")
		c.Mapped = append(c.Mapped, name+"="+old)
	case opaqueFlags[name]:
		c.job.Opaque, c.Shaping = true, append(c.Shaping, word)
	case !strings.HasPrefix(word, "-f") || !features[strings.TrimPrefix(name[len("-f"):], "no-")]:
		return notUnderstood(word)
	}
	return nil
}

// isMachineFlag admits the flags that name a processor, an extension or a convention outright.
func isMachineFlag(name, value string) bool {
	if value == "" {
		return name != "-mllvm" && !strings.HasPrefix(name, "-module") && !strings.Contains(name, "native")
	}
	return machineChoices[name] && !strings.Contains(value, "native") && value != "host" && value != "auto"
}

func (c *Compiler) assemblerFlags(flags []string) error {
	for _, flag := range flags {
		switch name, _, _ := strings.Cut(flag, "="); {
		case len(flag) > 2 && strings.HasPrefix(flag, "-I"):
			c.Includes = append(c.Includes, flag[2:])
		case name == "--compress-debug-sections":
			c.job.Opaque = true
		case !assemblerFlags[flag]:
			return notUnderstood("-Wa," + flag)
		}
	}
	return nil
}

// linkerWord takes one of the words that the driver hands to the linker.
func (c *Compiler) linkerWord(word string) error {
	if take := c.pending; take != nil {
		c.pending = nil
		return take(word)
	}
	collect := func(list *[]string) func(string) error {
		return func(value string) error {
			*list = append(*list, strings.Split(value, ":")...)
			return nil
		}
	}
	flag, value, joined := strings.Cut(word, "=")
	if len(word) > 2 && HasAnyPrefix(word, "-L", "-l", "-z", "-O") && word != "-lto" {
		flag, value, joined = word[:2], word[2:], true
	}
	switch name := strings.TrimLeft(flag, "-"); {
	case !strings.HasPrefix(word, "-"):
		if strings.HasPrefix(word, "@") {
			return notUnderstood("-Wl," + word)
		}
		c.Inputs = append(c.Inputs, word)
	case linkerSwitches[name] && value != "uuid":
	case linkerSettings[name]:
		c.pending = func(string) error { return nil }
	case linkerFiles[name]:
		c.pending, c.job.Opaque = collect(&c.Inputs), c.job.Opaque || name == "T" || name == "script"
	case name == "L":
		c.pending = collect(&c.LibraryDirs)
	case name == "rpath" || name == "rpath-link":
		c.pending = collect(&c.RunPaths)
	case name == "l":
		c.pending = func(library string) error { return c.valued("-l", library) }
	case name == "Map" || name == "dependency-file":
		c.pending = collect(&c.job.Writes)
	default:
		return notUnderstood("-Wl," + word)
	}
	if joined && c.pending != nil {
		return c.linkerWord(value)
	}
	return nil
}
