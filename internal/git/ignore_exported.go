package git

// This file is for a hook that has exported the tracked files below a scratch directory, and builds them from there.
// Git takes that directory for the top, finds none of them at its path, and so ignores those that match a rule.

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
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

// isExported goes by the last name alone, since an export may be of any subdirectory. It refuses a file that has only
// the name of a tracked one. That may be a secret, or an edited source.
func (c *Checkout) isExported(ctx context.Context, name string) (bool, error) {
	info, err := os.Lstat(name)
	if _, noClone := os.Lstat(name + "/.git"); err != nil || noClone == nil {
		return false, nil //nolint:nilerr // What git has said stands.
	} else if err := c.listNamesakes(ctx); err != nil {
		return false, err
	}
	_, last := path.Split(name)
	tracked := c.namesakes[last]
	if info.IsDir() || len(tracked.blobs) == 0 {
		return info.IsDir() && tracked.hasDirectory, nil
	}
	if blob, err := c.blobOf(ctx, name, info); err != nil || slices.Contains(tracked.blobs, blob) {
		return err == nil, err
	}
	return false, &UnreadableError{c.Top, fmt.Errorf("only GIT_DIR names it, and %s is ignored there, but may be an "+
		"edited copy of the tracked %s; set GIT_WORK_TREE to the top of those files, or unset GIT_DIR",
		c.relative(name), tracked.example)}
}

// namesakes are all that an index has under one last name.
type namesakes struct {
	hasDirectory bool
	blobs        []string // the hashes of the files and links
	example      string   // the path of one of those
}

func (c *Checkout) listNamesakes(ctx context.Context) error {
	if c.namesakes != nil {
		return nil
	}
	listing, err := c.run(ctx, "", "ls-files", "--stage", "-z")
	if err != nil {
		return err
	}
	c.namesakes = map[string]namesakes{}
	for _, record := range records(listing) {
		const submodule = "160000"
		entry, name, _ := strings.Cut(record, "\t")
		mode, entry, _ := strings.Cut(entry, " ")
		blob, _, _ := strings.Cut(entry, " ")
		parts := strings.Split(name, "/")
		for i, part := range parts {
			same := c.namesakes[part]
			if i < len(parts)-1 || mode == submodule {
				same.hasDirectory = true
			} else {
				same.blobs, same.example = append(same.blobs, blob), name
			}
			c.namesakes[part] = same
		}
	}
	return nil
}

// blobOf returns git's hash of a link, or of a file's bytes as they are, and "" for anything else.
func (c *Checkout) blobOf(ctx context.Context, name string, info fs.FileInfo) (blob string, err error) {
	if target, noLink := os.Readlink(name); noLink == nil {
		blob, err = c.run(ctx, target, "hash-object", "--no-filters", "--stdin")
	} else if info.Mode().IsRegular() {
		blob, err = c.run(ctx, "", "hash-object", "--no-filters", "--", name)
	}
	return strings.TrimSpace(blob), err
}
