package checkout

// This file resolves the references to git's answers.

import (
	"bytes"
	"context"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

// answeringFiles are the user's files, and git's answers.
type answeringFiles struct {
	seal.Files
	scanner *filetree.Scanner
	bundle  *content.Bundle
	// unasking says that the file which was read last is a recipe of an earlier "quarry init". A sealer resolves a
	// file's paths before it reads the next.
	unasking bool
	lacksGit bool           // such a recipe has been found in a checkout
	hidesGit bool           // a recipe is to be built as from an archive
	trees    []content.Node // of the answers so far
}

var programInput = lazy.Regexp(`"quarry"\s*:\s*"` + recipe.ProgramReference + `"`)

// Read gives a recipe of an earlier "quarry init" one more input, so that it fails if it looks for .git.
func (f *answeringFiles) Read(ctx context.Context, name string) ([]byte, error) {
	data, err := f.Files.Read(ctx, name)
	f.hidesGit = f.hidesGit || mentions(data, recipe.NoGitReference)
	if f.unasking = err == nil && isOfEarlierInit(data); f.unasking {
		data = withTripwire(data)
	}
	return data, err
}

func withTripwire(data []byte) []byte {
	return programInput().ReplaceAll(data, []byte(`$0, ".": "`+recipe.GitReference+`./"`))
}

// searchedBytes take one thread half a millisecond. A recipe may have hundreds of megabytes.
const searchedBytes = 4 << 20

// mentions is bytes.Contains on several threads.
func mentions(data []byte, word string) bool {
	var found atomic.Bool
	var searches sync.WaitGroup
	for start := 0; start < len(data); start += searchedBytes {
		searches.Go(func() {
			if bytes.Contains(data[start:min(start+searchedBytes+len(word), len(data))], []byte(word)) {
				found.Store(true)
			}
		})
	}
	searches.Wait()
	return found.Load()
}

// isOfEarlierInit reports whether a recipe is as "quarry init" wrote it before release 0.10, which says nothing of git.
func isOfEarlierInit(data []byte) bool {
	const mostBytes = 1 << 20
	if len(data) > mostBytes || !bytes.Contains(data, []byte(" --recipe ")) ||
		bytes.Contains(data, []byte(recipe.GitReference)) ||
		len(programInput().FindAllIndex(data, 2)) != 1 {
		return false
	}
	var parsed struct {
		Steps map[string]struct{ Inputs map[string]any }
	}
	_ = json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &parsed) // sealing reports what is wrong with it
	for _, step := range parsed.Steps {
		if in := step.Inputs; in[answers.Project] == "./" && in["quarry"] == recipe.ProgramReference && in["."] == nil &&
			in[answers.Project+"/.git"] == nil {
			return true
		}
	}
	return false
}

// Resolve asks git after it has read the files. If those or the commit have changed by the time it has answered, the
// error is a *content.ChangedError.
func (f *answeringFiles) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	type project struct{ dir, commit string }
	projects := map[int]project{}
	for i, path := range paths {
		path, asks := strings.CutPrefix(path, recipe.GitReference)
		if !asks {
			continue
		} else if len(projects) == 0 {
			paths = slices.Clone(paths)
		}
		paths[i] = path // its scan finds the checkouts inside it
		dir, err := f.scanner.Locate(ctx, path)
		if fault, ok := err.(*seal.PathError); ok { //nolint:errorlint // Locate returns it bare.
			fault.Index = i
		}
		if err != nil {
			return nil, err
		}
		commit, err := f.head(ctx, dir)
		if err != nil {
			return nil, err
		}
		projects[i] = project{dir, commit}
	}
	nodes, err := f.Files.Resolve(ctx, paths)
	if err != nil {
		return nil, err
	}
	for i, p := range projects {
		if nodes[i], err = f.answers(ctx, p.dir, nodes[i]); err != nil {
			return nil, err
		}
		f.trees = append(f.trees, nodes[i])
		if commit, err := f.head(ctx, p.dir); err != nil {
			return nil, err
		} else if commit != p.commit {
			return nil, &content.ChangedError{Origin: p.dir}
		} else if f.unasking {
			continue
		}
		if err := f.scanner.Recheck(ctx, p.dir); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

func (f *answeringFiles) head(ctx context.Context, dir string) (string, error) {
	if c := f.scanner.Checkouts().Around(dir); c != nil && !f.unasking {
		return c.Head(ctx)
	}
	return "", nil
}

func (f *answeringFiles) answers(ctx context.Context, project string, sources content.Node) (content.Node, error) {
	if f.unasking {
		tripwire := f.scanner.Checkouts().Tripwire(project)
		f.lacksGit = f.lacksGit || len(tripwire) > 0
		return f.tree(tripwire)
	}
	cache, err := os.UserCacheDir()
	if err == nil {
		cache = filepath.Join(cache, "quarry", "git")
	}
	submitted := git.Submitted{}
	if err := submitted.Add(project, sources, f.bundle); err != nil {
		return content.Node{}, err
	}
	inputs, err := f.scanner.Checkouts().Inputs(ctx, project, cache, submitted)
	if err != nil {
		return content.Node{}, err
	}
	return f.tree(inputs)
}

func (f *answeringFiles) tree(inputs []git.Input) (content.Node, error) {
	var mounts []content.Mount
	for _, input := range inputs {
		node := content.Node{Ref: content.Empty, Kind: content.KindDirectory}
		if input.Mode == fs.ModeSymlink {
			node = content.Link(input.Text)
		} else if input.Mode.IsRegular() {
			blob := content.BytesBlob([]byte(input.Text))
			f.bundle.Add(blob)
			node = content.File(blob.Ref, input.Mode&0o100 != 0)
		}
		mounts = append(mounts, content.Mount{Path: input.Path, Node: node})
	}
	root, made, err := content.Merge(mounts, nil)
	for _, directory := range made {
		f.bundle.Add(directory.Blob())
	}
	return root, err
}
