package offline

// This file searches a project's text.

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// findSpelled returns those of some words that occur in the texts, the environment, or a text file of the mounts.
func findSpelled(mounts []step.Place, texts []string, words ...string) ([]string, error) {
	return findSpelledIn(everything, mounts, texts, words)
}

// findSpelledIn reads only the files that are wanted.
func findSpelledIn(wanted func(Path) bool, mounts []step.Place, texts, words []string) ([]string, error) {
	texts = slices.Concat(texts, os.Environ())
	missing := slices.DeleteFunc(slices.Clone(words), func(word string) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, word) })
	})
	for _, mount := range mounts {
		err := filepath.WalkDir(mount.Path, func(name string, entry fs.DirEntry, err error) error {
			if len(missing) == 0 {
				return fs.SkipAll
			} else if err == nil && entry.Type().IsRegular() && wanted(Path(name)) {
				missing, err = lacks(name, missing)
			}
			return ignoreClosed(err)
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(missing, word) }), nil
}

// lacks removes from some names those that a file holds, unless it is no text.
func lacks(name string, words []string) ([]string, error) {
	err := scanText(name, func(text []byte) {
		words = slices.DeleteFunc(words, func(word string) bool { return bytes.Contains(text, []byte(word)) })
	})
	return words, err
}

// scanText visits a file in pieces that overlap, as far as it is text.
func scanText(name string, visit func([]byte)) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	const window, overlap = 64 << 10, 512 // longer than any name
	for reader := bufio.NewReaderSize(file, window); ; {
		text, err := reader.Peek(window)
		if bytes.IndexByte(text, 0) >= 0 {
			return nil
		}
		if visit(text); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		_, _ = reader.Discard(window - overlap) // it has these bytes
	}
}
