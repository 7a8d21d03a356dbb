package project

// This file makes what steps have printed fit for the user's terminal and editor.

import (
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

// inSources matches the project's path, also as Meson spells it from the build directory. It captures what comes
// before that, such as a flag, and the rest of a longer name.
var inSources = lazy.Regexp(`(?m)((?:^|[^\w./-])(?:-\w+)?)(?:` +
	Sources + `|(?:/build/build/)?\.\./` + answers.Project + `)([\w.-]*)`)

// Localise spells each path in the project as it is on this machine.
func (p *Project) Localise(text string) string {
	return inSources().ReplaceAllStringFunc(text, func(match string) string {
		if parts := inSources().FindStringSubmatch(match); parts[2] == "" {
			return parts[1] + p.Dir
		}
		return match
	})
}

// TestPrefix begins the name of each test's step.
const TestPrefix = "test "

// InOrderStep runs the whole suite, one test at a time.
const InOrderStep = "all tests in order"

var (
	warns = lazy.Regexp(`(?i)\bwarning\b|: note: `)
	// configureWarning matches a paragraph of CMake's, or a line of Meson's.
	configureWarning = lazy.Regexp(`(?m)^CMake (\w+ )?Warning.*\n(( .*|Call Stack.*)?\n)*|^.*\bWARNING: .*\n`)
)

// MayWarn reports whether a step is neither a test nor one of Quarry's own.
func MayWarn(stepName string) bool {
	return !strings.HasPrefix(stepName, TestPrefix) && !strings.HasPrefix(stepName, "|") &&
		stepName != InOrderStep
}

// RunsTarget reports whether a step has the commands of a target that makes no file.
func RunsTarget(stepName, target string) bool {
	return strings.HasSuffix("/"+stepName, "/CMakeFiles/"+target) || stepName == "meson-internal__"+target
}

// IsEdge reports whether a step runs an edge of the manifest.
func (p *Project) IsEdge(stepName string) bool {
	return stepName != "" && stepName != p.generator && MayWarn(stepName)
}

// Warnings returns what a user should see of the output of a step that has succeeded.
func (p *Project) Warnings(stepName, printed string) string {
	if stepName == p.generator {
		printed = strings.Join(configureWarning().FindAllString(printed, -1), "")
	} else if !warns().MatchString(printed) {
		return ""
	}
	return strings.TrimRight(printed, "\n")
}
