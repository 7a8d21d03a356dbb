package oci

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/compression"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/quarrylabs/quarry/internal/content"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// archive takes words such as dir/, file=text, program*=text, link->target, hard=>target and device!.
func archive(words string) []byte {
	var data bytes.Buffer
	w := tar.NewWriter(&data)
	for word := range strings.FieldsSeq(words) {
		header, text := &tar.Header{Name: word, Typeflag: tar.TypeDir}, ""
		if name, target, found := strings.Cut(word, "->"); found {
			header = &tar.Header{Name: name, Linkname: target, Typeflag: tar.TypeSymlink}
		} else if name, target, found := strings.Cut(word, "=>"); found {
			header = &tar.Header{Name: name, Linkname: target, Typeflag: tar.TypeLink}
		} else if name, found := strings.CutSuffix(word, "!"); found {
			header = &tar.Header{Name: name, Typeflag: tar.TypeChar}
		} else if name, text, found = strings.Cut(word, "="); found {
			header = &tar.Header{Name: strings.TrimSuffix(name, "*"), Size: int64(len(text)), Typeflag: tar.TypeReg}
			header.Mode = 0o755 * int64(strings.Count(name, "*"))
		}
		must(0, w.WriteHeader(header))
		must(io.WriteString(w, text))
	}
	must(0, w.Close())
	return data.Bytes()
}

// imageOf takes turns at the three ways to store a layer.
func imageOf(layers ...[]byte) v1.Image {
	image := empty.Image
	for i, data := range layers {
		layer := static.NewLayer(data, types.OCIUncompressedLayer)
		how := []compression.Compression{compression.GZip, compression.ZStd, compression.None}[i%3]
		if how != compression.None {
			open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
			layer = must(tarball.LayerFromOpener(open, tarball.WithCompression(how)))
		}
		image = must(mutate.AppendLayers(image, layer))
	}
	return image
}

func layoutOf(t *testing.T, image v1.Image) layout.Path {
	t.Helper()
	dir := must(layout.Write(t.TempDir(), empty.Index))
	must(0, dir.AppendImage(image))
	return dir
}

// describe returns an image in the words of archive, or the error.
func describe(t *testing.T, name layout.Path) string {
	t.Helper()
	var bundle content.Bundle
	spool := must(os.Create(filepath.Join(t.TempDir(), "spool")))
	defer func() { _ = spool.Close() }()
	root, err := Read(t.Context(), string(name), spool, &bundle)
	if err != nil {
		return err.Error()
	}
	read := func(node content.Node) []byte { return must(io.ReadAll(must(bundle.Get(node.Digest).Open()))) }
	var words []string
	var visit func(string, content.Node)
	visit = func(path string, node content.Node) {
		switch {
		case node.Kind == content.KindLink:
			words = append(words, path+"->"+node.Target)
		case node.Executable:
			words = append(words, path+"*="+string(read(node)))
		case node.Kind == content.KindFile:
			words = append(words, path+"="+string(read(node)))
		case node.Size == 0:
			words = append(words, path+"/")
		default:
			for _, entry := range must(content.DecodeDirectory(read(node))).Entries {
				visit(filepath.Join(path, entry.Name), entry.Node)
			}
		}
	}
	visit("", root)
	return strings.Join(words, " ")
}

func describeLayers(t *testing.T, text string) string {
	t.Helper()
	var layers [][]byte
	for words := range strings.SplitSeq(text, "|") {
		layers = append(layers, archive(words))
	}
	return describe(t, layoutOf(t, imageOf(layers...)))
}

