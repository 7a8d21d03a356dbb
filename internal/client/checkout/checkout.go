// Package checkout seals a recipe file on the user's disk, which hashes all the sources that it names.
package checkout

import (
	"context"
	"os"
	"path/filepath"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

// A Snapshot is a sealed recipe, with what its upload needs.
type Snapshot struct {
	Recipe  content.Ref
	Outputs []string
	Bundle  *content.Bundle
	Sealer  *seal.Sealer
	Paths   []string // of the recipe files and the sources; only from Seal
	// Directories has those among the sources, and all below them; only from Seal.
	Directories map[filetree.FileID]bool
	// LeftOut has the paths that git ignores in those directories; only from Seal.
	LeftOut []string
	// LacksGit says that a recipe of an earlier "quarry init" gives its project no .git, in a checkout; only from Seal.
	LacksGit bool

	stats *filetree.StatCache // may be nil
}

// Seal reads the disk as it is at some time after this process began, and after any earlier call.
func Seal(ctx context.Context, file string) (*Snapshot, error) {
	read := read
	if early := headStart.Swap(nil); early != nil {
		read = *early
	}
	snapshot, err := read(ctx, file)
	if err == nil {
		_ = snapshot.stats.Save() // without it, the next build only hashes more
	}
	return snapshot, err
}

// SealAsEarlier gives what releases before 0.8 made of the same files.
func SealAsEarlier(ctx context.Context, file string) (*Snapshot, error) {
	return readWith(ctx, file, func(s *seal.Sealer) { s.Omitted = seal.OmittedEarlier })
}

// read writes nothing, but for a note of what git took long to find.
func read(ctx context.Context, file string) (*Snapshot, error) { return readWith(ctx, file) }

func readWith(ctx context.Context, file string, settings ...func(*seal.Sealer)) (*Snapshot, error) {
	bundle, options := new(content.Bundle), filetree.Options{HeedGit: true}
	cache, noCache := os.UserCacheDir()
	if file, err := filepath.Abs(file); err == nil && noCache == nil {
		options.Stats = filetree.OpenStatCache(filepath.Join(cache, "quarry", "stat"), file)
	}
	scanner := filetree.NewScanner(bundle, options)
	files := &notingFiles{Files: scanner}
	answering := &answeringFiles{Files: files, scanner: scanner, bundle: bundle}
	snapshot, err := SealFrom(ctx, answering, bundle, file, settings...)
	if err == nil {
		snapshot.Paths, snapshot.Directories, snapshot.stats = files.paths, scanner.Directories(), options.Stats
		snapshot.LeftOut, snapshot.LacksGit = scanner.LeftOut(), answering.lacksGit
	}
	return snapshot, err
}

// SealFrom seals a recipe as files show it, which put their blobs in bundle.
func SealFrom(
	ctx context.Context, files seal.Files, bundle *content.Bundle, file string, settings ...func(*seal.Sealer),
) (*Snapshot, error) {
	sealer := seal.NewSealer(files, bundle)
	sealer.TakesStored = true
	for _, set := range settings {
		set(sealer)
	}
	node, outputs, err := sealer.Seal(ctx, file)
	if err != nil {
		return nil, err
	}
	return &Snapshot{Recipe: node.Ref, Outputs: outputs, Bundle: bundle, Sealer: sealer}, nil
}

// notingFiles notes the paths that a sealer asks for.
type notingFiles struct {
	seal.Files
	paths []string
}

func (f *notingFiles) Locate(ctx context.Context, path string) (string, error) {
	f.paths = append(f.paths, path)
	return f.Files.Locate(ctx, path)
}

func (f *notingFiles) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	f.paths = append(f.paths, paths...)
	return f.Files.Resolve(ctx, paths)
}
