package image

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// serve shows the directory "server" at usr/lib, through an overlay. As on a network file system, no watch hears of a write to the original.
func (m machine) serve() {
	m.write("server/deep/libc", "lib")
	m.write("other/note", "")
	must(m.t, unix.Mount("none", m.root+"/usr/lib", "overlay", 0, fmt.Sprintf("lowerdir=%[1]s/server:%[1]s/other", m.root)))
	m.t.Cleanup(func() { must(m.t, unix.Unmount(m.root+"/usr/lib", unix.MNT_DETACH)) })
}

func TestAWriteFromAnotherMachineIsNoticed(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	localTypes = slices.DeleteFunc(localTypes, func(kind uint32) bool { return kind == unix.OVERLAYFS_SUPER_MAGIC })
	m := newMachine(t)
	m.serve()
	maker, sharer := m.watch(t.Context()), m.watch(t.Context())
	before := sharer.Version()
	if !before.Unchanged() || !maker.Version().Unchanged() {
		t.Fatal("the image does not settle")
	}
	if m.write("server/deep/libc", "new"); before.Unchanged() {
		t.Error("the write was missed")
	}
	if now := settled(maker); now == before.Digest || now != m.scan() || maker.Doubt() != nil {
		t.Errorf("the digest went from %v to %v, with the doubt %v", before.Digest, now, maker.Doubt())
	}
}

// rotten returns two watchers of one snapshot, one of whose files has since got other bytes with no sign.
func rotten(t *testing.T) (m machine, watchers []*Watcher) {
	m = newMachine(t)
	m.serve()
	watchers = []*Watcher{m.watch(t.Context()), m.watch(t.Context())}
	watchers[0].reread(t.Context(), m.options, watchers[0].latest)
	if !watchers[0].Version().Unchanged() {
		t.Fatal("a sound image was refuted")
	}
	m.write("server/deep/libc", "rot")
	stat, err := examine(unix.AT_FDCWD, m.root+"/usr/lib/deep/libc")
	must(t, err)
	memo := loadMemo(m.options)
	memo.cutoff = time.Now().Add(time.Hour)
	memo.add(&stat, content.Sum([]byte("lib"))) // as if its times had stayed
	memo.save()
	return m, watchers
}

func TestRereadingFindsRot(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	start := time.Now()
	m, watchers := rotten(t)
	before, rotted := watchers[0].Version(), time.Now()
	time.Sleep(coarsestClock) // only then is its new hash remembered
	if watchers[0].reread(t.Context(), m.options, watchers[0].latest); before.Unchanged() {
		t.Fatal("the rot was missed")
	}
	for i, w := range watchers {
		if settled(w) == before.Digest {
			t.Error("the image has its old digest")
		}
		// The second has never read the files itself, so an earlier process may have run steps under its digest.
		if doubt := w.Doubt(); doubt == nil || doubt.Since.Before(start) != (i == 1) || doubt.Since.After(rotted) {
			t.Errorf("the doubt is %v", doubt)
		}
	}
}

func TestTheFilesAreReadAgainOnceThatIsDue(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	remoteInterval, retryInterval = time.Millisecond, time.Millisecond // in this process alone
	_, watchers := rotten(t)
	w := watchers[0]
	changed := w.Changed()
	w.mutex.Lock()
	w.verified = w.verified.Add(-rotInterval)
	w.mutex.Unlock()
	select {
	case <-changed:
	case <-time.After(time.Minute):
	}
	if w.Doubt() == nil {
		t.Error("the rot was missed")
	}
}

func TestVerifyingFindsRot(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	m, watchers := rotten(t)
	w, before := watchers[0], watchers[1].Version()
	if sound, err := w.Verify(t.Context(), []string{m.root + "/usr/bin/cc", m.root + "/usr/lib", m.root + "/usr/absent"}); !sound || err != nil {
		t.Fatalf("sound files gave %v, %v", sound, err)
	}
	if sound, err := w.Verify(t.Context(), []string{m.root + "/usr/lib/deep/libc"}); sound || err != nil || before.Unchanged() {
		t.Fatalf("a rotten file gave %v, %v", sound, err)
	}
	if settled(w); w.Doubt() == nil {
		t.Error("there is no doubt")
	}
}

func TestAFileIsVerifiedEachTime(t *testing.T) {
	path := t.TempDir() + "/cc"
	must(t, os.WriteFile(path, []byte("good"), 0o644))
	known := &checksums{memo: func() *memo { return new(memo) }}
	verify := func() bool {
		right, err := known.verify(path, time.Now())
		must(t, err)
		return right
	}
	if first, second := verify(), verify(); !first || !second {
		t.Fatal("a sound file is wrong")
	}
	must(t, os.WriteFile(path, []byte("evil"), 0o644))
	if first, second := verify(), verify(); first || second {
		t.Error("the rot was missed")
	}
}

func TestRotInASystemFileIsNoticedAtOnce(t *testing.T) {
	testkit.KnownBug(t, "unverified-files", "the rot was missed")
	if !inNamespace(t, 0) {
		return
	}
	if _, watchers := rotten(t); watchers[0].Version().Unchanged() {
		t.Error("the rot was missed")
	}
}

func TestAChangeFromAnotherMachineCountsOnceItIsUndone(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	localTypes = slices.DeleteFunc(localTypes, func(kind uint32) bool { return kind == unix.OVERLAYFS_SUPER_MAGIC })
	m := newMachine(t)
	m.serve()
	before := m.watch(t.Context()).Version()
	if !before.Unchanged() {
		t.Fatal("the image does not settle")
	}
	must(t, os.Symlink("libc", m.root+"/server/deep/current"))
	if must(t, os.Remove(m.root+"/server/deep/current")); before.Unchanged() {
		t.Error("the change was missed")
	}
}

func TestALowHardLimitIsAnotherImage(t *testing.T) {
	const mark = "QUARRY_TEST_PRINT_DIGEST"
	if os.Getenv(mark) != "" {
		fmt.Println(machine{t: t, options: Options{Paths: []string{os.Getenv(mark)}, CacheDir: t.TempDir()}}.scan())
		return
	}
	dir := t.TempDir()
	under := func(limit string) string {
		again := exec.CommandContext(t.Context(), "sh", "-ec", "ulimit "+limit+`; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), mark+"="+dir)
		output, err := again.Output()
		must(t, err)
		return string(output)
	}
	if low := under("-n 500"); low == under("-n 600") || low != under("-n 500; ulimit -S -n 400") {
		t.Error("the image does not follow the hard limit on open files alone")
	}
	if low := under("-s 4096"); low == under("-s 8192") || low != under("-s 4096; ulimit -S -s 2048") {
		t.Error("the image does not follow the hard limit on the stack alone")
	}
}
