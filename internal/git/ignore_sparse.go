package git

// This file gives git the rules that are in its index alone. A sparse checkout may lack a .gitignore on the disk, and
// git then reads it from the index.

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// absentRules returns the entries, as ls-files --stage prints them, of each .gitignore above some names that git would
// read from the index. The names are relative to the top.
func (c *Checkout) absentRules(ctx context.Context, names []string) (entries []string, _ error) {
	absent, seen := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		for dir := path.Dir(name); !seen[dir]; dir = path.Dir(dir) {
			seen[dir] = true
			rules := path.Join(dir, ".gitignore")
			if _, isTracked := slices.BinarySearch(c.index, rules); !isTracked {
				continue
			} else if info, err := os.Lstat(c.absolute(rules)); err != nil || !info.Mode().IsRegular() {
				absent[rules] = true
			}
		}
	}
	if len(absent) == 0 {
		return nil, nil
	}
	listing, err := c.run(ctx, "", "ls-files", "-z", "-t", "--stage", "--", ":(glob)**/.gitignore")
	for _, record := range records(listing) {
		entry, skipsWorktree := strings.CutPrefix(record, "S ")
		if skipsWorktree && absent[nameOf(entry)] {
			entries = append(entries, entry)
		}
	}
	return entries, err
}

func nameOf(entry string) string {
	_, name, _ := strings.Cut(entry, "\t")
	return name
}

// checkIgnoreWith runs check-ignore on an index that has only some entries. It would search the checkout's own from end
// to end for each name.
func (c *Checkout) checkIgnoreWith(ctx context.Context, entries, names []string) (string, error) {
	scratch, err := os.MkdirTemp("", "quarry-index")
	if err != nil {
		return "", &UnreadableError{c.Top, err}
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	index, err := filepath.Abs(scratch + "/index")
	if err != nil {
		return "", &UnreadableError{c.Top, err}
	}
	var rules []string
	for _, entry := range entries {
		rules = append(rules, nameOf(entry))
	}
	if _, err := c.runOn(ctx, index, joinRecords(entries), "update-index", "-z", "--index-info"); err != nil {
		return "", err
	}
	if _, err := c.runOn(ctx, index, joinRecords(rules), "update-index", "-z", "--skip-worktree", "--stdin"); err != nil {
		return "", err
	}
	if err := c.refusePatterns(ctx, index, names); err != nil {
		return "", err
	}
	return c.runOn(ctx, index, joinRecords(names), "check-ignore", "--stdin", "-z")
}

// refusePatterns fails for a name such as "*". check-ignore would take it for a pattern, find an entry that it matches,
// and call it tracked.
func (c *Checkout) refusePatterns(ctx context.Context, index string, names []string) error {
	const atOnce = 100 // which fit on any command line
	patterns := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !strings.ContainsAny(name, `*?[\`)
	})
	for some := range slices.Chunk(patterns, atOnce) {
		if matched, err := c.runOn(ctx, index, "", append([]string{"ls-files", "-z", "--"}, some...)...); err != nil {
			return err
		} else if matched != "" {
			return &UnreadableError{c.Top, fmt.Errorf("git cannot tell whether it ignores one of %q, which as a pattern "+
				"matches %s; rename that file, or add %[2]s to the sparse checkout", some, records(matched)[0])}
		}
	}
	return nil
}
