package git

// This file is for a hook that has exported the tracked files below a scratch directory, and builds them from there.
// Git takes that directory for the top, finds none of them at its path, and so ignores those that match a rule.

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// withoutExported drops the ignored paths that are copies of tracked files, and the directories that may lead to one.
func (c *Checkout) withoutExported(ctx context.Context, ignored []string) (rest []string, _ error) {
	for _, name := range ignored {
		if isExported, err := c.isExported(ctx, name); err != nil {
			return nil, err
		} else if !isExported {
			rest = append(rest, name)
		}
	}
	return rest, nil
}

// isExported refuses a file that has only the name of a tracked one. It may be a secret, or an edited source.
func (c *Checkout) isExported(ctx context.Context, name string) (_ bool, doubt error) {
	info, err := os.Lstat(name)
	if _, noClone := os.Lstat(name + "/.git"); err != nil || noClone == nil {
		return false, nil //nolint:nilerr // What git has said stands.
	}
	for tail, more := c.relative(name), true; more; _, tail, more = strings.Cut(tail, "/") {
		if info.IsDir() && c.Below(c.Top).Tracks(tail) {
			return true, nil
		} else if !c.Below(c.Top).Has(tail) {
			continue
		}
		tracked, err := c.run(ctx, "", "cat-file", "blob", ":0:"+tail)
		if err != nil || holds(name, info, tracked) {
			return err == nil, err
		}
		doubt = &UnreadableError{c.Top, fmt.Errorf("only GIT_DIR names it, and %s is ignored there, but may be an edited copy "+
			"of the tracked %s; set GIT_WORK_TREE to the top of those files, or unset GIT_DIR", c.relative(name), tail)}
	}
	return false, doubt
}

func holds(name string, info fs.FileInfo, text string) bool {
	if target, err := os.Readlink(name); err == nil {
		return target == text
	} else if !info.Mode().IsRegular() || info.Size() != int64(len(text)) {
		return false
	}
	own, err := os.ReadFile(name)
	return err == nil && string(own) == text
}
