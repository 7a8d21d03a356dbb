package translate

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/observe"
)

// argumentBytes is well below what the kernel allows for one argument.
const argumentBytes = 64 << 10

const shell = "/bin/sh"

// plainPath matches the paths that compilers, depfiles and sed all leave as they are, but for spaces.
var plainPath = lazy.Regexp(`^[A-Za-z0-9/._+ -]*$`)

// CanMove reports whether results may be shared with checkouts at other paths at all.
func (t *Translator) CanMove() bool {
	return plainPath().MatchString(strings.Join(t.Workspace.Spellings().Texts(), ""))
}

// Utilities are the programs that steps may run around their commands.
var Utilities = []string{"grep", "rm", "sed"}

// Utilities returns the programs that a step runs around its command.
func (s *Step) Utilities() (programs []string) {
	if s.Rspfile != "" {
		programs = append(programs, "rm")
	}
	if s.Portability.Preprocess != "" {
		programs = append(programs, "grep")
	}
	if s.rewritesDepfile() {
		programs = append(programs, "sed")
	}
	return programs
}

// rewritesDepfile reports whether the depfile could be all that ties a result to its checkout. Ninja does not keep the file.
func (s *Step) rewritesDepfile() bool { return s.Depfile != "" && s.Portability.Preprocess != "" }

// arguments returns what runs a step's command as ninja would.
func (t *Translator) arguments(s *Step) []string {
	if s.Words != nil {
		return s.Words
	}
	var before, after []string
	if len(s.Directories) > 0 {
		before = append(before, "mkdir -p "+command.Join(s.Directories...))
	}
	if s.Rspfile != "" {
		before = append(before, `printf %s "$@" >`+command.Join(s.Rspfile))
	}
	if s.Portability.Preprocess != "" {
		after = append(after, t.pathCheck(s))
	}
	if s.rewritesDepfile() {
		after = append(after, fmt.Sprintf("if [ -f %s ]; then sed -i %s -- %[1]s || exit; fi", command.Join(s.Depfile), command.Join(t.depfileEdit())))
	}
	if s.Rspfile != "" {
		after = append(after, "rm -f -- "+command.Join(s.Rspfile))
	}
	switch {
	case len(before)+len(after) == 0:
		return []string{shell, "-c", s.Text}
	case s.Rspfile == "" && s.Portability.Preprocess != "": // the text is one plain call
		return []string{shell, "-c", s.Text + " || exit\n" + strings.Join(after, "\n")}
	}
	// The command is $0, so that it has a shell of its own and no quoting of ours.
	script := strings.Join(append(before, shell+` -c "$0"`), " && ") + " || exit\n" + strings.Join(after, "\n")
	return append([]string{shell, "-c", script, s.Text}, split(s.RspfileContent)...)
}

// pathCheck returns a script that looks at observe.HoldsPathMarker unless the source that was compiled makes no use of
// the checkout's path. It spares the preprocessor if the object shows the path anyway. grep gives 1 only if it read all and found nothing.
func (t *Translator) pathCheck(s *Step) string {
	paths, telltales := patterns(t.spellings), s.Portability.Telltales
	return fmt.Sprintf("grep -qsF%s -- %s || { %s || echo %s; } 2>&1 | grep -qF%[1]s%[5]s; [ $? = 1 ] || [ -e %s ] || :",
		paths, command.Join(s.Output), s.Portability.Preprocess, telltales[0], patterns(telltales), observe.HoldsPathMarker)
}

func patterns(texts []string) string {
	var flags strings.Builder
	for _, text := range texts {
		flags.WriteString(" -e " + command.Join(text))
	}
	return flags.String()
}

// depfileEdit returns a script for sed that puts a token in place of each mount's path. In its result
// tabs part the paths, and a space is part of one.
func (t *Translator) depfileEdit() string {
	script := `s/\\ /\x01/g; s/^/ /; y/ /\t/; s/\x01/ /g`
	for i, spelling := range t.spellings {
		script += fmt.Sprintf("; s|\t%s/|\t%s|g", spelling, depfileToken(i))
	}
	return script
}

func depfileToken(spelling int) string { return fmt.Sprintf("\x02%d\x02", spelling) }

// RestoreDepfile returns the depfile that the step's command would have written here.
func (t *Translator) RestoreDepfile(s *Step, data []byte) []byte {
	if !s.rewritesDepfile() {
		return data
	}
	pairs := []string{" ", `\ `, "\t", " "}
	for i, spelling := range t.spellings {
		pairs = append(pairs, depfileToken(i), strings.ReplaceAll(spelling, " ", `\ `)+"/")
	}
	return []byte(strings.NewReplacer(pairs...).Replace(string(data)))
}

// split cuts text into arguments, between words where it can.
func split(text string) (parts []string) {
	for len(text) > argumentBytes {
		end := strings.LastIndexAny(text[:argumentBytes], " \n") + 1
		if end == 0 {
			for end = argumentBytes; !utf8.RuneStart(text[end]); end-- {
			}
		}
		parts, text = append(parts, text[:end]), text[end:]
	}
	if text != "" {
		parts = append(parts, text)
	}
	return parts
}
