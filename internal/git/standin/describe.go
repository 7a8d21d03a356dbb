package standin

// This file answers git describe.

import (
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

// noTag matches the failures of git describe that only say that no tag fits.
var noTag = lazy.Regexp(`^fatal: (No names found|No (annotated )?tags can|no tag exactly|cannot describe)`)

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
	isOfHead := len(a.operands) == 0 || len(a.operands) == 1 && q.isHead(a.operands[0])
	if lacksCommits && isOfHead && !a.has("--contains") {
		return q.describeByOutline(a)
	}
	has, err := partsFor(a.operands)
	if err != nil {
		return Reply{}, err
	}
	reply, err := q.consult(has|withTags, slices.DeleteFunc(q.uniqueWords(q.words), isDirtOption))
	// Of a tag that has been renamed, git only warns.
	isFinal := noTag().MatchString(reply.Messages) || reply.Code == 0 && strings.HasPrefix(reply.Messages, "warning: tag ")
	if !lacksCommits && isFinal || q.get(answers.Commit) == "" {
		return reply, err
	}
	return trust(reply, err)
}

// describeByOutline has the system's git describe HEAD in a history of the same shape, and puts in the real commit.
func (q *question) describeByOutline(a arguments) (Reply, error) {
	commit, asked := q.get(answers.Commit), a.last("--abbrev")
	words := append([]string{q.command}, slices.DeleteFunc(a.words(), isDirtOption)...)
	digits, short := q.digits(asked), commit
	if digits > 0 {
		words, short = append(words, "--abbrev=40"), commit[:min(digits, len(commit))]
	}
	return q.inOutline(func(r *repository) (Reply, error) {
		head, err := trust(r.run("rev-parse", "HEAD"))
		if err != nil {
			return head, err
		}
		reply, err := r.run(words...)
		standIn := strings.TrimSpace(head.Output)
		reply.Output = strings.ReplaceAll(reply.Output, standIn, short)
		if reply.Messages = strings.ReplaceAll(reply.Messages, standIn, commit); noTag().MatchString(reply.Messages) {
			return reply, err
		}
		return trust(reply, err)
	})
}

func isDirtOption(word string) bool {
	name, _, _ := strings.Cut(word, "=")
	return name == "--dirty" || name == "--broken"
}
