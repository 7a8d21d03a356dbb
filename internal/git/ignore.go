package git

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A Standing is what git makes of a path.
type Standing uint8

// The standings.
const (
	NoCheckout Standing = iota
	Ignored             // and not tracked
	Shared              // tracked, or offered to be
)

// Standings judges each path by the innermost checkout around its parent. Where git cannot tell, a path is Ignored,
// and the error says why. A directory's path with a slash at its end stands for any name in that directory.
func (all *Checkouts) Standings(ctx context.Context, paths []string) (map[string]Standing, error) {
	standings, asked := map[string]Standing{}, map[*Checkout][]string{}
	for _, name := range paths {
		if all.isPrivate(path.Clean(name)) {
			standings[name] = Ignored
		} else if c := all.Around(path.Dir(name)); c != nil {
			standings[name], asked[c] = Shared, append(asked[c], name)
		}
	}
	checkouts := slices.SortedFunc(maps.Keys(asked), func(a, b *Checkout) int { return strings.Compare(a.Top, b.Top) })
	ignored, errs := make([][]string, len(checkouts)), make([]error, len(checkouts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, c := range checkouts {
		group.Go(func() error {
			if ignored[i], errs[i] = c.ignoredAmong(ctx, asked[c]); errs[i] != nil {
				ignored[i] = asked[c]
			}
			return nil
		})
	}
	_ = group.Wait() // the errors are in errs, in a fixed order
	for _, name := range slices.Concat(ignored...) {
		standings[name] = Ignored
	}
	return standings, cmp.Or(errs...)
}

// ignoredAmong spares git the tracked paths. Left to itself, check-ignore would search the whole index for each path,
// and would take an untracked name such as "*.c" for a pattern.
func (c *Checkout) ignoredAmong(ctx context.Context, paths []string) ([]string, error) {
	if err := c.ReadIndex(ctx); err != nil {
		return nil, err
	}
	var untracked []string
	for _, name := range paths {
		if !c.Tracks(path.Clean(name)) {
			untracked = append(untracked, "./"+c.relative(name)) // a colon at the start would have a meaning
		}
	}
	if len(untracked) == 0 {
		return nil, nil
	}
	absent, err := c.absentRules(ctx, untracked)
	if err != nil {
		return nil, err
	}
	var output string
	if len(absent) == 0 {
		output, err = c.run(ctx, joinRecords(untracked), "check-ignore", "--no-index", "--stdin", "-z")
	} else {
		output, err = c.checkIgnoreWith(ctx, absent, untracked)
	}
	if errors.Is(err, errNone) {
		return nil, nil
	}
	ignored := records(output)
	for i, name := range ignored {
		ignored[i] = strings.TrimSuffix(c.Top, "/") + strings.TrimPrefix(name, ".")
	}
	if err == nil && c.isAstray {
		return c.withoutExported(ctx, ignored)
	}
	return ignored, err
}

// IgnoredDirectories tells which directories git ignores as a whole: by their own names or a parent's, or by a rule
// for all that is in them, as a virtual environment has in its own .gitignore. The top of a checkout is never one.
// After it has returned without an error, the index of the checkout around each directory has been read.
func (all *Checkouts) IgnoredDirectories(ctx context.Context, dirs []string) (map[string]bool, error) {
	var asked []string
	for _, dir := range dirs {
		if c := all.Around(dir); c == nil {
			continue
		} else if err := c.ReadIndex(ctx); err != nil {
			return nil, err
		} else if !c.Tracks(dir) {
			asked = append(asked, dir, dir+"/")
		}
	}
	standings, err := all.Standings(ctx, asked)
	if err != nil {
		return nil, err
	}
	ignored := map[string]bool{}
	for _, dir := range dirs {
		if ignored[dir] = all.isPrivate(dir) || standings[dir] == Ignored; !ignored[dir] && standings[dir+"/"] == Ignored {
			if ignored[dir], err = all.ignoresMembers(ctx, dir); err != nil {
				return nil, err
			}
		}
	}
	return ignored, nil
}

// ignoresMembers reports whether no later rule takes a member of a directory back.
func (all *Checkouts) ignoresMembers(ctx context.Context, dir string) (bool, error) {
	entries, _ := os.ReadDir(dir) // whoever reads the directory reports that error
	var members []string
	for _, entry := range entries {
		members = append(members, path.Join(dir, entry.Name()))
	}
	standings, err := all.Standings(ctx, members)
	return !slices.ContainsFunc(members, func(name string) bool { return standings[name] != Ignored }), err
}
