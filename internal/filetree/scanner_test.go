package filetree_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

func succeed(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// lay makes a tree. A text of "->TARGET" is a link, "dir" a directory, and "#!..." executable.
func lay(t testing.TB, files map[string]string) string {
	t.Helper()
	root := t.TempDir()
	for name, text := range files {
		path := filepath.Join(root, name)
		succeed(t, os.MkdirAll(filepath.Dir(path), 0o755))
		switch target, isLink := strings.CutPrefix(text, "->"); {
		case isLink:
			succeed(t, os.Symlink(target, path))
		case text == "dir":
			succeed(t, os.Mkdir(path, 0o755))
		case strings.HasPrefix(text, "#!"):
			succeed(t, os.WriteFile(path, []byte(text), 0o700))
		default:
			succeed(t, os.WriteFile(path, []byte(text), 0o600))
		}
	}
	return root
}

func fileOf(text string) content.Node {
	return content.File(content.RefOf([]byte(text)), strings.HasPrefix(text, "#!"))
}

func treeOf(t *testing.T, files map[string]string) content.Node {
	t.Helper()
	var mounts []content.Mount
	for name, text := range files {
		node := fileOf(text)
		if target, isLink := strings.CutPrefix(text, "->"); isLink {
			node = content.Link(target)
		} else if text == "dir" {
			node = content.Node{Ref: content.Empty, Kind: content.KindDirectory}
		}
		mounts = append(mounts, content.Mount{Path: name, Node: node})
	}
	tree, _, err := content.Merge(mounts, nil)
	succeed(t, err)
	return tree
}

func scan(t *testing.T, bundle *content.Bundle, dir string) (content.Node, error) {
	nodes, err := filetree.NewScanner(bundle, filetree.Options{}).Resolve(t.Context(), []string{dir})
	if err != nil {
		return content.Node{}, err
	}
	return nodes[0], nil
}

func TestScanKeepsContent(t *testing.T) {
	files := map[string]string{
		"empty": "", "hollow": "dir", "tool": "#!/bin/sh", "dangling": "->/no/where", "up": "->..", "\xff\n^ *": "odd",
		"d/.git/HEAD": "kept", "d/f": "f", "whole buffer": strings.Repeat("x", 128<<10), "large": strings.Repeat("y", 1<<20+1),
	}
	for i := range 200 {
		files[fmt.Sprint("many/", i)] = fmt.Sprint(i)
	}
	root, bundle := lay(t, files), new(content.Bundle)
	got, err := scan(t, bundle, root)
	if err != nil || got != treeOf(t, files) {
		t.Fatalf("got %v, %v", got, err)
	}
	store := new(contenttest.Store)
	_, err = store.Upload(t.Context(), bundle, []content.Ref{got.Ref})
	if data, _ := store.Get(fileOf(files["large"]).Digest); err != nil || string(data) != files["large"] {
		t.Errorf("the upload gave %v, and %d bytes of the large file", err, len(data))
	}

	delete(files, "d/.git/HEAD")
	nodes, err := filetree.NewScanner(bundle, filetree.Options{HeedGit: true}).Resolve(t.Context(), []string{root})
	if err != nil || nodes[0] != treeOf(t, files) {
		t.Errorf("without .git: got %v, %v", nodes, err)
	}
}

func TestLocalPathsFollowLinks(t *testing.T) {
	root := lay(t, map[string]string{
		"build.json": "->real/sub/build.json", "real/f": "beside the real one", "f": "beside the link", "real/sub/link": "->../f",
		"real/sub/build.json": `{"outputs":{"a":"../f","b":"./link"}}`,
	})
	bundle := new(content.Bundle)
	node, _, err := seal.NewSealer(filetree.NewScanner(bundle, filetree.Options{}), bundle).Seal(t.Context(), root+"/build.json")
	succeed(t, err)
	reader, err := bundle.Get(node.Digest).Open()
	succeed(t, err)
	data, err := io.ReadAll(reader)
	succeed(t, err)
	sealed, err := recipe.DecodeRoot(data)
	succeed(t, err)
	for _, output := range sealed.Outputs {
		if output.Reference.Content != fileOf("beside the real one") {
			t.Errorf("%s is %v", output.Name, output.Reference.Content)
		}
	}
}

func TestUnusableLocalPaths(t *testing.T) {
	root := lay(t, map[string]string{"main.c": "", "dangling": "->gone", "loop": "->loop", "d": "dir", "huge": "", "again.json": "->build.json"})
	succeed(t, unix.Mkfifo(root+"/d/pipe", 0o600), os.Truncate(root+"/huge", content.MaxBlobBytes+1))
	for path, want := range map[string]string{
		"./mian.c": `did you mean "main.c"?`, "./dangling": "leads nowhere", "./loop": "symbolic links", "./main.c/x": "not a directory",
		"./d": `/d/pipe": it is a socket, a named pipe`, "./d/pipe": "named pipe", "./huge": "64 GiB", "./again.json^a": "cycle",
	} {
		succeed(t, os.WriteFile(root+"/build.json", []byte("{\"outputs\":{\"a\":\"./main.c\",\n\"b\":\""+path+`"}}`), 0o600))
		bundle := new(content.Bundle)
		_, _, err := seal.NewSealer(filetree.NewScanner(bundle, filetree.Options{}), bundle).Seal(t.Context(), root+"/build.json")
		if fault, ok := errors.AsType[*seal.Error](err); !ok || fault.Line != 2 || !strings.Contains(fault.Message, want) {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}
}

func TestFileThatIsNotItsSize(t *testing.T) {
	// This file has a size of 0 and yet gives bytes, as one does that grows while it is read.
	_, err := filetree.NewScanner(new(content.Bundle), filetree.Options{}).Resolve(t.Context(), []string{"/proc/self/status"})
	if _, changed := errors.AsType[*content.ChangedError](err); !changed {
		t.Errorf("got %v", err)
	}
}

func BenchmarkScan(b *testing.B) {
	files := map[string]string{}
	for i := range 40_000 {
		files[fmt.Sprintf("src/%d/%d.c", i/50, i)] = fmt.Sprintf("%1000d", i)
	}
	root := lay(b, files)
	var each []string
	for name := range files {
		each = append(each, root+"/"+name)
	}
	for name, paths := range map[string][]string{"files": each, "directory": {root}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := filetree.NewScanner(new(content.Bundle), filetree.Options{}).Resolve(b.Context(), paths)
				succeed(b, err)
			}
		})
	}
}
