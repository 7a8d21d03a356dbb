// Package oci turns the root of an image, in an OCI image layout, into content.
//
// The layers are applied to a tree in memory, and the files' bytes go to one temporary file without a name.
// So no path or link in a layer is ever given to the kernel.
package oci

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/quarrylabs/quarry/internal/content"
)

const tagAnnotation = "org.opencontainers.image.ref.name"

// Read returns the root of the image that DIR or DIR:TAG names. It adds its blobs to the bundle, and they can
// be read while spool, an empty file, is open.
func Read(ctx context.Context, name string, spool *os.File, bundle *content.Bundle) (content.Node, error) {
	dir, tag := splitTag(name)
	image, err := open(layout.Path(dir), tag)
	if err != nil {
		return content.Node{}, err
	}
	layers, err := image.Layers()
	if err != nil {
		return content.Node{}, err
	}
	root := newRoot(spool)
	for i, layer := range layers {
		digest, err := layer.Digest()
		if err == nil {
			err = verify(layout.Path(dir), digest)
		}
		if err == nil {
			err = root.apply(ctx, layer)
		}
		if err != nil {
			return content.Node{}, fmt.Errorf("layer %d of %d (%s): %w", i+1, len(layers), digest, err)
		}
	}
	return root.finish(bundle)
}

// splitTag takes the longest DIR that exists, since both it and a tag may hold colons.
func splitTag(name string) (dir, tag string) {
	for end := len(name); end > 0; end = strings.LastIndexByte(name[:end], ':') {
		if _, err := os.Stat(name[:end]); err == nil {
			return name[:end], strings.TrimPrefix(name[end:], ":")
		}
	}
	return name, ""
}

func open(dir layout.Path, tag string) (v1.Image, error) {
	index, err := dir.ImageIndex()
	if err != nil {
		return nil, fmt.Errorf("it is not the directory of an OCI image layout: %w", err)
	}
	// Each index is verified, so none can lead back to itself.
	for top := true; ; top, tag = false, "" {
		listed, err := index.IndexManifest()
		if err != nil {
			return nil, fmt.Errorf("its index: %w", err)
		}
		chosen, err := choose(listed.Manifests, tag, top)
		if err != nil {
			return nil, err
		}
		if err := verify(dir, chosen.Digest); err != nil {
			return nil, fmt.Errorf("the manifest %s: %w", chosen.Digest, err)
		}
		if !chosen.MediaType.IsIndex() {
			return index.Image(chosen.Digest)
		}
		if index, err = index.ImageIndex(chosen.Digest); err != nil {
			return nil, err
		}
	}
}

// repositoryAnnotation is where Docker and containerd put an image's whole name.
const repositoryAnnotation = "io.containerd.image.name"

// choose goes by the tag, if there is one, and among several by this machine's processor. Of several forms of one image
// it takes the first, as the specification says, but one for any processor of the kind before a variant for some.
// At the top, they are one image only if they have one name and tag, and each a platform.
func choose(all []v1.Descriptor, tag string, top bool) (v1.Descriptor, error) {
	fitting := slices.DeleteFunc(slices.Clone(all), func(d v1.Descriptor) bool {
		return tag != "" && d.Annotations[tagAnnotation] != tag || !isImage(d)
	})
	if len(fitting) > 1 {
		fitting = slices.DeleteFunc(fitting, func(d v1.Descriptor) bool {
			return d.Platform != nil && !d.Platform.Satisfies(v1.Platform{OS: "linux", Architecture: runtime.GOARCH})
		})
	}
	isAnother := func(d v1.Descriptor) bool {
		name := d.Annotations[tagAnnotation]
		return d.Digest != fitting[0].Digest &&
			(name != fitting[0].Annotations[tagAnnotation] || d.Platform == nil ||
				d.Annotations[repositoryAnnotation] != fitting[0].Annotations[repositoryAnnotation])
	}
	if len(fitting) > 0 && (!top || !slices.ContainsFunc(fitting, isAnother)) {
		return slices.MinFunc(fitting, func(a, b v1.Descriptor) int { return strings.Compare(demand(a), demand(b)) }), nil
	}
	var tags []string
	for _, d := range all {
		if tag := d.Annotations[tagAnnotation]; tag != "" {
			tags = append(tags, tag)
		}
	}
	return v1.Descriptor{}, fmt.Errorf("%d of its images fit, for linux/%s; write oci:DIR:TAG with one of its tags, %q",
		len(fitting), runtime.GOARCH, tags)
}

// isImage is false for artifacts, such as signatures, and for the unknown types that a reader must pass over.
func isImage(d v1.Descriptor) bool {
	return (d.MediaType.IsIndex() || d.MediaType.IsImage()) &&
		(d.ArtifactType == "" || types.MediaType(d.ArtifactType).IsConfig())
}

// demand sorts images by what they need of a processor. One that names none comes last.
func demand(d v1.Descriptor) string {
	if d.Platform == nil {
		return "~"
	} else if basic := map[string]string{"amd64": "v1", "arm64": "v8"}; d.Platform.Variant == basic[runtime.GOARCH] {
		return ""
	}
	return d.Platform.Variant
}

var errDamaged = errors.New("its bytes do not match its digest")

// verify does what the library leaves out for a layout.
func verify(dir layout.Path, digest v1.Hash) error {
	hasher, err := v1.Hasher(digest.Algorithm)
	if err != nil {
		return err
	}
	blob, err := dir.Blob(digest)
	if err != nil {
		return err
	}
	if _, err = io.Copy(hasher, blob); err == nil && hex.EncodeToString(hasher.Sum(nil)) != digest.Hex {
		err = errDamaged
	}
	return errors.Join(err, blob.Close())
}
