package execute

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// lookAround prints what a step sees alike on every machine.
const lookAround = `
	pwd; id -un; id -u; id -g; uname -n; umask; echo $$; env | grep -v '^\(PWD\|_\|SHLVL\)=' | sort
	for limit in c s f d v t; do ulimit -$limit; done
	ls /dev /proc/self/fd; cat /etc/passwd /etc/group /etc/hosts /etc/hostname /etc/nsswitch.conf
	find src ! -type d -printf '%p %y %m %U:%G %n %s %Ts %l\n' | sort
	find src -type d -printf '%p %m %U:%G %Ts\n' | sort
	touch file; mkdir dir; stat -c '%n %a %u:%g' file dir
	perl -e 'print rename("src/a", "src/moved") ? "renamed\n" : "$!\n"'
`

// view is what steps see, and what is observed of them.
func (r *rig) view() string {
	var view strings.Builder
	tree := files{"a/empty": "", "b/empty": "", "tool": "*tool", "link": "->a", "hollow": "/"}
	small := []content.Mount{r.mount("src", tree)}
	fmt.Fprintf(&view, "== few inputs\n%s", r.bytes(r.output(printing(lookAround), small...).Ref))
	fmt.Fprintf(
		&view,
		"== many inputs\n%s",
		r.bytes(r.output(printing(lookAround), append(small, r.mounts(overlaid(files{}))...)...).Ref),
	)
	_, record := r.observed(
		inWorkspace("cat ../code/read; test -e absent || ls ../code/listed; test -e ../code/link; echo >made"),
		files{"s/read": "x", "s/unread": "x", "s/listed/f": "x", "s/link": "->read", "b": "/"},
	)
	fmt.Fprintf(&view, "== observed\nholds its path: %v\n", record.HoldsPath)
	for _, look := range record.Looks {
		fmt.Fprintln(&view, look.Path, int(look.Sight))
	}
	return view.String()
}

// A released version's file never changes: results that were made under it would go on being hits.
func TestWhatAStepSeesHasItsVersion(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		golden := fmt.Sprintf("testdata/behaviour-%d.txt", step.Behaviour)
		want, err := os.ReadFile(golden)
		if m == guarded || r.stager.NoOverlay { // both follow from traits, which are part of a step's identity
			want = []byte(strings.Replace(string(want), "Invalid cross-device link", "renamed", 1))
		}
		if got := r.view(); got != string(want) {
			t.Errorf(
				"steps see other things than in %s (%v). If that is meant, raise step.Behaviour, and add its file with:\n%s",
				golden,
				err,
				got,
			)
		}
	})
}

func TestAStepInheritsNothingFromTheDataDirectory(t *testing.T) {
	// Version 2, and rwx for the owner, the group and others.
	const everyone = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x04\x00\x07\x00\xff\xff\xff\xff" + "\x20\x00\x07\x00\xff\xff\xff\xff"
	dir := t.TempDir()
	if err := unix.Setxattr(dir, "system.posix_acl_default", []byte(everyone), 0); err != nil {
		t.Skip("this file system has no ACLs:", err)
	}
	_ = os.Chown(dir, -1, 4242) // only root may
	if err := unix.Chmod(dir, 0o2775); err != nil {
		t.Fatal(err)
	}
	r := mode(*chosenMode).openRig(t, Config{Dir: dir, CacheBytes: 1 << 30})
	r.useDisk()
	got := r.text(printing("touch file; mkdir dir; stat -c '%a %g' file dir in; "), r.mounts(files{"in": ""})...)
	if got != "644 1000\n755 1000\n644 1000\n" {
		t.Errorf("got\n%s", got)
	}
}
