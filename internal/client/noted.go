package client

// This file tells a later command on this machine where a build's sources lie. The cluster knows only their digests.

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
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
	note := filepath.Join(dir, name)
	if earlier, _ := os.ReadFile(note); bytes.Contains(earlier, text) { // a repeated key gives one build to several checkouts
		return nil
	} else if len(earlier) > 0 {
		text = append(earlier, text...)
	}
	// Most builds of a checkout have the same paths, so a note is a link to a list that they share.
	list := "list-" + content.Sum(text).Hex()[:32]
	if info, err := os.Stat(filepath.Join(dir, list)); err != nil || info.Size() != int64(len(text)) {
		if err := renameio.WriteFile(filepath.Join(dir, list), text, 0o600, renameio.WithTempDir(dir)); err != nil {
			return err
		}
	}
	return renameio.Symlink(list, note)
}

// CheckSaveOf is Sealed.CheckSave for a build's id. If no sources were noted for it, it tells them by their bytes.
func (c *Client) CheckSaveOf(ctx context.Context, id string, outputs []content.Entry, into string) error {
	var days []fs.DirEntry
	dir, name, err := notes(id)
	if err == nil {
		days, _ = os.ReadDir(dir) // where none can be read, none were written
	}
	var sources, names []string
	for _, day := range days {
		text, _ := os.ReadFile(filepath.Join(dir, day.Name(), name)) // most days have none, and one may be root's
		sources = append(sources, strings.FieldsFunc(string(text), func(r rune) bool { return r == 0 })...)
	}
	if len(sources) == 0 {
		return c.checkSaveByBytes(ctx, id, outputs, into)
	}
	for _, output := range outputs {
		names = append(names, output.Name)
	}
	return checkSave(into, names, sources)
}
