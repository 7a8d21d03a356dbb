package content_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func file(text string) content.Node { return content.File(content.RefOf([]byte(text)), false) }

func sample() *content.Directory {
	return content.NewDirectory([]content.Entry{
		{Name: "tool", Node: content.File(content.RefOf([]byte("x")), true)},
		{Name: "empty", Node: content.NewDirectory(nil).Node()},
		{Name: "a\xff", Node: content.Link("../t")},
	})
}

// The bytes are those of the Remote Execution API's Directory message.
func TestDirectoryEncodingIsPinned(t *testing.T) {
	want := "\x0a\x4e\x0a\x04tool\x12\x44\x0a\x40" + content.Sum([]byte("x")).Hex() + "\x10\x01\x20\x01" +
		"\x12\x4b\x0a\x05empty\x12\x42\x0a\x40" + content.Empty.Digest.Hex() +
		"\x1a\x0a\x0a\x02a\xff\x12\x04../t"
	if got := sample(); string(got.Encode()) != want || got.Ref != content.RefOf([]byte(want)) {
		t.Fatalf("got %q", got.Encode())
	}
}

func TestDecodeRefusesNamesThatEscape(t *testing.T) {
	for _, names := range [][]string{{""}, {"."}, {".."}, {"a/b"}, {"a\x00"}, {"twice", "twice"}} {
		var entries []content.Entry
		for _, name := range names {
			entries = append(entries, content.Entry{Name: name, Node: file("x")})
		}
		if _, err := content.DecodeDirectory(content.NewDirectory(entries).Encode()); err == nil {
			t.Errorf("%q was accepted", names)
		}
	}
}

func FuzzDecodeDirectory(f *testing.F) {
	f.Add(sample().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if directory, err := content.DecodeDirectory(data); err == nil && !bytes.Equal(directory.Encode(), data) {
			t.Fatalf("%q is read as %q", data, directory.Encode())
		}
	})
}

func TestParseDigest(t *testing.T) {
	digest := content.Sum([]byte("x"))
	if got, err := content.ParseDigest(digest.String()); err != nil || got != digest {
		t.Fatal(got, err)
	}
	for _, text := range []string{"", digest.Hex(), digest.String() + "00", "sha256:" + strings.Repeat("g", 64)} {
		if _, err := content.ParseDigest(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

type shelf map[content.Ref]*content.Directory

func (s shelf) get(ref content.Ref) *content.Directory { return s[ref] }

func (s shelf) directory(entries ...content.Entry) content.Node {
	directory := content.NewDirectory(entries)
	s[directory.Ref] = directory
	return directory.Node()
}

func TestMergeDoesNotDependOnTheRoute(t *testing.T) {
	s := shelf{}
	a, b := content.Entry{Name: "a", Node: file("a")}, content.Entry{Name: "b", Node: file("b")}
	want := s.directory(content.Entry{Name: "d", Node: s.directory(a, b)})
	for _, mounts := range [][]content.Mount{
		{{Path: ".", Node: want}},
		{{Path: "d/a", Node: a.Node}, {Path: "d/b", Node: b.Node}},
		{{Path: "d", Node: s.directory(b)}, {Path: "d", Node: s.directory(a)}, {Path: "d/a", Node: a.Node}},
		{{Path: ".", Node: want}, {Path: "d/b", Node: content.Node{Ref: b.Ref, Kind: content.KindRecipe}}, {Path: "d", Node: s.directory()}},
	} {
		if got, _, err := content.Merge(mounts, s.get); err != nil || got != want {
			t.Errorf("%v: got %v, %v", mounts, got, err)
		}
		if got, _, err := content.MergeRoot(100, mounts, s.get); err != nil || got != want {
			t.Errorf("%v: got %v, %v for the root alone", mounts, got, err)
		}
	}
}

func TestMergeConflicts(t *testing.T) {
	s := shelf{}
	for path, mounts := range map[string][]content.Mount{
		".":     {{Path: ".", Node: file("a")}},
		"bytes": {{Path: "bytes", Node: file("a")}, {Path: "bytes", Node: file("b")}},
		"mode":  {{Path: "mode", Node: file("a")}, {Path: "mode", Node: content.File(file("a").Ref, true)}},
		"empty": {{Path: "empty", Node: file("")}, {Path: "empty", Node: s.directory()}},
		"d/l":   {{Path: "d", Node: s.directory(content.Entry{Name: "l", Node: content.Link("x")})}, {Path: "d/l/below", Node: file("a")}},
	} {
		_, _, err := content.Merge(mounts, s.get)
		if conflict, ok := errors.AsType[*content.ConflictError](err); !ok || conflict.Path != path {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func TestMergeOpensOnlyWhatOverlaps(t *testing.T) {
	opened, closed := shelf{}.directory(content.Entry{Name: "a", Node: file("a")}), sample().Node()
	_, _, err := content.Merge([]content.Mount{{Path: "x", Node: opened}, {Path: "x/b", Node: file("b")}, {Path: "y", Node: closed}}, shelf{}.get)
	if missing, ok := errors.AsType[*content.MissingError](err); !ok || !slices.Equal(missing.Refs, []content.Ref{opened.Ref}) {
		t.Fatalf("got %v", err)
	}
}

func TestMergeRefusesExponentialTrees(t *testing.T) {
	s := shelf{}
	var mounts []content.Mount
	for i := range 2 {
		tree := s.directory(content.Entry{Name: fmt.Sprint(i), Node: file("leaf")})
		for range 40 {
			tree = s.directory(content.Entry{Name: "a", Node: tree}, content.Entry{Name: "b", Node: tree})
		}
		mounts = append(mounts, content.Mount{Path: ".", Node: tree})
	}
	if _, _, err := content.Merge(mounts, s.get); !errors.Is(err, content.ErrMergeTooLarge) {
		t.Fatalf("got %v", err)
	}
}
