// Package checkout seals a recipe file on the user's disk, which hashes all the sources that it names.
package checkout

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"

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
	// HidesGit says that a recipe is of "quarry init --no-git", so nothing of git's may be uploaded; only from Seal.
	HidesGit bool
	// Answers has the trees that stand for git's answers; only from Seal.
	Answers []content.Node
	// Program is this program, if the recipe names it; only from Seal.
	Program *content.Node

	stats *filetree.StatCache // may be nil
	seen  *record             // only from Seal
}

// Seal reads the disk as it is at some time after this process began, and after any earlier call.
func Seal(ctx context.Context, file string) (*Snapshot, error) {
	return SealWatched(ctx, file, nil, func(*Progress) {})
}

// SealWatched is Seal that first hands its progress to watch, which must not wait for it.
// Unless text is nil, it stands in for the bytes of the file.
func SealWatched(ctx context.Context, file string, text []byte, watch func(*Progress)) (*Snapshot, error) {
	r := takeHeadStart(file)
	if r != nil && text != nil {
		r.stop()
	}
	if r == nil || text != nil {
		r = newReading(file, text)
	}
	watch(r.progress)
	defer context.AfterFunc(ctx, r.stop)()
	return r.result()
}

// Remember keeps the digests for the next build of this checkout, which otherwise only hashes more.
func (s *Snapshot) Remember() { _ = s.stats.Save() }

// SealAsEarlier gives what releases before 0.8 made of the same files.
func SealAsEarlier(ctx context.Context, file string) (*Snapshot, error) {
	return read(ctx, file, nil, nil, func(s *seal.Sealer) { s.Omitted = seal.OmittedEarlier })
}

// A reading is one sealing of a file. It begins at the first call of result.
type reading struct {
	file     string
	progress *Progress
	result   func() (*Snapshot, error)
	stop     func()
}

func newReading(file string, text []byte) *reading {
	ctx, stop := context.WithCancel(context.Background())
	r := &reading{file: file, progress: newProgress(), stop: stop}
	r.result = sync.OnceValues(func() (*Snapshot, error) {
		defer r.progress.end()
		return read(ctx, file, text, r.progress.add)
	})
	return r
}

// read writes nothing, but for a note of what git took long to find.
func read(
	ctx context.Context, file string, text []byte, hashed func([]*content.Directory), settings ...func(*seal.Sealer),
) (*Snapshot, error) {
	bundle, options := new(content.Bundle), filetree.Options{HeedGit: true, Hashed: hashed}
	cache, noCache := os.UserCacheDir()
	if file, err := filepath.Abs(file); err == nil && noCache == nil {
		options.Stats = filetree.OpenStatCache(filepath.Join(cache, "quarry", "stat"), file)
	}
	scanner := filetree.NewScanner(bundle, options)
	files := &notingFiles{Files: scanner, text: text}
	answering := &answeringFiles{Files: files, scanner: scanner, bundle: bundle}
	var outer seal.Files = answering
	seen := &record{file: file, names: map[string]string{}, texts: map[string][]byte{}}
	if text != nil { // only such a recipe is small, and has others derived from it
		outer = recordingFiles{answering, seen}
	}
	snapshot, err := SealFrom(ctx, outer, bundle, file, settings...)
	if err == nil {
		snapshot.Paths, snapshot.Directories, snapshot.stats = files.paths, scanner.Directories(), options.Stats
		snapshot.LeftOut, snapshot.LacksGit, snapshot.Program = scanner.LeftOut(), answering.lacksGit, files.program
		snapshot.HidesGit, snapshot.Answers, snapshot.seen = answering.hidesGit, answering.trees, seen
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
	paths   []string
	program *content.Node
	text    []byte // if set, of the first file that is read, which is the submitted recipe
}

func (f *notingFiles) Read(ctx context.Context, name string) ([]byte, error) {
	if text := f.text; text != nil {
		f.text = nil
		return slices.Clone(text), nil
	}
	return f.Files.Read(ctx, name)
}

func (f *notingFiles) Locate(ctx context.Context, path string) (string, error) {
	f.paths = append(f.paths, path)
	return f.Files.Locate(ctx, path)
}

func (f *notingFiles) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	f.paths = append(f.paths, paths...)
	nodes, err := f.Files.Resolve(ctx, paths)
	if at := slices.IndexFunc(paths, seal.IsProgram); at >= 0 && err == nil {
		f.program = new(nodes[at])
	}
	return nodes, err
}
