package predict

import (
	"cmp"
	"context"
	"debug/elf"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Trial runs a tool on this machine with next to no input. That shows which files it needs whatever
// its input is, where it searches, and whether it is the tool that its name says.
type Trial struct {
	// Script finds a directory of trialFiles in $T.
	Script string

	program string
	sign    *regexp.Regexp // matches what the real tool prints
	links   bool
}

// A Finding is what a Trial showed.
type Finding struct {
	local.Observation
	Includes, Libraries []string
	Objection           string // why the tool may not run on the cluster, or ""
}

const absentLibrary = "quarry-absent"

var (
	trialFiles = map[string]string{
		"member.o": "no object\n", "archive.a": fmt.Sprintf("!<arch>\n%-16s%-12d%-6d%-6d%-8d%-10d`\nno object\n", "member.o/", 0, 0, 0, 644, 10),
	}
	// helpers are the programs that the tools may start.
	helpers = strings.Fields(`sh dash bash gcc g++ cc c++ gfortran clang clang++ cc1 cc1plus cc1obj cc1objplus f951 as collect2 ld ld.bfd ld.gold ld.lld
		lld ar ranlib objcopy cmake cat cp ln rm touch grep sed`)

	gccSign, clangSign = regexp.MustCompile(`(?m)^gcc version `), regexp.MustCompile(`clang version `)
	archiverSign       = lazy.Regexp(`(?i)zero for .*timestamp`)
	timelessSign       = lazy.Regexp(`(?i)zero for .*timestamp.*\(default\)`)
	cmakeSign, gnuSign = regexp.MustCompile(`cmake version `), regexp.MustCompile(`\(GNU (coreutils|grep|sed)\)`)
	searchList         = lazy.Regexp(`(?s)search starts here:\n(.*)End of search list`)
	libraryPath        = lazy.Regexp(`(?m)^LIBRARY_PATH=(.*)$`)
	targetLine         = lazy.Regexp(`(?m)^Target: (.*)$`)
	elfTarget          = lazy.Regexp(`-(linux|elf|eabi|none)|^avr$`)
	settingsFile       = lazy.Regexp(`(?m)^(Reading specs from|Configuration file:) (.*)$`)
)

// IsHelper reports whether a tool that is understood may start a program.
func IsHelper(program string) bool {
	return slices.Contains(helpers, command.ToolName(program)) || strings.Contains(path.Base(program), ".so") // the loader
}

// Utility returns the trial of one of GNU's small programs.
func Utility(word string) Trial {
	return Trial{Script: command.Join(word) + " --version", program: word, sign: gnuSign}
}

// Shell is the trial of the shell alone.
var Shell = Trial{Script: ":", program: local.Shell, sign: regexp.MustCompile(``)}

// Trials returns those that a call needs.
func Trials(call command.Call) (trials []Trial) {
	word := call.Words[0]
	program := command.Join(word)
	switch call.Tool {
	case command.Driver:
		return compilerTrials(call.Compiler)
	case command.Archiver:
		t := Trial{Script: program + " --help; " + program + ` qcs "$T/new.a" "$T/member.o"`, program: word, sign: timelessSign()}
		if command.ToolName(word) == "ranlib" {
			t.Script = program + " --help; " + program + ` "$T/archive.a"`
		}
		if strings.HasSuffix(strings.TrimRight(call.Words[1], "qrcsST"), "D") && strings.Trim(call.Words[1], "-qrcsSDT") == "" {
			t.Script, t.sign = t.Script+" # told to store no times", archiverSign()
		}
		return []Trial{t}
	case command.CMake:
		return []Trial{{Script: program + " --version; " + program + " -E true", program: word, sign: cmakeSign}}
	case command.FileTool:
		return []Trial{Utility(word)}
	default:
		return nil
	}
}

func compilerTrials(c *command.Compiler) (trials []Trial) {
	t := Trial{program: c.Words[0], sign: gccSign}
	if c.Clang {
		t.sign = clangSign
	}
	driver := command.Join(slices.Concat(c.Words[:1], c.Shaping)...)
	for _, source := range c.Sources {
		file := `"$T"/` + command.Join("empty"+path.Ext(source))
		t.Script = ": >" + file + "; " + driver + ` -v -c -o "$T/empty.o" `
		if c.Language != "" {
			t.Script += "-x " + c.Language + " "
		}
		t.Script += file
		trials = append(trials, t)
	}
	if c.Links {
		// The first link has the linker try every directory, and the last has it seek what a shared library needs.
		t.Script, t.links = fmt.Sprintf(`%s -o "$T/nothing" -l%s 2>/dev/null &
%[1]s -v -shared -o "$T/shared.so" -Wl,--no-as-needed -lm
%[1]s -v -o "$T/program" -Wl,--defsym=main=0,--no-as-needed "$T"/shared.s[o] || %[1]s -o "$T/program" -Wl,--defsym=main=0 -lm
wait`, driver, absentLibrary), true
		trials = append(trials, t)
	}
	return trials
}

// Run makes the trial in the environment of a step.
func (t Trial) Run(ctx context.Context, runner *local.Runner, env []string) (*Finding, error) {
	dir, err := makeTrialDir()
	defer os.RemoveAll(dir)
	if err != nil {
		return &Finding{Objection: fmt.Sprintf("%s could not be tried: %v", t.program, err)}, nil
	}
	f := new(Finding)
	run := runner.Run(ctx, local.Command{Text: t.Script, Env: append(slices.Clone(env), "T="+dir, "TMPDIR="+dir, "HOME=/tmp"), Observation: &f.Observation})
	for at := range f.Files {
		if step.Within(at, dir) {
			delete(f.Files, at)
		} else if strings.HasPrefix(path.Base(at), "lib"+absentLibrary) && !slices.Contains(f.Libraries, path.Dir(at)) {
			f.Libraries = append(f.Libraries, path.Dir(at))
		}
	}
	if list := libraryPath().FindStringSubmatch(run.Output); list != nil && t.links { // gold lists directories, and seeks no name in them
		f.Libraries = append(f.Libraries, strings.Split(list[1], ":")...)
	}
	slices.Sort(f.Libraries)
	if list := searchList().FindStringSubmatch(run.Output); list != nil {
		for line := range strings.Lines(list[1]) {
			if strings.HasPrefix(line, " ") {
				f.Includes = append(f.Includes, strings.TrimSpace(line))
			}
		}
	}
	if err := t.judge(ctx, runner, f, run.Output); err != nil {
		f.Objection = err.Error()
	}
	return f, ctx.Err()
}

func makeTrialDir() (string, error) {
	// Not in $TMPDIR, whose path the steps would be sent.
	parent, err := filepath.EvalSymlinks("/tmp")
	if err != nil {
		return "", err
	}
	swept.Do(func() { sweepTrials(parent) })
	dir, err := os.MkdirTemp(parent, trialPrefix)
	for name, text := range trialFiles {
		if err == nil {
			err = os.WriteFile(dir+"/"+name, []byte(text), 0o644)
		}
	}
	return dir, err
}

func (t Trial) judge(ctx context.Context, runner *local.Runner, f *Finding, output string) error {
	roles := map[string]string{}
	for _, program := range f.Programs {
		role := command.ToolName(program)
		if command.IsDriver(program) {
			role = "driver"
		} else if strings.Contains(path.Base(program), "gcc-") { // gcc-ar only names a plug-in to ar
			role = "gcc-" + role
		}
		if other := cmp.Or(roles[role], program); other != program && !strings.Contains(role, ".so") {
			return fmt.Errorf("%s only stands in for %s", other, program)
		}
		roles[role] = program
		if !IsHelper(program) || string(head(program, int64(len(elf.ELFMAG)))) != elf.ELFMAG {
			return fmt.Errorf("%s runs %s, which is a script or an unknown program", t.program, program)
		}
	}
	if f.Unsure != "" || !t.sign.MatchString(output) {
		return fmt.Errorf("%s is not a tool that is understood: %s", t.program, cmp.Or(f.Unsure, "it does not answer as one"))
	}
	// For other systems the tools read more variables, and stamp the time on what they make.
	if target := targetLine().FindStringSubmatch(output); target != nil && !elfTarget().MatchString(target[1]) {
		return fmt.Errorf("it builds for %s", target[1])
	}
	for _, match := range settingsFile().FindAllStringSubmatch(output, -1) {
		text, err := os.ReadFile(runner.Path(match[2]))
		if err == nil && t.sign == clangSign {
			err = command.CheckFlags(string(text))
		} else if err == nil {
			err = t.checkSpecs(ctx, runner, string(text))
		}
		if err != nil {
			return fmt.Errorf("%s reads %s: %w", t.program, match[2], err)
		}
	}
	return nil
}

// specCondition matches the syntax around the flags in GCC's specs.
var specCondition = lazy.Regexp(`(?m)^#.*|^%rename.*|%\{[^:{}]*:|%\(\w+\)|[{};]`)

// checkSpecs admits a file of GCC's specs whose entries are the built-in ones, but for giving the linker flags that are understood.
func (t Trial) checkSpecs(ctx context.Context, runner *local.Runner, specs string) error {
	dump := exec.CommandContext(ctx, t.program, "-dumpspecs")
	dump.Dir = runner.Dir
	builtIn, err := dump.Output()
	if err != nil {
		return err
	}
	words := func(text string) []string { return strings.Fields(specCondition().ReplaceAllString(text, " ")) }
	usual := words(string(builtIn))
	for entry := range strings.SplitSeq(strings.ReplaceAll("\n"+specs, "\n*", "\x00*"), "\x00") {
		switch found := words(entry); {
		case len(found) == 0 || strings.Contains(string(builtIn), strings.TrimSpace(entry)+"\n"):
		case !command.HasAnyPrefix(found[0], "*link", "*lib"):
			return fmt.Errorf("it changes %s", found[0])
		case t.links:
			if err := command.CheckLinkerFlags(slices.DeleteFunc(found[1:], func(word string) bool { return slices.Contains(usual, word) })); err != nil {
				return err
			}
		}
	}
	return nil
}
