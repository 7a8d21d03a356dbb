package client

// This file tells a later command on this machine where a build's sources lie. The cluster knows only their digests.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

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
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	var text []byte
	for _, path := range s.files.paths {
		if !filepath.IsAbs(path) {
			path = here + "/" + path // not cleaned, since a link may come before a ..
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
	// A repeated key gives one build to several checkouts.
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

// CheckSaveOf is Sealed.CheckSave for the sources that were noted for a build, if any were.
func CheckSaveOf(id string, outputs []content.Entry, into string) error {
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
	for _, output := range outputs {
		names = append(names, output.Name)
	}
	return checkSave(into, names, sources)
}
