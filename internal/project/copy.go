package project

// This file keeps a copy of a build directory on the user's machine, for programs, debuggers and editors.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Copy has what a goal has left in its build directory, without objects and archives.
type Copy struct {
	goal.Layout
	root    string // stands for the steps' /build
	sources string // the user's
	files   map[string]content.Node
	isGo    bool
}

// copyRoot returns the place of one recipe's copy for one purpose.
func copyRoot(recipeFile, purpose string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", fmt.Errorf("there is no place for the built files: %w", err)
	}
	absolute, err := filepath.Abs(recipeFile)
	name := filepath.Base(filepath.Dir(absolute)) + "-" + content.Sum([]byte(absolute + "\x00" + purpose)).Hex()[:16]
	// The loader's list of directories has no escapes.
	return filepath.Join(cache, "quarry", "built", strings.NewReplacer(":", "-", ";", "-", "$", "-").Replace(name)), err
}

// CopyProgram brings one file here. p is a project of Go, or nil for a plain recipe.
func (p *Project) CopyProgram(
	ctx context.Context, store content.Store, recipeFile string, program content.Entry,
) (*Copy, error) {
	root, err := copyRoot(recipeFile, "program "+program.Name)
	if err != nil {
		return nil, err
	}
	c := &Copy{Layout: goal.Layout{File: path.Join(step.DefaultDir, program.Name)}, root: root}
	c.files = map[string]content.Node{c.File: program.Node}
	if p != nil {
		c.sources, c.isGo = gobuild.Sources(p.Text, p.Dir), true
	}
	return c, c.update(ctx, store)
}

// Copy takes the outputs of ForTree. It writes only what has changed since the last one for that goal.
func (p *Project) Copy(ctx context.Context, store content.Store, g goal.Goal, outputs []content.Entry) (*Copy, error) {
	root, err := copyRoot(p.File, g.String())
	if err != nil {
		return nil, err
	}
	c := &Copy{root: root, sources: p.Dir, files: map[string]content.Node{}}
	err = store.Fetch(ctx, []content.Ref{content.Find(outputs, LayoutOutput).Ref}, func(_ content.Ref, data []byte) error {
		return json.Unmarshal(data, &c.Layout)
	})
	if err != nil {
		return nil, err
	}
	tree := content.Entry{Name: TreeOutput, Node: *content.Find(outputs, TreeOutput)}
	members, err := filetree.List(ctx, store, []content.Entry{tree})
	if err != nil {
		return nil, err
	}
	c.choose(step.DefaultDir, tree.Node, members)
	for name, node := range c.files {
		if target := node.Target; node.Kind == content.KindLink {
			if !path.IsAbs(target) {
				target = path.Join(path.Dir(name), target)
			}
			if path.IsAbs(node.Target) || step.Within(target, Sources) {
				c.files[name] = content.Link(c.Locate(target))
			}
		}
	}
	return c, c.update(ctx, store)
}

func (c *Copy) choose(name string, node content.Node, members map[content.Ref][]content.Entry) {
	isBelow := func(file string) bool { return step.Within(name, file) }
	isWanted := isBelow(c.BuildDir) || slices.ContainsFunc(c.Outside, isBelow)
	if node.Kind == content.KindDirectory && len(members[node.Ref]) > 0 {
		for _, member := range members[node.Ref] {
			c.choose(name+"/"+member.Name, member.Node, members)
		}
	} else if isWanted && (name == c.File || !slices.Contains([]string{".o", ".a", ".gch", ".pch"}, path.Ext(name))) {
		c.files[name] = node
	}
}

func (c *Copy) inRoot(name string) string { return c.root + strings.TrimPrefix(name, step.DefaultDir) }

// Locate returns where a clean, absolute path of the steps is on this machine.
func (c *Copy) Locate(name string) string {
	_, isBuilt := c.files[name]
	isBuilt = isBuilt || step.Within(name, c.BuildDir) && !step.Within(Sources, c.BuildDir)
	if !isBuilt && step.Within(name, Sources) {
		return c.sources + strings.TrimPrefix(name, Sources)
	} else if step.Within(name, step.DefaultDir) {
		return c.inRoot(name)
	}
	return name
}

// update keeps a note of the files beside them. A copy without one may be anything, and is made anew.
// Files are replaced by renaming, so a program that is still running keeps its own.
func (c *Copy) update(ctx context.Context, store content.Store) error {
	if err := os.MkdirAll(filepath.Dir(c.root), 0o777); err != nil {
		return err
	}
	note, err := os.OpenFile(c.root+".json", os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer note.Close()
	if err := unix.Flock(int(note.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	var before map[string]string
	if json.NewDecoder(note).Decode(&before) != nil {
		before, err = nil, os.RemoveAll(c.root)
	}
	if err = errors.Join(err, note.Truncate(0)); err != nil {
		return err
	}
	if err := c.removeOld(before); err != nil {
		return err
	}
	if err := c.writeChanged(ctx, store, before); err != nil {
		return err
	}
	now := map[string]string{}
	for name := range c.files {
		now[name] = c.stamp(name)
	}
	text, err := json.Marshal(now)
	if err == nil {
		_, err = note.WriteAt(text, 0)
	}
	return err
}

// removeOld removes the files and the directories that only the earlier copy had. Those that stay keep what a program
// has written in them.
func (c *Copy) removeOld(before map[string]string) error {
	stays := map[string]bool{step.DefaultDir: true, "/": true}
	for name := range c.files {
		for ; !stays[name]; name = path.Dir(name) {
			stays[name] = true
		}
	}
	if len(before) == 0 {
		return nil
	}
	root, err := os.OpenRoot(c.root) // the copy has links to the user's sources
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer root.Close()
	for name := range before {
		for step.Within(name, step.DefaultDir) && !stays[path.Dir(name)] {
			name = path.Dir(name)
		}
		info, absent := os.Lstat(c.inRoot(name))
		_, isMember := c.files[name] // or else, if it stays, it is now a directory
		if absent == nil && (!stays[name] || !isMember && !info.IsDir()) {
			err = errors.Join(err, root.RemoveAll(strings.TrimPrefix(name, step.DefaultDir+"/")))
		}
	}
	return err
}

// stamp stands for what a path should hold, and for what the disk says of it.
func (c *Copy) stamp(name string) string {
	info, err := os.Lstat(c.inRoot(name))
	if err != nil {
		return "absent"
	} else if info.Mode().Type() == fs.ModeDir {
		return fmt.Sprint(c.files[name].Kind, " in a directory")
	}
	const version = "2 " // files of the first kept their run paths
	node := c.files[name]
	return fmt.Sprint(version, node.Digest, node.Executable, info.Mode(), info.Size(), info.ModTime().UnixNano())
}

func (c *Copy) writeChanged(ctx context.Context, store content.Store, before map[string]string) error {
	byDir := map[string][]content.Entry{}
	for name, node := range c.files {
		if dir := path.Dir(name); before[name] != c.stamp(name) {
			byDir[dir] = append(byDir[dir], content.Entry{Name: path.Base(name), Node: node})
		}
	}
	const atOnce = 16
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(atOnce)
	for dir, entries := range byDir {
		writers.Go(func() error {
			err := filetree.WriteAll(ctx, store, entries, c.inRoot(dir))
			for _, entry := range entries {
				if err == nil && entry.Kind == content.KindFile && c.File != "" && c.sources != "" {
					err = c.relocate(path.Join(dir, entry.Name))
				}
			}
			return err
		})
	}
	return writers.Wait()
}
