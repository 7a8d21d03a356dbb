package git

// This file finds the user's settings that may change an answer. Steps get only their names.

import (
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

// harmless matches "name=value", in lower case, for the settings that are known to change no answer of the stand-in's:
// they are about something else, or the answers that the user's git has printed already follow them.
// Any other in one of answers.Sections counts.
var harmless = lazy.Regexp(`(?s)^(` +
	`core\.(abbrev|alternaterefs\w+|askpass|attributesfile|bare|bigfilethreshold|check(roundtripencoding|stat)|` +
	`comment(char|string)|commitgraph|(loose)?compression|createobject|deltabasecachelimit|editor|excludesfile|filemode|` +
	`filesreflocktimeout|fs(cache|monitor\w*|ync\w*)|gitproxy|hidedotfiles|hookspath|ignore(case|stat)|logallrefupdates|` +
	`longpaths|multipackindex|packed\w+|pager|precomposeunicode|prefersymlinkrefs|preloadindex|` +
	`protect(hfs|ntfs)|notesref|repositoryformatversion|safecrlf|sharedrepository|sparsecheckout(cone)?|splitindex|` +
	`restrictinheritedhandles|unsetenvvars|` +
	`sshcommand|symlinks|trustctime|untrackedcache|usebuiltinfsmonitor|warnambiguousrefs|whitespace|worktree)=.*|` +
	`diff\.(\*\.\w+|algorithm|colormoved(ws)?|(compaction|indent)heuristic|(interhunk)?context|dirstat|external|` +
	`(gui)?tool|(mnemonic|no|src|dst)prefix|renamelimit|renames|stat(graph|name)width|submodule|suppressblankempty|` +
	`trustexitcode|wordregex|wserrorhighlight)=.*|` +
	`format\.(attach|cc|cover\w+|encodeemailheaders|filenamemaxlength|forceinbodyfrom|from|headers|mboxrd|` +
	`noprefix|notes|numbered|outputdirectory|sign(off|ature|aturefile)|subjectprefix|suffix|thread|to|useautobase)=.*|` +
	`log\.(diffmerges|excludedecoration|follow|graphcolors|initialdecorationset|showroot)=.*|` +
	`status\.(aheadbehind|displaycommentprefix|renamelimit|renames|short|showstash|submodulesummary)=.*|` +
	`(color\.(\*\.\w+|advice|branch|grep|interactive|pager|push|remote|showbranch|transport)|` +
	`column\.(branch|clean|status)|tag\.(forcesignannotated|gpgsign))=.*|` +
	// These are harmless with some values.
	`(core\.(quotepath|usereplacerefs)|log\.mailmap|status\.relativepaths|diff\.autorefreshindex|` +
	`color\.\w+)=(true|yes|on|1)|` +
	`(core\.autocrlf|log\.(abbrevcommit|decorate|showsignature)|status\.branch|diff\.relative|color\.\w+|` +
	`apply\.ignorewhitespace)=(false|no|off|0|)|(log\.decorate|color\.\w+)=(auto|never)|` +
	`column\.\w+=((column|row|plain|dense|nodense)[ ,]+)*(auto|never)([ ,]+(column|row|plain|dense|nodense))*|` +
	`core\.eol=(lf|native)|log\.date=default|i18n\.(commit|logoutput)encoding=utf-?8|status\.showuntrackedfiles=normal|` +
	`diff\.ignoresubmodules=(none|untracked)|apply\.whitespace=(no)?warn)$`)

// shapesPatch matches "name=value" for the settings that git reads for a patch, but for those that keepsPatch matches.
// Those of colors are in their own section.
var (
	shapesPatch = lazy.Regexp(`^(diff\.|core\.whitespace=)`)
	keepsPatch  = lazy.Regexp(`(?s)^diff\.((autorefreshindex|colormoved(ws)?|(gui)?tool|(ignore)?submodules?|` +
		`wserrorhighlight)=.*|((mnemonic|no)prefix|relative)=(false|no|off|0|)|renames=(true|yes|on|1))$`)
)

// listedName matches the settings that git reads only if git help --config lists them, but for the unlisted ones.
var (
	listedName = lazy.Regexp(`^(core|diff|log|status)\.[a-z0-9-]+$`)
	unlisted   = []string{"core.disambiguate", "diff.color", "diff.suppress-blank-empty", "status.color"}
)

// idleness returns a test for the settings that the user's git never reads, such as misspelt ones.
func (q *inquiry) idleness() func(name string) bool {
	known := sync.OnceValue(func() []string {
		listing, _ := q.checkout.run(q.ctx, "", "help", "--config") // without it, every setting counts
		return strings.Fields(strings.ToLower(listing))
	})
	return func(name string) bool {
		return listedName().MatchString(name) && !slices.Contains(unlisted, name) &&
			slices.Contains(known(), "core.bare") && !slices.Contains(known(), name)
	}
}

// ownIgnoreRule matches the setting by which one submodule is passed over.
const ownIgnoreRule = `^submodule\..*\.ignore$`

func (q *inquiry) askSettings(submitted Submitted) {
	listing := q.git("", "config", "-z", "--list")
	if _, err := os.Lstat(q.checkout.Top + "/.gitmodules"); err == nil {
		// A file that git cannot parse has stopped the status already, or does not matter.
		rules, _ := q.checkout.run(q.ctx, "", "config", "-z", "--file=.gitmodules", "--get-regexp", ownIgnoreRule)
		listing = rules + listing
	}
	values := map[string]string{}
	for _, record := range records(listing) {
		name, value, hasValue := strings.Cut(record, "\n")
		if values[name] = strings.ToLower(value); !hasValue { // the last one counts
			values[name] = "true"
		}
	}
	_, hasMailmap := submitted[q.checkout.Top+"/.mailmap"]
	_, noMailmap := os.Lstat(q.checkout.Top + "/.mailmap")
	_, noGrafts := os.Lstat(q.checkout.absolute(q.git("", "rev-parse", "--git-path", "info/grafts")))
	found := map[string]bool{
		answers.OuterMailmap: noMailmap == nil && !hasMailmap, answers.Grafts: noGrafts == nil,
		answers.Notes: q.git("", "for-each-ref", "--count=1", "refs/notes") != "",
	}
	isIdle, ofPatches := q.idleness(), map[string]bool{}
	for name, value := range values {
		if first, last := strings.IndexByte(name, '.'), strings.LastIndexByte(name, '.'); first < last {
			name = name[:first] + ".*" + name[last:] // that part is the user's own word
		}
		if name == "submodule.*.ignore" {
			name = answers.IgnoresSubmodules
		} else if name == "core.autocrlf" && value == "input" {
			name = answers.StripsReturns
		}
		setting := name + "=" + value
		found[name] = found[name] || !harmless().MatchString(setting) && !isIdle(name)
		if shapesPatch().MatchString(setting) && !keepsPatch().MatchString(setting) && !isIdle(name) {
			ofPatches[name] = true
		}
	}
	for _, section := range answers.Sections {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(found)), func(name string) bool {
			return !found[name] || answers.SectionOf(name) != section
		})
		if section == "patch" {
			names = slices.Sorted(maps.Keys(ofPatches))
		}
		q.set(answers.Settings(section), strings.Join(names, "\n"))
	}
	dates := ""
	if found["log.date"] && q.commit != "" {
		// With a value that git refuses, the stand-in refuses too.
		dates, _ = q.checkout.run(q.ctx, "", "log", "-1", "--no-show-signature", "--format=format:%ad%x00%cd", q.commit, "--")
	}
	q.set(answers.Dates, dates)
}

// askPrivateNames lists what the repository has at its top, and its hooks.
func (q *inquiry) askPrivateNames() {
	var names, hooks []string
	list := func(dir, prefix string) {
		entries, err := os.ReadDir(dir)
		if err != nil && prefix == "" {
			q.fail(&UnreadableError{q.checkout.Top, err})
		}
		for _, entry := range entries {
			name := prefix + entry.Name()
			if names = append(names, name); prefix == "" || strings.HasSuffix(name, ".sample") {
				continue
			} else if info, err := os.Stat(dir + "/" + entry.Name()); err == nil && !info.IsDir() && info.Mode()&0o100 != 0 {
				hooks = append(hooks, name)
			}
		}
	}
	own, common, _ := strings.Cut(q.git("", "rev-parse", "--git-dir", "--git-common-dir"), "\n")
	list(q.checkout.absolute(own), "")
	list(q.checkout.absolute(common), "")
	list(q.checkout.absolute(common)+"/hooks", "hooks/")
	slices.Sort(names)
	q.set(answers.PrivateNames, strings.Join(slices.Compact(names), "\x00"))
	q.set(answers.Hooks, strings.Join(hooks, "\x00"))
}
