package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// machineRoot is the whole of what served serves.
var machineRoot = Dir{Name: "."}

// served starts a sandbox whose FUSE mount shows this machine's files.
func served(t *testing.T) fixture {
	f := startAsIs(t, Config{})
	if f.Fuse() == nil {
		t.Skip("this user cannot have FUSE")
	}
	defer release(f.Fuse())
	fd, err := unix.FcntlInt(uintptr(descriptorOf(f.Fuse())), unix.F_DUPFD_CLOEXEC, 0)
	must(t, err)
	root, err := fs.NewLoopbackRoot("/")
	must(t, err)
	_, owner := f.Owners()
	options := &fs.Options{UID: owner.UID, GID: owner.GID}
	options.DisabledCapabilities = fuse.CAP_PASSTHROUGH
	server, err := fuse.NewServer(fs.NewNodeFS(root, options), fmt.Sprint("/dev/fd/", fd), &options.MountOptions)
	must(t, err)
	go server.Serve()
	return f
}

func (f fixture) rooted(script string) Spec {
	spec := f.shell(script)
	spec.Root = machineRoot
	return spec
}

func TestARootIsReadOnlyAndHasTheStepsOwnDirectories(t *testing.T) {
	f := served(t)
	owner := map[bool]string{false: "1000", true: "0"}[guarded]
	f.expect(f.rooted(`stat -c '%u %Y' / /usr/bin | sed '2s/ .*//'; touch /new /usr/new 2>/dev/null || echo fixed
		ls -A /tmp /build | grep -c '^[^/]'; echo /proc/[0-9]*
		awk '$5 == "/" {print $6}' /proc/self/mountinfo | cut -d, -f1-3`),
		fmt.Sprintf("%s %d\n%s\nfixed\n0\n/proc/2\nro,nosuid,nodev", owner, FixedTime, owner))
	placed := f.placed("cat a; touch /tmp/x /dev/null/x 2>/dev/null; ls /tmp", "/usr/local/quarry-test")
	placed.Root = machineRoot
	f.expect(placed, "Ax")
}

func TestAJailChangesItsRoot(t *testing.T) {
	f := served(t)
	const look = "wc -l </proc/self/mountinfo; ls /; ls -A /tmp; touch /tmp/left"
	seen := map[Dir]string{}
	for _, root := range []Dir{machineRoot, f.layer(nil), machineRoot, machineRoot} {
		spec := f.shell(look)
		spec.Root = root
		exit, output := f.inTurn(spec)
		if before, known := seen[root]; exit.Success() != (root == machineRoot) || known && before != output {
			t.Errorf("in %q the step %v, and printed\n%s\nafter\n%s", root.Name, exit, output, before)
		}
		seen[root] = output
	}
}

func TestAStepsLockOnASystemFileIsItsOwn(t *testing.T) {
	f := served(t)
	neighbour := f.background(f.rooted("flock /usr/bin/env sh -c 'echo; sleep 1000'"))
	_, output := f.run(f.rooted("flock -n /usr/bin/env echo free"))
	if neighbour.cancel(); !errors.Is(<-neighbour.ended, context.Canceled) {
		t.Fatal("the neighbour did not survive")
	}
	if output != "free" {
		t.Errorf("a step met its neighbour's lock, and printed %q", output)
	}
}

func TestAGuardedInputAndItsLinkAreOneFile(t *testing.T) {
	onlyIf(t, true)
	f := start(t, Config{})
	const script = `ln a b; stat -c %i a b | uniq | wc -l; flock a flock -n b echo apart
		echo longer >a; cp b c; echo longer still >b; cp a d; cat c d`
	for _, f := range []fixture{f, f.disk()} {
		f.expect(f.shell(script, f.layer(map[string]string{"a": "x"})), "1\nlonger\nlonger still")
	}
}

func TestAStepHasALoopbackAndTerminalsOfItsOwn(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{})
	const serve = `
import os, pty, socket, time
server = socket.create_server(("localhost", socket.getservbyname("http-alt")))
socket.create_connection(("quarry", 8080)).send(b"net")
pid, terminal = pty.fork()
if pid == 0: os.execlp("sh", "sh", "-c", "tty >/dev/tty; exec sleep 1000")
print(server.accept()[0].recv(3).decode(), os.read(terminal, 10).decode(), socket.getprotobyname("tcp"), flush=True)
`
	neighbour := f.background(f.spec("python3", "-c", serve+"time.sleep(1000)"))
	defer neighbour.cancel()
	f.expect(f.spec("python3", "-c", serve), "net /dev/pts/0 6")
	f.expect(f.shell("(: </dev/tty) 2>/dev/null || echo none"), "none")
}

func TestTraitsTellTheModeAndTheOrderOfATmpfs(t *testing.T) {
	first, second := start(t, Config{}).Traits(), start(t, Config{}).Traits()
	if first != second || !strings.Contains(first, fmt.Sprint("guarded ", guarded)) {
		t.Errorf("%s\nand\n%s", first, second)
	}
	f := start(t, Config{})
	_, listed := f.run(f.shell("touch b d a e c; ls -U | tr -d '\\n'"))
	if !f.diskOnly && !strings.Contains(first, "order "+listed) {
		t.Errorf("a step lists %s under\n%s", listed, first)
	}
}
