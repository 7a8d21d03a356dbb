package standin

import (
	"context"
	"io/fs"
	"maps"
	"path"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

// A Commit is one whose sources are in the cache, with the recipe that configure makes of them.
type Commit struct {
	Sources, Recipe content.Node
	Configure       time.Duration
}

// Learn lets stand-ins configure a commit, which another process may have stored.
func (t *Toolchain) Learn(commit Commit) { t.configured.Store(commit.Sources.Digest, commit) }

// Sources puts commits in the cache. That is work of clients and builders, so it is done before the clock starts.
type Sources struct {
	repo   *fakerepo.Repo
	store  content.Store
	recipe []byte // that configure writes, which is the same for all
	first  tree
	memory *seal.Memory
}

// NewSources stores the files of a repository's first commit, and tells the toolchain of them.
func NewSources(ctx context.Context, repo *fakerepo.Repo, t *Toolchain) (*Sources, error) {
	root := repo.Root(repo.Modules)
	for _, offer := range root.Outputs {
		t.offered.Store(offer.Path, true)
	}
	s := &Sources{repo: repo, store: t.store, recipe: repo.JSON(root), first: tree{}, memory: seal.NewMemory()}
	const toolBytes = 2 << 20
	tool, bundle := content.BytesBlob(make([]byte, toolBytes)), new(content.Bundle)
	bundle.Add(tool)
	all := map[string]content.Node{plan.ToolPath: content.File(tool.Ref, true)}
	for index, file := range repo.Files {
		text := repo.Content(index, fakerepo.Version{})
		mount := content.Mount{Path: file.Path, Node: addFile(bundle, text)}
		all[file.Path] = mount.Node
		t.sums.Store(mount, fileSum(mount, toolchain.SourceMeaning(text)))
	}
	_, err := s.store.Upload(ctx, bundle, []content.Ref{s.first.put(".", all, bundle).Ref})
	return s, err
}

func addFile(bundle *content.Bundle, text []byte) content.Node {
	blob := content.BytesBlob(text)
	bundle.Add(blob)
	return content.File(blob.Ref, false)
}

// Store works on all cores. It is quickest if each commit is near the one before.
func (s *Sources) Store(ctx context.Context, commits []fakerepo.Commit) ([]Commit, error) {
	stored, workers := make([]Commit, len(commits)), runtime.NumCPU()
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workers {
		group.Go(func() (err error) {
			checkout, last := maps.Clone(s.first), fakerepo.Commit(nil)
			for i := len(commits) * worker / workers; i < len(commits)*(worker+1)/workers && err == nil; i++ {
				stored[i], err = s.advance(ctx, checkout, last, commits[i])
				last = commits[i]
			}
			return err
		})
	}
	return stored, group.Wait()
}

// advance switches a checkout from one commit to another, and stores that.
func (s *Sources) advance(ctx context.Context, checkout tree, from, to fakerepo.Commit) (commit Commit, err error) {
	bundle, changed := &content.Bundle{Fresh: true}, map[string]content.Node{}
	for _, index := range from.Differences(to) {
		changed[s.repo.Files[index].Path] = addFile(bundle, s.repo.Content(index, to[index]))
	}
	revision := s.repo.First(fakerepo.RevisionFile)
	commit.Configure = s.repo.ConfigureTime(toolchain.SourceMeaning(s.repo.Content(revision, to[revision])))
	commit.Sources = checkout.put(".", changed, bundle)
	sealer := seal.NewSealer(files{recipe: s.recipe, tree: checkout}, bundle)
	sealer.Memory = s.memory
	if commit.Recipe, _, err = sealer.Seal(ctx, plan.RecipePath); err == nil {
		_, err = s.store.Upload(ctx, bundle, []content.Ref{commit.Sources.Ref, commit.Recipe.Ref})
	}
	return commit, err
}

// A tree is a checkout in memory: its directories, by path.
type tree map[string]*content.Directory

// put sets files, by their paths from a directory, and adds the directories that change to a bundle.
func (t tree) put(dir string, files map[string]content.Node, bundle *content.Bundle) content.Node {
	members, below := map[string]content.Node{}, map[string]map[string]content.Node{}
	if old := t[dir]; old != nil {
		for _, entry := range old.Entries {
			members[entry.Name] = entry.Node
		}
	}
	for file, node := range files {
		if name, rest, deeper := strings.Cut(file, "/"); !deeper {
			members[name] = node
		} else if below[name] == nil {
			below[name] = map[string]content.Node{rest: node}
		} else {
			below[name][rest] = node
		}
	}
	for name, files := range below {
		members[name] = t.put(path.Join(dir, name), files, bundle)
	}
	entries := make([]content.Entry, 0, len(members))
	for name, node := range members {
		entries = append(entries, content.Entry{Name: name, Node: node})
	}
	t[dir] = content.NewDirectory(entries)
	bundle.Add(t[dir].Blob())
	return t[dir].Node()
}

// files show a sealer one recipe, and its sources in a tree or by their paths.
type files struct {
	recipe []byte
	tree   tree
	nodes  map[string]content.Node
}

func (f files) Locate(_ context.Context, file string) (string, error) { return path.Clean(file), nil }
func (f files) Read(context.Context, string) ([]byte, error)          { return f.recipe, nil }
func (f files) Listing(dir string) *content.Directory                 { return f.tree[path.Clean(dir)] }

func (f files) Resolve(_ context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	for i, file := range paths {
		file = path.Clean(file)
		node, found := f.nodes[file]
		if dir := f.tree[path.Dir(file)]; dir != nil {
			if member := content.Find(dir.Entries, path.Base(file)); member != nil {
				node, found = *member, true
			}
		}
		if nodes[i] = node; !found {
			return nil, &seal.PathError{Index: i, Err: fs.ErrNotExist}
		}
	}
	return nodes, nil
}
