package git

// This file finds the user's settings that change an answer. Steps get only their names.

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

var (
	isOff    = regexp.MustCompile(`(?i)^(false|no|off|0)$`).MatchString
	isOn     = func(value string) bool { return !isOff(value) }
	isAlways = func(value string) bool { return strings.EqualFold(value, "always") }
	isNotUTF = func(value string) bool { return !strings.HasPrefix(strings.ToLower(value), "utf") }
	isAny    = func(string) bool { return true }
)

// counts tells, for each setting, whether a value changes what git prints to a pipe.
var counts = map[string]func(value string) bool{
	"log.date":         func(value string) bool { return value != "default" },
	"log.decorate":     func(value string) bool { return value != "auto" && isOn(value) },
	"log.abbrevcommit": isOn, "log.showsignature": isOn, "log.mailmap": isOff, "format.pretty": isAny,
	"i18n.logoutputencoding": isNotUTF, "i18n.commitencoding": isNotUTF,
	"color.ui": isAlways, "color.diff": isAlways, "color.status": isAlways,
	"status.branch": isOn, "status.relativepaths": isOff, "status.showuntrackedfiles": isAny,
	answers.IgnoresSubmodules: func(value string) bool { return value != "none" && value != "untracked" },
}

// ownIgnoreRule matches the setting by which one submodule is passed over.
var ownIgnoreRule = lazy.Regexp(`^submodule\..*\.ignore$`)

func (q *inquiry) askSettings() {
	listing := q.git("", "config", "-z", "--list")
	if _, err := os.Lstat(q.checkout.Top + "/.gitmodules"); err == nil {
		// A file that git cannot parse has stopped the status already, or does not matter.
		rules, _ := q.checkout.run(q.ctx, "", "config", "-z", "--file=.gitmodules", "--get-regexp", ownIgnoreRule().String())
		listing = rules + listing
	}
	values := map[string]string{}
	for _, record := range records(listing) {
		name, value, _ := strings.Cut(record, "\n")
		values[name] = value // the last one counts
	}
	found := map[string]bool{}
	for name, value := range values {
		if ownIgnoreRule().MatchString(name) {
			name = answers.IgnoresSubmodules
		}
		if matters := counts[name]; matters != nil && matters(value) {
			found[name] = true
		}
	}
	q.set(answers.Settings, strings.Join(slices.Sorted(maps.Keys(found)), " "))
	dates := ""
	if found["log.date"] && q.commit != "" {
		// With a value that git refuses, the stand-in refuses too.
		dates, _ = q.checkout.run(q.ctx, "", "log", "-1", "--no-show-signature", "--format=format:%ad%x00%cd", q.commit, "--")
	}
	q.set(answers.Dates, dates)
}

// askPrivateNames lists what the repository has at its top.
func (q *inquiry) askPrivateNames() {
	var names []string
	for dir := range strings.SplitSeq(q.git("", "rev-parse", "--git-dir", "--git-common-dir"), "\n") {
		entries, err := os.ReadDir(q.checkout.absolute(dir))
		if err != nil {
			q.fail(&UnreadableError{q.checkout.Top, err})
		}
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	}
	slices.Sort(names)
	q.set(answers.PrivateNames, strings.Join(slices.Compact(names), "\x00"))
}
