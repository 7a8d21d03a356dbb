package volume

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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
		v, err = New(pathOf(disk), 1<<40)
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrUnsupported) {
		t.Skip(err)
	}
	must(t, err)
	t.Cleanup(func() {
		must(t, v.Mount.Close())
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
}

func TestRotIsNeverRead(t *testing.T) {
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
}

func TestAWriteThatTheDiskRefusesEndsTheVolume(t *testing.T) {
	v, _ := open(t)
	_ = writeOut(v, make([]byte, 100<<20)) // as a step might pass over it
	if err := v.Err(); !strings.Contains(fmt.Sprint(err), unix.ENOSPC.Error()) {
		t.Errorf("got %v", err)
	}
}
