package client

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/client/checkout"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxReseals is how often one submission starts over because a source changed under it.
const maxReseals = 2

// A Source says what to build: a recipe file, and all of its outputs or one.
type Source struct {
	File   string
	Output *string // nil for all
	// Text, if it is set, stands in for the bytes of the file.
	Text []byte
}

// ParseSource reads FILE or FILE^NAME. In FILE, ^^ is a literal ^, read from the left.
// If only the name is wrong, it returns the parts with the error.
func ParseSource(text string) (Source, error) {
	var source Source
	for rest := text; ; rest = rest[1:] {
		var part string
		var found bool
		part, rest, found = strings.Cut(rest, "^")
		source.File += part
		if !strings.HasPrefix(rest, "^") {
			if found {
				source.Output = &rest
			}
			break
		}
		source.File += "^"
	}
	if source.File == "" {
		return Source{}, inputErrorf("%q names no recipe file", text)
	}
	if source.Output != nil && strings.ContainsAny(*source.Output, "^/") {
		return source, inputErrorf("%q is not FILE or FILE^NAME: a name has no ^ or /, and a ^ in a path is written ^^", text)
	}
	return source, nil
}

// A Sealed is a Source whose local paths have been hashed.
type Sealed struct {
	// Outputs names what the build will produce.
	Outputs []string
	// LacksGit is as in checkout.Snapshot.
	LacksGit bool

	source   Source
	snapshot *checkout.Snapshot
	origin   func() *wire.BuildSource // nil after SealFrom
	recipe   content.Ref
	bundle   *content.Bundle
	sealer   *seal.Sealer
	paths    []string // of the recipe files and the sources; nil after SealFrom
	reseals  int
	hidesGit bool    // as in checkout.Snapshot
	remember func()  // see checkout.Snapshot.Remember; nil once it has been called
	search   *search // from SealFinal, until an upload has used it

	directories map[filetree.FileID]bool // of sources
	leftOut     []string                 // see filetree.Scanner.LeftOut
}

// Seal reads and checks a source. It needs no cluster.
func Seal(ctx context.Context, source Source) (*Sealed, error) {
	sealed := &Sealed{source: source, origin: findSource(ctx, source.File)}
	return sealed, sealed.resealAfter(ctx, sealed.seal(ctx))
}

// SealFrom seals a recipe as files show it, which put their blobs in bundle. If a
// source changes before it is uploaded, Submit's error holds a *content.ChangedError.
func SealFrom(ctx context.Context, files seal.Files, bundle *content.Bundle, file string) (*Sealed, error) {
	sealed := &Sealed{source: Source{File: file}, reseals: maxReseals}
	snapshot, err := checkout.SealFrom(ctx, files, bundle, file)
	return sealed, sealed.take(ctx, snapshot, err)
}

// Derive seals another text of the recipe file over the same sources, whatever the disk holds by now. It must follow a
// Submit of s, since that may seal again.
func (s *Sealed) Derive(ctx context.Context, text []byte) (*Sealed, error) {
	derived := &Sealed{source: Source{File: s.source.File, Text: text}, origin: s.origin, reseals: maxReseals}
	snapshot, err := s.snapshot.Derive(ctx, text)
	err = derived.take(ctx, snapshot, err)
	derived.remember = nil // s has done that
	return derived, err
}

// LeftOut returns the absolute paths that git ignores in the source directories, and that no recipe names itself.
// A directory's path ends with a slash.
func (s *Sealed) LeftOut() []string {
	if s == nil || len(s.leftOut) == 0 {
		return nil
	}
	named := map[string]bool{}
	for _, path := range s.paths {
		named[filepath.Clean(path)] = true
	}
	return slices.DeleteFunc(slices.Clone(s.leftOut), func(path string) bool { return named[filepath.Clean(path)] })
}

// fileHash tells the builds of one recipe file from others. It is 0 after SealFrom.
func (s *Sealed) fileHash() uint64 {
	if s.paths == nil {
		return 0
	}
	sum := content.Sum([]byte(realPath(s.source.File)))
	return binary.BigEndian.Uint64(sum[:])
}

// resealAfter seals again if err says that a source changed. Otherwise it returns err.
func (s *Sealed) resealAfter(ctx context.Context, err error) error {
	for isChanged(err) {
		if s.reseals++; s.reseals > maxReseals {
			return inputErrorf("%w; build again once it is no longer being written", err)
		}
		err = s.seal(ctx)
	}
	return err
}

func isChanged(err error) bool {
	_, changed := errors.AsType[*content.ChangedError](err)
	return changed
}

func (s *Sealed) seal(ctx context.Context) error {
	snapshot, err := checkout.SealWatched(ctx, s.source.File, s.source.Text, func(*checkout.Progress) {})
	return s.take(ctx, snapshot, err)
}

// resealAsEarlier has s stand for the same files as a release before 0.8 sealed them, which is how the build of a
// repeated key may have them. It reports whether that is another recipe.
func (s *Sealed) resealAsEarlier(ctx context.Context) bool {
	if s.paths == nil || s.source.Text != nil {
		return false
	}
	snapshot, err := checkout.SealAsEarlier(ctx, s.source.File)
	return err == nil && snapshot.Recipe != s.recipe && s.take(ctx, snapshot, nil) == nil
}

// take has s stand for the outcome of sealing.
func (s *Sealed) take(ctx context.Context, snapshot *checkout.Snapshot, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		return &InputError{err}
	}
	s.snapshot, s.recipe, s.Outputs = snapshot, snapshot.Recipe, snapshot.Outputs
	s.remember, s.hidesGit = snapshot.Remember, snapshot.HidesGit
	s.bundle, s.sealer, s.paths = snapshot.Bundle, snapshot.Sealer, snapshot.Paths
	s.directories, s.leftOut, s.LacksGit = snapshot.Directories, snapshot.LeftOut, snapshot.LacksGit
	if name := s.source.Output; name != nil {
		if !slices.Contains(s.Outputs, *name) {
			return inputErrorf("%s has no output %q%s", s.source.File, *name, recipe.Suggest(*name, s.Outputs))
		}
		s.Outputs = []string{*name}
	}
	return nil
}

// upload makes the recipe and its sources durable.
func (s *Sealed) upload(ctx context.Context, store content.Store) (*content.Upload, error) {
	for {
		adopted, err := s.sealer.Retain(ctx, store)
		if err != nil {
			if _, unusable := errors.AsType[*seal.Error](err); unusable {
				return nil, &InputError{err}
			}
			return nil, err
		}
		upload, err := store.Upload(content.Urgently(ctx), s.bundle, []content.Ref{s.recipe})
		if err == nil {
			var consistent bool
			if upload.Receipts, consistent = content.MergeReceipts(append(adopted, upload.Receipts...)); consistent {
				return upload, nil
			}
		} else if err := s.resealAfter(ctx, err); err != nil {
			return nil, err
		}
	}
}