func TestLayersAreAppliedInOrder(t *testing.T) {
	for layers, want := range map[string]string{
		"./ ./a=1 /b/c*=2 d/ e->/a .git/x=3":            ".git/x=3 a=1 b/c*=2 d/ e->/a",
		"a=1 b=2 null! | b=>null c=>b d=3":              "a=1 d=3",
		"d/x=1 | d=2 d/.wh.x":                           "d=2",
		"a=1 d/e/x=1 | .wh.d d/.wh.e d/e/.wh.x":         "a=1",
		"lib/x=1 usr/x=2 | lib->usr lib/.wh.x":          "lib->usr usr/x=2",
		"a=1 d/x=2 | d/ d/y=3 | a=4":                    "a=4 d/x=2 d/y=3",
		"a=1 d/x=2 | .wh.a .wh.d .wh.absent b=3":        "b=3",
		"d/x=1 d/e/y=2 | d/e/z=3 d/.wh..wh..opq d/w=4":  "d/e/z=3 d/w=4",
		"d/x=1 | .wh.d d/y=2 a=3 .wh.a":                 "a=3 d/y=2",
		"a=1 d/x=2 | a/ a/y=3 d=4":                      "a/y=3 d=4",
		"a=old b=>a c=1 d=>./c | a=new .wh.c":           "a=new b=old d=1",
		"usr/lib/ lib->usr/lib | lib/x=1":               "lib->usr/lib usr/lib/x=1",
		"up->../../.. abs->/tmp up/x=1 abs/y=2":         "abs->/tmp tmp/y=2 up->../../.. x=1",
		"dev/ dev/null=1 | dev/null! dev/zero! a=1 a=2": "a=2 dev/",
	} {
		if got := describeLayers(t, layers); got != want {
			t.Errorf("%s: got %s, want %s", layers, got, want)
		}
	}
}

func TestABadLayerIsNamed(t *testing.T) {
	for layer, want := range map[string]string{
		"../x=1": "out of the image", "a/../../x=1": "out of the image", "h=>../../etc/passwd": "out of the image",
		"h=>/etc/passwd": "no file", "f=1 f/x=2": "not a directory", "l->l l/x=1": "not a directory", "l->": "empty",
		strings.Repeat("n", 256) + "=1": "too long",
	} {
		got := describeLayers(t, "fine=1|"+layer)
		if !strings.HasPrefix(got, "layer 2 of 2") || !strings.Contains(got, want) {
			t.Errorf("%s: got %s", layer, got)
		}
	}
	for _, data := range [][]byte{archive("a=" + strings.Repeat("x", 2000))[:1000], []byte("not tar")} {
		if got := describe(t, layoutOf(t, imageOf(data))); !strings.HasPrefix(got, "layer 1 of 1") {
			t.Errorf("got %s", got)
		}
	}
	image := imageOf(archive("a=1"))
	dir, digest := layoutOf(t, image), must(must(image.Layers())[0].Digest())
	must(0, os.WriteFile(filepath.Join(string(dir), "blobs", "sha256", digest.Hex), archive("a=2"), 0o600))
	if got := describe(t, dir); !strings.Contains(got, errDamaged.Error()) {
		t.Errorf("got %s", got)
	}
}

func TestTagsAndPlatforms(t *testing.T) {
	dir, index := must(layout.Write(filepath.Join(t.TempDir(), "a:b"), empty.Index)), v1.ImageIndex(empty.Index)
	for _, processor := range []string{"unknown", runtime.GOARCH} {
		index = mutate.AppendManifests(index, mutate.IndexAddendum{
			Add:        imageOf(archive("for=" + processor)),
			Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: processor}},
		})
	}
	tag := func(name string) layout.Option { return layout.WithAnnotations(map[string]string{tagAnnotation: name}) }
	must(0, dir.AppendIndex(index, tag("gcc:14")))
	must(0, dir.AppendImage(imageOf(archive("a=1")), tag("one")))
	for suffix, want := range map[layout.Path]string{
		":gcc:14": "for=" + runtime.GOARCH, ":one": "a=1", "": `["gcc:14" "one"]`, ":two": "0 of its images",
	} {
		if got := describe(t, dir+suffix); !strings.Contains(got, want) {
			t.Errorf("%q: got %s", suffix, got)
		}
	}
}
