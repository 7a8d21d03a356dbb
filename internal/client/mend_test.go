package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

// A markedStore trusts a mark over every tree, so only a thorough upload writes anything.
type markedStore struct {
	*fakeStore
	glanced     sync.Map
	isUnwilling bool // to glance
}

func (*markedStore) Upload(context.Context, *content.Bundle, []content.Ref) (*content.Upload, error) {
	return new(content.Upload), nil
}

func (s *markedStore) Glance(ctx context.Context, digests []content.Digest) ([]content.Digest, error) {
	for _, digest := range digests {
		s.glanced.Store(digest, true)
	}
	if s.isUnwilling {
		return nil, errors.New("not now")
	}
	return s.fakeStore.Glance(ctx, digests)
}

func TestAFinalBuildLooksForEveryBlob(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for _, how := range []string{"while it is sealed", "afterwards", "after a second sealing", "in vain"} {
		t.Run(how, func(t *testing.T) {
			var f fixture
			f.start(t, fakeScheduler{submit: accept})
			store := &markedStore{fakeStore: &f.cache, isUnwilling: how == "in vain"}
			f.store = store
			f.write("build.json", `{"steps": {"a": {"inputs": {"x": "./source", "d": "./d"}}}, "outputs": {"app": "a^out"}}`)
			for i := range searchedAtOnce + 100 {
				dir := fmt.Sprint("d/", i%7, "/", i%11)
				if err := os.MkdirAll(filepath.Join(f.dir, dir), 0o700); err != nil {
					t.Fatal(err)
				}
				f.write(fmt.Sprint(dir, "/", i), fmt.Sprint(i))
			}
			seal := func(ctx context.Context, source Source) (*Sealed, error) { return f.SealFinal(ctx, source, Options{}) }
			if how == "afterwards" {
				seal = Seal
			}
			sealed, err := seal(t.Context(), Source{File: filepath.Join(f.dir, "build.json")})
			if err == nil && how == "after a second sealing" {
				f.write("d/0/0/new", "new")
				err = sealed.seal(t.Context())
			}
			if err == nil {
				_, err = f.Submit(t.Context(), sealed, Options{Final: true})
			}
			if err != nil {
				t.Fatal(err)
			}
			for refs := []content.Ref{sealed.recipe}; len(refs) > 0; refs = refs[1:] {
				blob := sealed.bundle.Get(refs[0].Digest)
				sizes, err := store.Sizes(t.Context(), []content.Digest{blob.Digest})
				if _, wasAsked := store.glanced.Load(blob.Digest); !wasAsked || err != nil || sizes[0] < 0 {
					t.Fatalf("%s: asked about: %v; size: %v, %v", blob.Origin, wasAsked, sizes, err)
				} else if blob.Below != nil {
					refs = append(refs, blob.Below()...)
				}
			}
		})
	}
}
