package volume

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestMain(m *testing.M) {
	Main()
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open returns a Volume on a disk of 64 MiB, and a path to its nameless file. It checks that the server ends.
func open(t *testing.T) (v *Volume, backing string) {
	disk, err := Mount("tmpfs", "size=64m")
	if err == nil {
		t.Cleanup(func() { must(t, disk.Close()) })
		v, err = New(pathOf(disk), Options{
			Bytes: 1 << 40, AsRoot: strings.HasSuffix(t.Name(), forRoot), Uncached: strings.Contains(t.Name(), uncached),
		})
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip(err)
	}
	must(t, err)
	t.Cleanup(func() {
		v.Close()
		testkit.Returns(t, func() { <-v.Done() })
	})
	var own, other unix.Stat_t
	must(t, unix.Stat(pathOf(disk), &own))
	if names, err := os.ReadDir(pathOf(disk)); err != nil || len(names) > 0 {
		t.Fatalf("the disk has %v, %v", names, err)
	}
	paths, _ := filepath.Glob(fmt.Sprint("/proc/[0-9]*/fd/", backingFD))
	for _, path := range paths {
		target, _ := os.Readlink(path)
		if strings.HasPrefix(target, "/volume") && unix.Stat(path, &other) == nil && other.Dev == own.Dev {
			backing = path
		}
	}
	return v, backing
}

// writeOut writes a file, and has the kernel forget its bytes.
func writeOut(v *Volume, data []byte) error {
	file, err := os.Create(pathOf(v.Mount) + "/file")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}

func TestWhatIsRemovedGivesItsRoomBack(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		for round := range 8 {
			data := bytes.Repeat([]byte{byte(round)}, 20<<20)
			must(t, writeOut(v, data))
			if got, err := os.ReadFile(pathOf(v.Mount) + "/file"); err != nil || !bytes.Equal(got, data) {
				t.Fatalf("round %d read other bytes, %v", round, err)
			}
			must(t, os.Remove(pathOf(v.Mount)+"/file"))
		}
		must(t, v.Err())
	})
}

func TestRotIsNeverRead(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, backing := open(t)
		must(t, writeOut(v, bytes.Repeat([]byte("good"), 1<<18)))
		file, err := os.OpenFile(backing, os.O_RDWR, 0)
		must(t, err)
		defer file.Close()
		offset, word := int64(-blockBytes), make([]byte, 4)
		for string(word) != "good" {
			offset, err = file.Seek(offset+blockBytes, unix.SEEK_DATA)
			must(t, err)
			_, err = file.Read(word)
			must(t, err)
		}
		_, err = file.WriteAt([]byte("evil"), offset)
		must(t, errors.Join(err, v.Err()))
		if got, _ := os.ReadFile(pathOf(v.Mount) + "/file"); bytes.Contains(got, []byte("evil")) {
			t.Error("the rot was read")
		}
		if err := v.Err(); !strings.Contains(fmt.Sprint(err), "a block has changed") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAWriteThatTheDiskRefusesEndsTheVolume(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		_ = writeOut(v, make([]byte, 100<<20)) // as a step might pass over it
		if err := v.Err(); !strings.Contains(fmt.Sprint(err), unix.ENOSPC.Error()) {
			t.Errorf("got %v", err)
		}
	})
}

const forRoot, forUsers, uncached = "root", "user", "uncached-"

func ofEachKind(t *testing.T, test func(*testing.T)) {
	t.Run(forRoot, test)
	t.Run(forUsers, test)
	t.Run(uncached+forRoot, test)
	t.Run(uncached+forUsers, test)
}

func TestAVolumeBehavesAsTheMachinesOwnDiskDoes(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		rapid.Check(t, func(r *rapid.T) {
			own, err := os.MkdirTemp(pathOf(v.Mount), "")
			must(t, err)
			defer os.RemoveAll(own)
			model, names := t.TempDir(), rapid.SampledFrom([]string{"/a", "/b", "/c", "/a/a", "/b/a"})
			for i := range 60 {
				kind, one, other := rapid.IntRange(0, 8).Draw(r, "kind"), names.Draw(r, "one"), names.Draw(r, "other")
				at, length := rapid.Int64Range(0, 3*extentBytes).Draw(r, "at"), rapid.IntRange(0, 1e5).Draw(r, "length")
				data := bytes.Repeat([]byte{byte(i), 1, 2}, length)[:length]
				change := func(dir string) error {
					switch kind {
					case 0, 1, 2:
						file, err := os.OpenFile(dir+one, os.O_WRONLY|os.O_CREATE, 0o644)
						if err == nil {
							_, err = file.WriteAt(data, at)
							err = errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
						}
						return err
					case 3:
						if info, err := os.Stat(dir + one); err == nil && info.Size() == at && at > 0 {
							_ = os.Truncate(dir+one, at+1) // or else the next gives ErrCached. It fails as this does
						}
						return os.Truncate(dir+one, at)
					case 4:
						return os.Mkdir(dir+one, 0o755)
					case 5:
						return os.Remove(dir + one)
					case 6:
						return os.Link(dir+one, dir+other)
					}
					flags := uint(kind-7) * unix.RENAME_EXCHANGE
					return unix.Renameat2(unix.AT_FDCWD, dir+one, unix.AT_FDCWD, dir+other, flags)
				}
				got, _ := errors.AsType[unix.Errno](change(own))
				if want, _ := errors.AsType[unix.Errno](change(model)); got != want {
					r.Fatalf("got %v, want %v", got, want)
				}
			}
			if got, want := contents(own), contents(model); got != want {
				r.Fatalf("got\n%s\nwant\n%s", got, want)
			}
		})
	})
}

func contents(dir string) (text string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		data, _ := os.ReadFile(dir + "/" + entry.Name())
		text += fmt.Sprintf("%v %d %x (%s)\n", entry, len(data), sha256.Sum256(data), contents(dir+"/"+entry.Name()))
	}
	return text
}

func TestAPunchedHoleReadsAsZeros(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		const size, punch = 3*extentBytes + 7, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
		edges := []int64{0, 1, blockBytes, extentBytes - 1, extentBytes, 2*extentBytes + 1, size, 1 << 40}
		for i, start := range edges {
			for _, end := range edges[i+1:] {
				want := bytes.Repeat([]byte{1}, size)
				must(t, writeOut(v, want))
				clear(want[start:min(end, size)])
				file, err := os.OpenFile(pathOf(v.Mount)+"/file", os.O_RDWR, 0)
				must(t, err)
				must(t, errors.Join(unix.Fallocate(int(file.Fd()), punch, start, end-start),
					file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
				if got, err := os.ReadFile(file.Name()); err != nil || !bytes.Equal(got, want) {
					t.Errorf("a hole from %d to %d left other bytes, %v", start, end, err)
				}
			}
		}
	})
}

func TestADirectoryHasALinkForEachInIt(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		top := pathOf(v.Mount)
		must(t, errors.Join(os.MkdirAll(top+"/a/b/c", 0o755), os.Mkdir(top+"/a/d", 0o755), os.Symlink("d", top+"/a/l"),
			os.Rename(top+"/a/b/c", top+"/a/c"), os.Remove(top+"/a/d")))
		for path, want := range map[string]int{"/a": 4, "/a/b": 2} {
			var stat unix.Stat_t
			if must(t, unix.Stat(top+path, &stat)); int(stat.Nlink) != want {
				t.Errorf("%s has %d links, want %d", path, stat.Nlink, want)
			}
		}
	})
}
