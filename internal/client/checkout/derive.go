package checkout

// This file seals further recipes over the sources of one snapshot, for a command that submits several builds.

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

// Derive seals another text in the place of the one that SealWatched was given. It does not look at the disk or ask
// git, so the text may name only the local paths that the first did.
func (s *Snapshot) Derive(ctx context.Context, text []byte) (*Snapshot, error) {
	sealed, err := SealFrom(ctx, &pastFiles{s.seen, text}, s.Bundle, s.seen.file)
	if err != nil {
		return nil, err
	}
	derived := *s
	derived.Recipe, derived.Outputs, derived.Sealer = sealed.Recipe, sealed.Outputs, sealed.Sealer
	return &derived, nil
}

// A record has what the sealing of a file has found.
type record struct {
	file  string
	names map[string]string // by the paths of Locate
	texts map[string][]byte // by name; not the file's own
	paths []string          // of Resolve
	nodes []content.Node    // of those
	// hasTripwire says that the file is a recipe of an earlier "quarry init".
	hasTripwire bool
}

// recordingFiles fill a record.
type recordingFiles struct {
	*answeringFiles
	*record
}

func (f recordingFiles) Locate(ctx context.Context, path string) (name string, err error) {
	name, err = f.answeringFiles.Locate(ctx, path)
	f.names[path] = name
	return name, err
}

func (f recordingFiles) Read(ctx context.Context, name string) ([]byte, error) {
	data, err := f.answeringFiles.Read(ctx, name)
	if name == f.names[f.file] {
		f.hasTripwire = f.unasking
	} else {
		f.texts[name] = data
	}
	return data, err
}

func (f recordingFiles) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	nodes, err := f.answeringFiles.Resolve(ctx, paths)
	f.paths, f.nodes = append(f.paths, paths...), append(f.nodes, nodes...)
	return nodes, err
}

// pastFiles answer from a record, with another text for its file.
type pastFiles struct {
	*record
	text []byte
}

func notSeen(path string) error {
	return fmt.Errorf("%s is not among the sources that were sealed", path)
}

func (f *pastFiles) Locate(_ context.Context, path string) (string, error) {
	if name, found := f.names[path]; found {
		return name, nil
	}
	return "", notSeen(path)
}

func (f *pastFiles) Read(_ context.Context, name string) ([]byte, error) {
	if data, found := f.texts[name]; found {
		return data, nil
	} else if name != f.names[f.file] {
		return nil, notSeen(name)
	} else if f.hasTripwire {
		return withTripwire(f.text), nil
	}
	return slices.Clone(f.text), nil
}

func (f *pastFiles) Resolve(_ context.Context, paths []string) (nodes []content.Node, _ error) {
	for i, path := range paths {
		at := slices.Index(f.paths, path)
		if at < 0 {
			return nil, &seal.PathError{Index: i, Err: notSeen(path)}
		}
		nodes = append(nodes, f.nodes[at])
	}
	return nodes, nil
}
