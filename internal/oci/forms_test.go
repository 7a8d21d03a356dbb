package oci

import (
	"runtime"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
)

func TestTheFirstPlainFormOfAnImageIsTaken(t *testing.T) {
	form := func(name, variant string) mutate.IndexAddendum {
		platform := &v1.Platform{OS: "linux", Architecture: runtime.GOARCH, Variant: variant}
		return mutate.IndexAddendum{Add: imageOf(archive("is=" + name)), Descriptor: v1.Descriptor{Platform: platform}}
	}
	unknown := mutate.IndexAddendum{Add: static.NewLayer([]byte("<a/>"), "application/xml")}
	index := mutate.AppendManifests(empty.Index, unknown, form("demanding", "v9"), form("first", ""), form("second", ""))
	nested := must(layout.Write(t.TempDir(), empty.Index))
	must(0, nested.AppendIndex(index))
	for _, dir := range []layout.Path{nested, must(layout.Write(t.TempDir(), index))} {
		if got := describe(t, dir); got != "is=first" {
			t.Errorf("got %s", got)
		}
	}
}

func TestAWhiteoutBelowAFileHidesNothing(t *testing.T) {
	for _, layers := range []string{
		"f=1 | f/.wh..wh..opq f/ f/x=2", "f=1 | f/.wh.y f/ f/x=2", "f=1 | f/d/.wh.y f/ f/x=2",
	} {
		if got := describeLayers(t, layers); got != "f/x=2" {
			t.Errorf("%s: got %s", layers, got)
		}
	}
}

func TestTwoImagesWithOneTagAreRefused(t *testing.T) {
	for _, platform := range []*v1.Platform{nil, {OS: "linux", Architecture: runtime.GOARCH}} {
		var both []v1.Descriptor
		for _, name := range []string{"alpine:latest", "gcc:latest"} {
			both = append(both, v1.Descriptor{
				MediaType: "application/vnd.oci.image.manifest.v1+json", Digest: v1.Hash{Hex: name}, Platform: platform,
				Annotations: map[string]string{tagAnnotation: "latest", "io.containerd.image.name": name},
			})
		}
		if chosen, err := choose(both, "", true); err == nil {
			t.Errorf("it took %s", chosen.Digest)
		}
	}
}
