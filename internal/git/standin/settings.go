package standin

// This file keeps a question from getting another answer than the user's settings would give it. Steps know only the
// names of those settings.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

// hasSetting reports whether the user has a setting, and the question does not replace it.
func (q *question) hasSetting(name string) bool {
	replaces := func(word string) bool { return strings.HasPrefix(strings.ToLower(word)+"=", name+"=") }
	return !slices.ContainsFunc(q.settings, replaces) && slices.Contains(strings.Fields(q.get(answers.Settings)), name)
}

// checkSettings takes those on which the answer would depend.
func (q *question) checkSettings(names ...string) error {
	for _, name := range names {
		if q.hasSetting(name) {
			return fmt.Errorf("it depends on your setting %s, which they do not get; unset that in this checkout", name)
		}
	}
	return nil
}

// settingsOfStatus returns those that change a short status, unlike --porcelain.
func (q *question) settingsOfStatus(a arguments, isEmpty bool) (names []string) {
	if !a.has("--no-branch") {
		names = append(names, "status.branch")
	}
	if !isEmpty {
		names = append(names, "color.ui", "color.status")
	}
	if !isEmpty && q.inCheckout() != "." {
		names = append(names, "status.relativepaths")
	}
	return names
}

// styledDate matches the placeholders that log.date governs.
var styledDate = lazy.Regexp(`%[-+ ]?[ac]d`)

// heedLogSettings refuses a log that the user's settings would change, or else puts the user's dates in its format.
func (q *question) heedLogSettings(a arguments) error {
	format := a.last("--format", "--pretty")
	isOwn := strings.Contains(format, "%") || strings.Contains(format, "format:")
	placeholders := strings.ReplaceAll(format, "%%", "")
	var names []string
	heed := func(matters bool, more ...string) {
		if matters {
			names = append(names, more...)
		}
	}
	heed(format == "" && !a.has("--oneline", "--pretty"), "format.pretty")
	heed(!isOwn, "log.mailmap")
	heed(!isOwn && !a.has("--oneline", "--abbrev-commit", "--no-abbrev-commit"), "log.abbrevcommit")
	heed(!isOwn && !a.has("--no-decorate"), "log.decorate")
	heed((!isOwn || strings.Contains(placeholders, "%C")) && !a.has("--no-color", "--color"), "color.ui", "color.diff")
	heed(!a.has("--encoding"), "i18n.logoutputencoding", "i18n.commitencoding")
	heed(!a.has("--no-show-signature") && strings.Contains(q.get(answers.Commits), "\ngpgsig"), "log.showsignature")
	showsDates := styledDate().MatchString(placeholders) ||
		!isOwn && !slices.Contains([]string{"oneline", "short", "full", "raw"}, format) && !a.has("--oneline")
	if showsDates && !a.has("--date") && q.hasSetting("log.date") {
		heed(!isOwn || !q.spellDates(a, format), "log.date")
	}
	return q.checkSettings(names...)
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
