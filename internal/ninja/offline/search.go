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
	texts = slices.Concat(texts, os.Environ())
	missing := slices.DeleteFunc(slices.Clone(words), func(word string) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, word) })
	})
	for _, mount := range mounts {
		err := filepath.WalkDir(mount.Path, func(name string, entry fs.DirEntry, err error) error {
			if len(missing) == 0 {
				return fs.SkipAll
			} else if err == nil && entry.Type().IsRegular() {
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
	file, err := os.Open(name)
	if err != nil {
		return words, err
	}
	defer file.Close()
	const window, overlap = 64 << 10, 512 // longer than any name
	for reader := bufio.NewReaderSize(file, window); ; {
		text, err := reader.Peek(window)
		if bytes.IndexByte(text, 0) >= 0 {
			return words, nil
		}
		words = slices.DeleteFunc(words, func(word string) bool { return bytes.Contains(text, []byte(word)) })
		if errors.Is(err, io.EOF) {
			return words, nil
		} else if err != nil {
			return nil, err
		}
		_, _ = reader.Discard(window - overlap) // it has these bytes
	}
}
