package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// All but the last of these tests use plain directories in the place of cgroups.

func write(t *testing.T, dir string, files map[string]string) {
	must(t, os.MkdirAll(dir, 0o755))
	for name, text := range files {
		must(t, os.WriteFile(dir+"/"+name, []byte(text), 0o644))
	}
}

func TestABuilderDividesOnlyItsOwnCgroup(t *testing.T) {
	mount := t.TempDir()
	own := mount + "/system.slice/quarry.service"
	write(t, mount, map[string]string{"cgroup.controllers": "cpu memory pids\n"})
	write(t, mount+"/poor", map[string]string{"cgroup.type": "domain\n", "cgroup.controllers": "cpu pids\n"})
	write(t, own, map[string]string{"cgroup.type": "domain\n", "cgroup.controllers": "cpu memory pids\n"})
	write(t, own+"/cell-1", nil)
	write(t, own, map[string]string{"memory.oom.group": "1\n"})
	for memberships, want := range map[string]string{
		"4:memory:/a\n0::/a\n": "version 1", "0::/\n": "no cgroup of its own", "0::/poor\n": `lacks the controller "memory"`,
	} {
		if _, err := divideCgroup(mount, memberships); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %s", memberships, err, want)
		}
	}
	for _, leaf := range []string{"", "/" + builderLeaf} {
		if dir, err := divideCgroup(mount, "0::/system.slice/quarry.service"+leaf+"\n"); dir != own || err != nil {
			t.Fatal(dir, err)
		}
	}
	if !holding(fmt.Sprint(os.Getpid()))(own+"/builder/cgroup.procs") ||
		!holding("+memory +pids")(own+"/cgroup.subtree_control") {
		t.Error("the builder did not move aside, or turn the controllers on")
	}
	if !holding("0")(own + "/memory.oom.group") {
		t.Error("a kill for memory would take the builder with its step")
	}
	for _, path := range []string{own + "/cell-1", mount + "/builder", mount + "/poor/builder"} {
		if _, err := os.Stat(path); err == nil {
			t.Error(path, "exists")
		}
	}
}

func TestACgroupsCountersEndOrVoidARun(t *testing.T) {
	limits := Limits{MemoryBytes: 64 << 20, Processes: 20}
	g, err := newCgroup(t.TempDir(), limits)
	if must(t, err); !holding("67108864")(string(g)+"/memory.max") || !holding("21")(string(g)+"/pids.max") {
		t.Error("the limits were not set")
	}
	if exit, _ := g.verdict(limits); exit.Starved == "" {
		t.Errorf("without counters: %#v", exit)
	}
	for _, c := range []struct {
		oom, killed, refused, peak int
		reason, starved            string
	}{
		{0, 0, 0, 20, "", ""},
		{1, 2, 0, 3, "64 MiB of memory", ""},
		{1, 0, 0, 3, "64 MiB of memory", ""},
		{0, 1, 0, 3, "", "the builder ran out of memory"},
		{0, 0, 1, 20, "20 processes and threads", ""},
		{0, 0, 1, 19, "", "the builder ran out of processes"},
	} {
		write(t, string(g), map[string]string{
			"memory.events": fmt.Sprintf("low 0\nhigh 0\nmax 70\noom %d\noom_kill %d\noom_group_kill 0\n", c.oom, c.killed),
			"pids.events":   fmt.Sprintln("max", c.refused), "pids.peak": fmt.Sprintln(c.peak + 1),
		})
		exit, met := g.verdict(limits)
		if exit.Reason != c.reason || exit.Starved != c.starved || met != (c.reason+c.starved != "") || exit.Success() {
			t.Errorf("%+v: %#v", c, exit)
		}
	}
}

func TestAFreezeOfOneJailIsAPause(t *testing.T) {
	const variable = "QUARRY_TEST_CGROUP"
	dir := os.Getenv(variable)
	if onlyIf(t, true); dir == "" {
		t.Skip(variable, "names no empty cgroup, just below the first, that this test may take over")
	}
	must(t, setControl(dir, "cgroup.procs", os.Getpid()))
	f := start(t, Config{Cgroup: true, Limits: Limits{MemoryBytes: 64 << 20, Processes: 20}})
	must(t, setControl(filepath.Dir(dir), "cgroup.procs", os.Getpid())) // or else it would freeze itself
	jails := func() []string {
		found, _ := filepath.Glob(dir + "/cell-*")
		return found
	}
	freeze := func(cgroups ...string) {
		for _, g := range cgroups {
			must(t, setControl(g, "cgroup.freeze", 1))
			await(func() bool { return holding("frozen 1")(g + "/cgroup.events") })
			must(t, setControl(g, "cgroup.freeze", 0))
		}
	}
	for name, pause := range map[string]func(int){
		"the jail":    func(int) { freeze(jails()...) },
		"the service": func(int) { freeze(dir) },
		"the builder": func(int) { freeze(dir + "/" + builderLeaf) },
		"the jail, for no time": func(int) {
			for _, g := range jails() {
				must(t, setControl(g, "cgroup.freeze", 1))
				must(t, setControl(g, "cgroup.freeze", 0))
			}
		},
		"the jail without its sleeper": func(int) {
			for _, g := range jails() {
				members, _ := os.ReadFile(g + "/cgroup.procs")
				for _, member := range strings.Fields(string(members)) {
					if pid, _ := strconv.Atoi(member); namespaceOf(pid, "pid") == f.namespace {
						must(t, unix.Kill(pid, unix.SIGKILL))
					}
				}
			}
			freeze(jails()...)
		},
	} {
		if !f.meddled(waitingVictim, pause).Paused {
			t.Error("a freeze went unseen:", name)
		}
		if f.meddled(waitingVictim, func(int) {}).Paused {
			t.Error("a freeze counted for the next step too:", name)
		}
	}
	// The sleeper takes none of the step's processes, and its death for the step's memory spares the supervisor.
	for _, c := range [][2]string{
		{`perl -e '$x = "x" x 2e8'`, "64 MiB of memory"},
		{`exec perl -e 'fork or exit for 2..21'`, "20 processes and threads"},
		{`exec perl -e 'fork or exit for 2..20'`, ""},
	} {
		if exit, _ := f.inTurn(f.shell(c[0])); exit.Reason != c[1] || exit.Success() != (c[1] == "") || exit.Paused {
			t.Errorf("%s: %#v", c[0], exit)
		}
	}
}
