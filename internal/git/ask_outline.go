package git

// This file makes the outline of a long history. See answers.Outline.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
)

// recallOutline keeps each checkout's last outline in the directory cache, since git takes seconds to walk through a
// million commits. facts are all that it depends on.
func (q *inquiry) recallOutline(cache string, tags []tag, facts string) string {
	if cache == "" {
		return q.outline(tags)
	}
	key := fmt.Sprintf("%x\n", sha256.Sum256([]byte(facts)))
	file := fmt.Sprintf("%s/outline-1-%x", cache, sha256.Sum256([]byte(q.checkout.Top)))
	text, _ := os.ReadFile(file) // without it, git is asked
	if outline, isCurrent := strings.CutPrefix(string(text), key); isCurrent {
		return outline
	}
	outline := q.outline(tags)
	if q.failure() == nil && os.MkdirAll(cache, 0o700) == nil {
		_ = renameio.WriteFile(file, []byte(key+outline), 0o600) // without it, git is asked again
	}
	return outline
}

func (q *inquiry) outline(tags []tag) string {
	times, tagLines := map[string]string{}, map[string]string{}
	for line := range strings.Lines(q.git("", "for-each-ref", "--format=%(refname) %(taggerdate:unix)", "refs/tags")) {
		name, time, _ := strings.Cut(strings.TrimSpace(line), " ")
		times[name] = time
	}
	for _, t := range tags {
		line := "tag " + strings.TrimPrefix(t.name, "refs/tags/")
		if t.object != t.target {
			line += " " + cmp.Or(times[t.name], "0") // the first tags of git's had no time
		}
		tagLines[t.target] += line + "\n"
	}
	var outline strings.Builder
	places := map[string]int{}
	history := q.git("", "rev-list", "--topo-order", "--reverse", "--timestamp", "--parents", q.commit, "--")
	for line := range strings.Lines(history) {
		fields := strings.Fields(line) // the time, the commit and its parents
		places[fields[1]] = len(places)
		outline.WriteString(fields[0])
		for _, parent := range fields[2:] {
			outline.WriteString(" " + strconv.Itoa(places[fields[1]]-places[parent]))
		}
		outline.WriteString("\n" + tagLines[fields[1]])
	}
	return outline.String()
}
