package seal

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

var generatorsImage = content.Node{Ref: content.RefOf([]byte("an image")), Kind: content.KindDirectory}

// imagesOf seals a recipe of one page, and returns the image of each step that has one.
func imagesOf(t *testing.T, files Files, image *content.Node) (images map[string]string, root *recipe.Root, b *content.Bundle) {
	t.Helper()
	b = new(content.Bundle)
	sealer := NewSealer(files, b)
	sealer.Image = image
	node, _, err := sealer.Seal(t.Context(), "build.json")
	if err != nil {
		t.Fatal(err)
	}
	root = rootOf(t, b, node)
	return imagesIn(root.First), root, b
}

func imagesIn(page *recipe.Page) map[string]string {
	images := map[string]string{}
	for _, s := range page.Steps {
		for _, input := range s.Inputs {
			if input.Path == content.ImagePath {
				images[s.Name] = page.References[input.Reference].String()
			}
		}
	}
	return images
}

const withDefaultImage = `{"steps": {
	"fetch":  {"run": ["x"], "outputs": {"out": "o"}},
	"unpack": {"run": ["x"], "outputs": {"out": "o"}, "inputs": {"t": "both^out"}},
	"both":   {"inputs": {"f": "fetch^out"}},
	"plain":  {"run": ["x"], "inputs": {".": "./src", "a": "./a"}, "layers": ["./src"]},
	"own":    {"run": ["x"], "image": "./src"},
	"rooted": {"run": ["x"], "workspace": {"root": "r", "mounts": {"b": "/b"}, "dir": "/b"}},
	"merge":  {"inputs": {"a": "./a"}}
}, "image": "unpack^out/root"}`

func TestDefaultImages(t *testing.T) {
	want := map[string]string{"plain": "unpack^out/root", "own": content.Empty.Digest.String()}
	if got, _, _ := imagesOf(t, beside(withDefaultImage), nil); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	want["fetch"], want["unpack"] = generatorsImage.Digest.String(), generatorsImage.Digest.String()
	if got, _, _ := imagesOf(t, beside(withDefaultImage), &generatorsImage); !maps.Equal(got, want) {
		t.Errorf("from a generator: got %v, want %v", got, want)
	}
}

func TestOnlyAGeneratorsImageReachesOtherFiles(t *testing.T) {
	files := beside(`{"image": "./src", "outputs": {"o": "./other.json^o"}}`)
	files["other.json"] = `{"steps": {"s": {"run": ["x"], "outputs": {"o": "o"}}}, "outputs": {"o": "s^o"}}`
	for image, want := range map[*content.Node]string{nil: "", &generatorsImage: generatorsImage.Digest.String()} {
		_, root, bundle := imagesOf(t, files, image)
		if got := imagesIn(rootOf(t, bundle, root.Outputs[0].Reference.Content).First)["s"]; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestADefaultImageIsOnlyASpelling(t *testing.T) {
	const inputs = `"run":["x"],"inputs":{".":"./src","-":"./a","a":"./a"}`
	want, _, _ := mustSeal(t, beside(oneStep(inputs+`,"image":"./src"`)))
	if got, _, _ := mustSeal(t, beside(`{"image":"./src",`+oneStep(inputs + `,"image":null`)[1:])); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestBadImages(t *testing.T) {
	for text, want := range map[string]string{
		oneStep(`"image":"./src"`):                               `has no "run"`,
		oneStep(`"run":["x"],"image":"./a"`):                     `1:36: the image "./a" is a file`,
		oneStep(`"run":["x"],"image":["./src"]`):                 "a reference to a directory",
		`{"image":"./a"}`:                                        "must be a directory",
		`{"image":"./absent"}`:                                   `local path "./absent"`,
		`{"image":"s^out"}`:                                      `unknown step "s"`,
		oneStep(`"run":["x"],"image":"s^o","outputs":{"o":"o"}`): "cycle",
		oneStep(`"run":["x"],"image":"./src","workspace":{"root":"r","mounts":{"b":"/b"},"dir":"/b"}`): "only one",
	} {
		if _, err := sealWith(t, nil, beside(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", text, err, want)
		}
	}
}

func TestMemoryKeepsImagesApart(t *testing.T) {
	memory := NewMemory()
	for range 2 {
		for _, image := range []*content.Node{nil, &generatorsImage} {
			for _, ofFile := range []string{`null`, `"./src"`, `"unpack^out"`, `"fetch^out"`} {
				files := beside(strings.Replace(withDefaultImage, `"unpack^out/root"`, ofFile, 1))
				var results [2]string
				for i, m := range []*Memory{nil, memory} {
					sealer := NewSealer(files, new(content.Bundle))
					sealer.Image, sealer.Memory = image, m
					node, _, err := sealer.Seal(t.Context(), "build.json")
					if results[i] = fmt.Sprint(node); err != nil {
						t.Fatal(err)
					}
				}
				if results[0] != results[1] {
					t.Errorf("the image %s, under %v: a memory changed the result", ofFile, image)
				}
			}
		}
	}
}
