package standin

// This file answers git describe.

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
)

// noTag matches the failures of git describe that only say that no tag fits.
var noTag = regexp.MustCompile(`^fatal: (No names found|No (annotated )?tags can|no tag exactly|cannot describe)`)

func (q *question) describe() (Reply, error) {
	a, err := q.arguments("--tags --always --long --abbrev --dirty --broken --match= --exclude= --exact-match " +
		"--first-parent --candidates= --contains")
	if err != nil {
		return Reply{}, err
	} else if a.has("--contains") && !q.is(answers.HasAllTags) {
		return Reply{}, errOtherTags
	}
	marksDirt := a.has("--dirty", "--broken")
	if marksDirt && len(a.operands) > 0 {
		return fatal("option '--dirty' and commit-ishes cannot be used together")
	}
	reply, err := q.describeCommit(a)
	if err == nil && reply.Code == 0 && marksDirt && q.is(answers.IsDirty) {
		mark := a.last("--dirty")
		if mark == "" && !slices.Contains(q.words, "--dirty=") {
			mark = "-dirty"
		}
		reply.Output = strings.TrimSuffix(reply.Output, "\n") + mark + "\n"
	}
	return reply, err
}

func (q *question) describeCommit(a arguments) (Reply, error) {
	isExact := a.has("--exact-match") || a.last("--candidates") == "0"
	lacksCommits := !isExact && q.is(answers.IsCut)
	if lacksCommits {
		if reply, known := q.recallDescription(a); known {
			return reply, nil
		}
	}
	has, err := partsFor(a.operands)
	if err != nil {
		return Reply{}, err
	}
	reply, err := q.consult(has|withTags, slices.DeleteFunc(q.uniqueWords(q.words), func(word string) bool {
		name, _, _ := strings.Cut(word, "=")
		return name == "--dirty" || name == "--broken"
	}))
	// Of a tag that has been renamed, git only warns.
	isFinal := noTag.MatchString(reply.Messages) || reply.Code == 0 && strings.HasPrefix(reply.Messages, "warning: tag ")
	if !lacksCommits && isFinal || q.get(answers.Commit) == "" {
		return reply, err
	}
	return trust(reply, err)
}

// recallDescription gives what the user's git has found in the whole history, in the form that the options ask for.
// Patterns leave that as it is if the tag passes them, since they only take its rivals away.
func (q *question) recallDescription(a arguments) (_ Reply, known bool) {
	if a.has("--first-parent", "--candidates", "--contains") ||
		len(a.operands) > 0 && !slices.Equal(a.operands, []string{"HEAD"}) {
		return Reply{}, false
	}
	file := answers.Description
	if a.has("--tags") {
		file = answers.DescriptionByTags
	}
	commit, digits := q.get(answers.Commit), q.get(answers.Abbrev)
	if asked := a.last("--abbrev"); asked != "" {
		digits = strings.TrimPrefix(q.uniqueWords([]string{"--abbrev=" + asked})[0], "--abbrev=")
	}
	length, err := strconv.Atoi(digits)
	if err != nil || length < 0 || length == 0 && a.has("--long") {
		return Reply{}, false
	}
	short := commit[:min(cmp.Or(length, len(commit)), len(commit))]
	description := strings.TrimSuffix(q.get(file), "-g"+commit)
	if description == "" && a.has("--always") {
		return Reply{Output: short + "\n"}, true
	} else if description == "" {
		reply, _ := fatal("No tags can describe '%s'.", commit)
		return reply, true
	}
	dash := max(strings.LastIndexByte(description, '-'), 0)
	tag, distance := description[:dash], description[dash+1:]
	fits := func(pattern string) bool { return matches(pattern, tag) }
	if a.has("--match") && !slices.ContainsFunc(a.values("--match"), fits) ||
		slices.ContainsFunc(a.values("--exclude"), fits) {
		return Reply{}, false
	}
	if length > 0 && (distance != "0" || a.has("--long")) {
		tag += "-" + distance + "-g" + short
	}
	return Reply{Output: tag + "\n"}, true
}

// matches is glob(7) for a tag, in which a slash is like any other sign.
func matches(pattern, tag string) bool {
	plain := strings.NewReplacer("/", "\x00", "[!", "[^")
	found, _ := path.Match(plain.Replace(pattern), plain.Replace(tag)) // a bad pattern matches nothing
	return found
}
