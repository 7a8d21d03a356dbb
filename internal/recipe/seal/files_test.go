package seal

import (
	"context"
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// memoryFiles maps clean paths to their bytes. The text "dir" stands for an empty directory.
type memoryFiles map[string]string

func (m memoryFiles) Locate(_ context.Context, name string) (string, error) {
	if _, found := m[path.Clean(name)]; !found {
		return "", &PathError{Err: fs.ErrNotExist}
	}
	return path.Clean(name), nil
}

func (m memoryFiles) Read(_ context.Context, name string) ([]byte, error) {
	return []byte(m[name]), nil
}

func (m memoryFiles) Resolve(_ context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	for i, name := range paths {
		switch text, found := m[path.Clean(name)]; {
		case !found:
			return nil, &PathError{Index: i, Err: fs.ErrNotExist}
		case text == "dir":
			nodes[i] = content.Node{Ref: content.Empty, Kind: content.KindDirectory}
		default:
			nodes[i] = content.File(content.RefOf([]byte(text)), strings.HasPrefix(text, "#!"))
		}
	}
	return nodes, nil
}

// beside returns a recipe, called build.json, among a few sources.
func beside(text string) memoryFiles {
	return memoryFiles{
		"build.json": text, "a": "A", "also-a": "A", "b": "B", "x^y": "caret", "x^": `{}`, "src": "dir", "tool": "#!/bin/sh",
		"lib/build.json": `{"outputs": {"archive": "./a", "up": "../b"}}`, "lib/a": "lib's A",
		"lib/loop.json": `{"outputs": {"o": "../build.json^o"}}`, "lib/bad.json": "{\n  \"step\": {}}",
	}
}

func mustSeal(t testing.TB, files Files) (content.Node, *recipe.Root, *content.Bundle) {
	t.Helper()
	bundle := new(content.Bundle)
	node, _, err := NewSealer(files, bundle).Seal(t.Context(), "build.json")
	if err != nil {
		t.Fatal(err)
	}
	return node, rootOf(t, bundle, node), bundle
}

func rootOf(t testing.TB, bundle *content.Bundle, node content.Node) *recipe.Root {
	t.Helper()
	root, err := recipe.DecodeRoot(blobBytes(t, bundle, node.Ref))
	if err != nil {
		t.Fatal(err)
	}
	return root
}

// oneStep returns a recipe whose step s has those fields.
func oneStep(fields string) string { return `{"steps":{"s":{` + fields + `}}}` }
