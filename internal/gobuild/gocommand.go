package gobuild

// This file asks the go command.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// goCommand is a go, with the directory and the further variables that it runs with.
type goCommand struct {
	program, dir string
	env          []string
}

func (g goCommand) run(ctx context.Context, arguments ...string) (stdout, stderr []byte, err error) {
	var out, complaints bytes.Buffer
	command := exec.CommandContext(ctx, g.program, arguments...)
	command.Dir, command.Stdout, command.Stderr = g.dir, &out, &complaints
	command.Env = append(command.Environ(), g.env...)
	if err = command.Run(); err != nil {
		err = fmt.Errorf("go %s: %w\n%s", arguments[0], err, bytes.TrimSpace(complaints.Bytes()))
	}
	return out.Bytes(), complaints.Bytes(), err
}

// settings returns what "go env" prints.
func (g goCommand) settings(ctx context.Context, arguments ...string) (settings map[string]string, err error) {
	text, _, err := g.run(ctx, append([]string{"env", "-json"}, arguments...)...)
	if err == nil {
		err = json.Unmarshal(text, &settings)
	}
	return settings, err
}

type loadError struct{ Pos, Err string }

// A goPackage is what "go list" says of one.
type goPackage struct {
	ImportPath, Dir, Name, ForTest             string
	Standard                                   bool
	Match                                      []string
	GoFiles, CgoFiles, SwigFiles, SwigCXXFiles []string
	SFiles, TestGoFiles, XTestGoFiles          []string
	Module                                     *struct{ Dir string }
	Error                                      *loadError
	DepsErrors                                 []*loadError
}

func (g goCommand) list(ctx context.Context, arguments ...string) (packages []*goPackage, err error) {
	const fields = "ImportPath,Dir,Name,ForTest,Standard,Match,GoFiles,CgoFiles,SwigFiles,SwigCXXFiles," +
		"SFiles,TestGoFiles,XTestGoFiles,EmbedFiles,TestEmbedFiles,XTestEmbedFiles,Module,Error,DepsErrors"
	arguments = append([]string{"list", "-e", "-json=" + fields, "-pgo=off", "-buildvcs=false"}, arguments...)
	// go indexes a directory once its files are 2 s old, and then reports errors in files for other systems too.
	g.env = append(slices.Clone(g.env), "GODEBUG=goindex=0")
	text, _, err := g.run(ctx, arguments...)
	for decoder := json.NewDecoder(bytes.NewReader(text)); err == nil && decoder.More(); {
		packages = append(packages, new(goPackage))
		err = decoder.Decode(packages[len(packages)-1])
	}
	return packages, err
}

func (p *goPackage) usesCgo() bool  { return len(p.CgoFiles)+len(p.SwigFiles)+len(p.SwigCXXFiles) > 0 }
func (p *goPackage) hasTests() bool { return len(p.TestGoFiles)+len(p.XTestGoFiles) > 0 }
func (p *goPackage) hasProfile() bool {
	return p.Name == "main" && exists(path.Join(p.Dir, "default.pgo"))
}
func (p *goPackage) isProgram() bool { return p.Name == "main" && (len(p.GoFiles) > 0 || p.usesCgo()) }

// isTestMain reports whether go has made it, to run the tests of another.
func (p *goPackage) isTestMain() bool {
	return p.Name == "main" && strings.HasSuffix(p.ImportPath, ".test") && len(p.Match) == 0
}

// problem says why go cannot load the package, or is empty.
func (p *goPackage) problem() (text string) {
	for _, e := range append([]*loadError{p.Error}, p.DepsErrors...) {
		if e == nil {
			continue
		} else if _, refusal, ok := strings.Cut(e.Err, `"`+refusalMark); ok {
			text += strings.TrimSuffix(refusal, `"`) + "\n"
		} else {
			text += strings.TrimPrefix(e.Pos+": "+e.Err+"\n", ": ")
		}
	}
	return text
}

// knownFlags change no more than what go tells the compiler, the linker, vet or a test. Some are known
// with only these values.
var knownFlags = map[string][]string{
	"asmflags": nil, "buildmode": {"default", "exe", "pie"}, "buildvcs": nil, "count": nil, "failfast": nil,
	"gcflags": nil, "ldflags": nil, "mod": nil, "modcacherw": nil, "p": nil, "parallel": nil, "pgo": {"auto", "off"},
	"race": nil, "run": nil, "short": nil, "shuffle": nil, "skip": nil, "tags": nil, "timeout": nil,
	"trimpath": nil, "v": nil, "vet": nil,
}

var flagWord = lazy.Regexp(`'[^']*'|"[^"]*"|\S+`)

// splitFlag returns no name for a word that is no flag.
func splitFlag(word string) (name, value string) {
	if word[0] == '"' || word[0] == '\'' {
		word = strings.Trim(word, word[:1])
	}
	if strings.HasPrefix(word, "-") {
		name, value, _ = strings.Cut(strings.TrimLeft(word, "-"), "=")
	}
	return name, value
}

// flagsOfImports leaves out of a value of GOFLAGS what holds only for the packages on the command line.
func flagsOfImports(text string) string {
	return flagWord().ReplaceAllStringFunc(text, func(word string) string {
		name, value := splitFlag(word)
		if value = strings.TrimSpace(value); (name == "gcflags" || name == "asmflags") && (value == "" || value[0] == '-') {
			return ""
		}
		return word
	})
}

// parseFlags reads a value of GOFLAGS.
func parseFlags(text string) (map[string]string, error) {
	flags := map[string]string{}
	for _, word := range flagWord().FindAllString(text, -1) {
		name, value := splitFlag(word)
		if name == "" {
			return nil, fmt.Errorf("%s is no flag of go; write each as -flag or -flag=value", word)
		} else if workPath().MatchString(value) {
			return nil, fmt.Errorf("the flag %s holds what go prints for its own directories, so it would be changed", word)
		} else if values, known := knownFlags[name]; !known || values != nil && !slices.Contains(values, value) {
			return nil, fmt.Errorf("the flag %s does not work package by package; run go in a step of your own for that", word)
		}
		flags[name] = value
	}
	return flags, nil
}

// quietTelemetry keeps go from starting a process that writes reports.
func quietTelemetry() error {
	return writeFile(path.Join(os.Getenv("HOME"), ".config/go/telemetry/mode"), []byte("off"))
}
