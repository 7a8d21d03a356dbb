package client

// This file tells a later command on this machine where a build's sources lie. The cluster knows only their digests.

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/quarrylabs/quarry/internal/content"
)

// notesLast is how long a note is kept at least. Each day has a directory, so that old ones are cheap to find.
const notesLast = 14 * 24 * time.Hour

// notes returns the directory of the days, and the name of a build's note in one of them.
func notes(id string) (dir, name string, err error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "quarry", "sources-1"), content.Sum([]byte(id)).Hex(), err
}

// NoteSources keeps the paths of the sources for CheckSaveOf. It takes what Seal returned.
func (s *Sealed) NoteSources(id string) error {
	dir, name, err := notes(id)
	if err != nil {
		return err
	}
	here := absolute("")
	var text []byte
	for _, path := range s.files.paths {
		if !filepath.IsAbs(path) {
			text = append(text, here...)
		}
		text = append(append(text, path...), 0)
	}
	now := time.Now().UTC()
	days, _ := os.ReadDir(dir) // old notes only take room
	for _, day := range days {
		if day.Name() < now.Add(-notesLast).Format(time.DateOnly) {
			_ = os.RemoveAll(filepath.Join(dir, day.Name()))
		}
	}
	dir = filepath.Join(dir, now.Format(time.DateOnly))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// Most builds of a checkout have the same paths, so a note is a link to a list that they share.
	list := "list-" + content.Sum(text).Hex()[:32]
	if info, err := os.Stat(filepath.Join(dir, list)); err != nil || info.Size() != int64(len(text)) {
		if err := renameio.WriteFile(filepath.Join(dir, list), text, 0o600, renameio.WithTempDir(dir)); err != nil {
			return err
		}
	}
	for i := 0; ; i++ { // a repeated key gives one build to several checkouts, perhaps at once
		note := nthNote(dir, name, i)
		if err := os.Symlink(list, note); !errors.Is(err, fs.ErrExist) {
			return err
		} else if target, _ := os.Readlink(note); target == list {
			return nil
		}
	}
}

func nthNote(day, name string, n int) string {
	if n > 0 {
		name += "." + strconv.Itoa(n)
	}
	return filepath.Join(day, name)
}

// readNotes returns the paths of a build's sources in each checkout that has noted them.
func readNotes(id string) (paths []string) {
	dir, name, err := notes(id)
	if err != nil {
		return nil
	}
	days, _ := os.ReadDir(dir) // where none can be read, none were written
	for _, day := range days {
		for i := 0; ; i++ {
			text, err := os.ReadFile(nthNote(filepath.Join(dir, day.Name()), name, i))
			if err != nil { // most days have none, and one may be root's
				break
			}
			paths = append(paths, strings.FieldsFunc(string(text), func(r rune) bool { return r == 0 })...)
		}
	}
	return paths
}

// CheckSaveOf is Sealed.CheckSave for a build's id. It tells the sources by their bytes if none were noted,
// or if an output is named like part of a noted path: the directory could hold another checkout, or sources that were moved.
func (c *Client) CheckSaveOf(ctx context.Context, id string, outputs []content.Entry, into string) error {
	sources, named := readNotes(id), map[string]bool{}
	for _, output := range outputs {
		named[output.Name] = true
	}
	if err := checkSave(into, slices.Collect(maps.Keys(named)), sources); err != nil {
		return err
	}
	if len(sources) > 0 && !slices.ContainsFunc(sources, func(path string) bool {
		return slices.ContainsFunc(strings.Split(path, "/"), func(name string) bool { return named[name] })
	}) {
		return nil
	}
	return c.checkSaveByBytes(ctx, id, outputs, into)
}
