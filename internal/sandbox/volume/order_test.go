package volume

import (
	"errors"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestAVolumeListsAsATmpfsDoes(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		tmpfs, err := Mount("tmpfs", "mode=700")
		must(t, err)
		defer tmpfs.Close()
		names := rapid.SampledFrom([]string{"/a", "/b", "/c", "/e", "/d/a", "/d/b", "/d/c"})
		flags := rapid.SampledFrom([]uint{0, unix.RENAME_EXCHANGE})
		rapid.Check(t, func(r *rapid.T) {
			own, ownErr := os.MkdirTemp(pathOf(v.Mount), "")
			model, modelErr := os.MkdirTemp(pathOf(tmpfs), "")
			must(t, errors.Join(ownErr, modelErr))
			must(t, errors.Join(os.Mkdir(own+"/d", 0o755), os.Mkdir(model+"/d", 0o755)))
			for range 40 {
				kind, one, other := rapid.IntRange(0, 5).Draw(r, "kind"), names.Draw(r, "one"), names.Draw(r, "other")
				how := flags.Draw(r, "flags")
				for _, dir := range []string{own, model} { // a call that fails in only one shows in the listings
					switch kind {
					case 0, 1:
						_ = unix.Mknod(dir+one, unix.S_IFREG|0o644, 0)
					case 2:
						_ = os.Remove(dir + one)
					case 3:
						_ = os.Link(dir+one, dir+other)
					default:
						_ = unix.Renameat2(unix.AT_FDCWD, dir+one, unix.AT_FDCWD, dir+other, how)
					}
				}
				for _, dir := range []string{"", "/d"} {
					got, ownErr := Listing(own + dir)
					want, modelErr := Listing(model + dir)
					if must(t, errors.Join(ownErr, modelErr)); !slices.Equal(got, want) {
						r.Fatalf("got %v, want %v", got, want)
					}
				}
			}
		})
	})
}
