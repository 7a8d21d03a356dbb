package standin

// This file keeps a question from getting another answer than the user's settings would give it. Steps know only the
// names of those settings.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

// settingsIn returns the user's in a section, but those that the question replaces.
func (q *question) settingsIn(section string) []string {
	return slices.DeleteFunc(strings.Split(q.get(answers.Settings(section)), "\n"), func(name string) bool {
		replaces := func(word string) bool { return strings.HasPrefix(strings.ToLower(word)+"=", name+"=") }
		return name == "" || slices.ContainsFunc(q.settings, replaces)
	})
}

func (q *question) hasSetting(name string) bool {
	return slices.Contains(q.settingsIn(answers.SectionOf(name)), name)
}

// checkSettings refuses if the user has any in some sections, but for those that are known not to matter here.
func (q *question) checkSettings(sections string, spared ...[]string) error {
	for section := range strings.FieldsSeq(sections) {
		for _, name := range q.settingsIn(section) {
			if !slices.Contains(slices.Concat(spared...), name) {
				return errSetting(name)
			}
		}
	}
	return nil
}

func spare(isIdle bool, names ...string) []string {
	if isIdle {
		return names
	}
	return nil
}

// when returns a section if a question reads it.
func when(isRead bool, section string) string { return strings.Join(spare(isRead, " "+section), "") }

func errSetting(name string) error {
	return fmt.Errorf("it may depend on your setting %s, which they do not get; unset that", name)
}

// coreOptions returns those with which the system's git does as the user's would, or refuses.
func (q *question) coreOptions() (words []string, _ error) {
	const quotes = "core.quotepath"
	converts := q.command == "apply" || q.command == "hash-object" || q.command == "diff"
	if printsPaths := converts || q.command == "ls-files"; printsPaths && q.hasSetting(quotes) {
		words = append(words, "-c", quotes+"=false")
	}
	if converts && q.hasSetting(answers.StripsReturns) {
		words = append(words, "-c", "core.autocrlf=input")
	}
	return words, q.checkSettings("core"+when(converts, "line-ends"), spare(true, answers.StripsReturns))
}

// checkPatch takes a git diff --no-index that has printed something.
func (q *question) checkPatch() error {
	for _, word := range q.words {
		if strings.HasPrefix(word, "--color") && word != "--color=never" || word == "--word-diff=color" {
			return unknownOption(word)
		}
	}
	isPlain := slices.Contains(q.words, "--no-color") || slices.Contains(q.words, "--color=never")
	return q.checkSettings("patch"+when(!isPlain, "color"), spare(true, "color.status"),
		spare(!slices.Contains(q.words, "--check"), "core.whitespace"),
		spare(slices.Contains(q.words, "--no-ext-diff"), "diff.external", "diff.*.command"))
}

func (q *question) checkShortStatus(a arguments, isEmpty bool) error {
	return q.checkSettings("status"+when(!isEmpty, "color"), spare(true, untrackedMode, "color.diff"),
		spare(a.has("--no-branch"), "status.branch"), spare(isEmpty || q.inCheckout() == ".", "status.relativepaths"))
}

// checkTagOrder takes a list of several tags. A key of their names leaves no tie for the user's key to break.
func (q *question) checkTagOrder(a arguments) error {
	keys := strings.Join(a.values("--sort"), " ")
	return q.checkSettings("tag column"+when(strings.Contains(keys, "v:") || strings.Contains(keys, "version:"),
		"versionsort"), spare(strings.HasSuffix(keys, "refname"), "tag.sort"))
}

// mappedName matches the placeholders that a mailmap governs.
var mappedName = lazy.Regexp(`%[-+ ]?[ac][NEL]`)

// styledDate matches the placeholders that log.date governs.
var styledDate = lazy.Regexp(`%[-+ ]?[ac]d`)

// heedLogSettings refuses a log that the user's settings may change, or else puts the user's dates in its format.
func (q *question) heedLogSettings(a arguments) error {
	format, isOneLine := "", false
	for _, o := range a.options { // the last counts
		switch o.name {
		case "--oneline":
			format, isOneLine = "oneline", true
		case "--format", "--pretty":
			format = cmp.Or(o.value, "medium")
		}
	}
	if a.has("--color") && a.last("--color") != "never" {
		return unknownOption("--color")
	} else if q.command == "rev-list" && format == "" {
		return nil
	}
	isOwn := strings.Contains(format, "%") || strings.Contains(format, "format:")
	isBuiltIn := slices.Contains([]string{"", "oneline", "short", "medium", "full", "fuller", "raw", "reference"}, format)
	placeholders := strings.ReplaceAll(format, "%%", "")
	showsDates := styledDate().MatchString(placeholders) ||
		!isOwn && !slices.Contains([]string{"oneline", "short", "full", "raw"}, format)
	showsNames := mappedName().MatchString(placeholders) || !isOwn && format != "oneline"
	showsColors := (!isOwn || strings.Contains(placeholders, "%C")) && !a.has("--no-color", "--color")
	isLog := q.command != "rev-list"
	return q.checkSettings(when(isLog, "log")+when(format == "", "format")+when(!isOwn && !isBuiltIn, "pretty")+
		when(showsNames, "mailmap")+when(showsColors, "color")+when(!a.has("--encoding"), "i18n"),
		spare(true, "color.status"), spare(isOwn || !showsNames, "log.mailmap"),
		spare(format != "" || a.has("--no-notes"), answers.Notes), spare(isOwn || a.has("--no-decorate"), "log.decorate"),
		spare(isOwn || isOneLine || a.has("--abbrev-commit", "--no-abbrev-commit"), "log.abbrevcommit"),
		spare(a.has("--no-show-signature") || !strings.Contains(q.get(answers.Commits), "\ngpgsig"), "log.showsignature"),
		spare(!showsDates || a.has("--date") || isLog && isOwn && q.hasSetting("log.date") && q.spellDates(a, format),
			"log.date"))
}

// spellDates puts HEAD's dates, as the user's git has printed them, in place of their placeholders. It reports false
// for a log of any other commit, and for a format that would treat text otherwise than a placeholder.
func (q *question) spellDates(a arguments, format string) bool {
	author, committer, areKnown := strings.Cut(strings.ReplaceAll(q.get(answers.Dates), "%", "%%"), "\x00")
	spelt := strings.NewReplacer("%%", "%%", "%ad", author, "%cd", committer).Replace(format)
	rest := strings.ReplaceAll(spelt, "%%", "")
	if !areKnown || styledDate().MatchString(rest) || strings.Contains(rest, "%<") || strings.Contains(rest, "%>") {
		return false
	}
	withFormat := func(format string) []string {
		words := slices.Clone(q.words)
		for i, word := range words {
			if strings.HasPrefix(word, "--format=") || strings.HasPrefix(word, "--pretty=") {
				words[i] = "--format=" + format
			}
		}
		return words
	}
	has, err := partsFor(a.operands)
	if err != nil {
		return false
	}
	listed, err := trust(q.consult(has, withFormat("%H")))
	if err != nil || strings.TrimRight(listed.Output, "\n\x00") != q.get(answers.Commit) {
		return false
	}
	if !strings.HasPrefix(format, "format:") && !strings.HasPrefix(format, "tformat:") {
		spelt = "tformat:" + spelt // it may have no placeholder left
	}
	q.words = withFormat(spelt)
	return true
}
