package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestABuilderKeepsItsDiskLimitThoughItsPoolWasFull(t *testing.T) {
	testkit.Need(t, "nsenter")
	cluster, w := onOwn(t, small()...)
	builder := restartUnshared(t, cluster, `mount -t tmpfs -o size=1g pool "$0"`, cluster.Role("builder")[0].Dir)
	resize := func(size string) {
		w.Shell(fmt.Sprintf("nsenter -t %d -U -m --preserve-credentials mount --options-mode ignore -o remount,size=%s '%s'",
			builder.PID, size, builder.Dir))
	}
	isSick := func() bool { return w.Status().Node(builder.Name).Problem != "" }
	textOf(w, only(shell("echo >out", nil)))
	resize("80m")
	filler := fmt.Sprint("/proc/", builder.PID, "/root", builder.Dir, "/filler")
	w.Shell(fmt.Sprintf("cat /dev/zero >'%s' 2>/dev/null || true", filler))
	harness.Await(t, "the builder to fall sick", isSick)
	harness.Check(t, os.Remove(filler))
	textOf(w, only(shell("echo well >out", nil)))
	resize("1g")
	equal(t, "size", textOf(w, only(shell("head -c 50000000 /dev/zero >part; wc -c <part >out", nil))), "50000000\n")
}

func TestWithoutFuseRotGivesNoWrongAnswerAndQuarantinesWhatCameSince(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	share, err := os.MkdirTemp("/dev/shm", "quarry") // where a page that is mapped and written changes no time again
	harness.Check(t, err)
	defer os.RemoveAll(share)
	file, err := os.Create(share + "/file")
	harness.Check(t, errors.Join(err, os.Chmod(share, 0o755), file.Chmod(0o644), file.Truncate(4)))
	defer file.Close()
	bytes, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	harness.Check(t, err)
	defer func() { _ = unix.Munmap(bytes) }()
	copy(bytes, "good")
	const hideFuse = `test ! -e /dev/fuse || mount --bind /dev/null /dev/fuse; `
	restartUnshared(t, cluster, hideFuse+`mount --bind "$0" /usr/local/share`, share)

	// The rule's start is worked out from an age, so it can be later than it should by a message's delay.
	textOf(w, only(shell("sleep 5; echo >out", nil)))
	const read = "cat /usr/local/share/file >out"
	noticeRot := func(name string) { // the builder checks the files that an observed step has used
		observed := shell(read+" # "+name, nil)
		observed.Outputs, observed.Workspace = nil, &harness.StepWorkspace{}
		w.Build(w.WriteRecipe("observed.json", only(observed)))
	}
	copy(bytes, "evil")
	textOf(w, only(shell(read, nil)))
	noticeRot("first")
	copy(bytes, "good")
	noticeRot("second") // which brings the first image back
	equal(t, "the step that ran meanwhile", textOf(w, only(shell(read, nil))), "good")
}
