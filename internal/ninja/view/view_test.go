package view

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestMain(m *testing.M) {
	local.Main()
	Main()
	m.Run()
}

// A project is a checkout with a build directory, and a directory that no view may write.
type project struct {
	*testing.T
	root, build, outside string
}

func newProject(t *testing.T, script string) project {
	t.Helper()
	top, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	p := project{T: t, root: top + "/a b,c:d"}
	p.build = p.root + "/build"
	must(t, os.MkdirAll(p.build, 0o777))
	if err := Available(p.build + "/.views"); err != nil {
		t.Skip(err)
	}
	p.shell(script)
	return p
}

// withOutside makes room for a directory that views may not write, since a test has only temporary ones.
func (p project) withOutside() project {
	usual := temporaryDirs
	temporaryDirs, p.outside = nil, filepath.Dir(p.root)+"/outside"
	p.Cleanup(func() { temporaryDirs = usual })
	must(p.T, os.Mkdir(p.outside, 0o777))
	return p
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (p project) shell(script string) {
	p.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Env = p.build, p.job("").Env
	if output, err := command.CombinedOutput(); err != nil {
		p.Fatalf("%s: %v: %s", script, err, output)
	}
}

func (p project) job(text string) Job {
	env := []string{"PATH=" + os.Getenv("PATH"), "HOME=" + p.root, "OUTSIDE=" + p.outside}
	return Job{Dir: p.build, Text: text, Env: env, Scratch: p.build + "/.views", Writable: []string{p.root}}
}

// files describes all that a try must leave as it is.
func (p project) files() (text string) {
	for _, top := range []string{p.root, p.outside} {
		_ = filepath.WalkDir(top, func(at string, _ fs.DirEntry, _ error) error {
			if at == p.build+"/.views" {
				return filepath.SkipDir
			}
			text += fmt.Sprintln(at, disk.StatOf(at))
			return nil
		})
	}
	return text
}

func (p project) attempt(job Job) (*Result, error) {
	p.Helper()
	before := p.files()
	result, err := Try(p.Context(), job)
	if after := p.files(); after != before {
		p.Errorf("%q changed\n%s\ninto\n%s", job.Text, before, after)
	}
	if err == nil {
		p.Cleanup(func() { must(p.T, result.Close()) })
	}
	return result, err
}

func (p project) try(job Job) *Result {
	p.Helper()
	result, err := p.attempt(job)
	if must(p.T, err); result.Err != nil {
		p.Fatalf("%q: %v: %s", job.Text, result.Err, result.Output)
	}
	return result
}

func (p project) blocked(text, reason string) {
	p.Helper()
	_, err := p.attempt(p.job(text))
	if obstacle, ok := errors.AsType[*Obstacle](err); !ok || !strings.Contains(obstacle.Reason, reason) {
		p.Errorf("%q ended with %v, and should have met %q", text, err, reason)
	}
}

func (p project) equal(what string, got any, want string) {
	p.Helper()
	if text := strings.ReplaceAll(fmt.Sprint(got), p.root+"/", ""); text != want {
		p.Errorf("%s: got %q, want %q", what, text, want)
	}
}

func (p project) read(result *Result, name string) string {
	p.Helper()
	text, err := os.ReadFile(result.Locate(p.build + "/" + name))
	must(p.T, err)
	return string(text)
}

func TestChangesStayInTheViewAndAreGivenBack(t *testing.T) {
	p := newProject(t, "mkdir -p ext/deep again; echo 1 | tee ../source kept old mode ext/deep/edit again/a")
	result := p.try(p.job(`echo 2 >>../source; rm -r ext again; mv old new; chmod +x mode; mkdir -p made/empty again
		ln -s kept link; echo said; echo too >/dev/stderr; echo >/dev/null; head -c1 /dev/urandom >again/b`))
	p.equal("output", result.Output, "said\ntoo\n")
	p.equal("written", result.Written,
		"[build/again build/again/b build/link build/made build/made/empty build/mode build/new source]")
	p.equal("removed", result.Removed, "[build/again/a build/ext build/ext/deep build/ext/deep/edit build/old]")
	p.equal("the source", p.read(result, "../source"), "1\n2\n")
	p.equal("an untouched file", result.Locate(p.build+"/kept"), "build/kept")
	for _, gone := range []string{"old", "ext/deep/edit", "again/a", "never"} {
		p.equal(gone, result.Locate(p.build+"/"+gone), "")
	}
	must(t, os.Rename(result.Locate(p.build+"/new"), p.build+"/taken"))
	if disk.HasGivenAttributes(p.build + "/taken") {
		t.Error("a file keeps the overlay's attributes")
	}
}

func TestTemporaryFilesStayInTheView(t *testing.T) {
	p := newProject(t, "")
	for _, name := range strings.Fields(p.try(p.job("mktemp; mktemp -p /dev/shm")).Output) {
		if disk.StatOf(name).Exists() {
			t.Error(name, "is on the machine")
		}
	}
}

func TestAFailureIsAResult(t *testing.T) {
	p := newProject(t, "")
	result, err := p.attempt(p.job("echo why; exit 3"))
	must(t, err)
	p.equal("the failure", fmt.Sprint(result.Err, " ", result.Output), "exit status 3 why\n")
}

func TestHiddenFilesAreNotThere(t *testing.T) {
	p := newProject(t, "mkdir -p tree/deep sub; touch out kept tree/deep/a sub/a sub/b; ln -s sub via; ln -s kept link")
	job := p.job("find . | LC_ALL=C sort; cat out 2>/dev/null || echo new >>out; cat rsp/args")
	for _, name := range []string{"out", "tree", "tree/deep/a", "via/a", "link", "absent/x"} {
		job.Hide = append(job.Hide, p.build+"/"+name)
	}
	job.Mkdirs, job.Files = []string{p.build + "/rsp"}, map[string]string{p.build + "/rsp/args": "\xff"}
	result := p.try(job)
	p.equal("output", result.Output, ".\n./kept\n./rsp\n./rsp/args\n./sub\n./sub/b\n./via\n\xff")
	p.equal("out", p.read(result, "out"), "new\n")
	p.equal("a hidden file", result.Locate(p.build+"/tree/deep/a"), "")
	p.equal("removed", result.Removed, "[]")
	p.equal("whether it found out", result.Observation.Files[p.build+"/out"].First.Exists(), "false")
}

func TestABuildDirectoryCanBeEmptied(t *testing.T) {
	p := newProject(t, "mkdir -p private objects; touch cache private/options private/old objects/a.o .hidden")
	job := p.job("find . | LC_ALL=C sort; mkdir objects; touch objects/b.o")
	job.Hide = AllBut(p.build, []string{p.build + "/cache", p.build + "/private/options"})
	result := p.try(job)
	p.equal("output", result.Output, ".\n./cache\n./private\n./private/options\n")
	p.equal("written", result.Written, "[build/objects build/objects/b.o]")
}

func TestWhatItLooksAtIsObserved(t *testing.T) {
	p := newProject(t, "echo 1 >../source; mkdir empty; touch unread; chmod 750 .; touch -d 2001-01-01 ..")
	result := p.try(p.job("cat ../source; ls empty; test -e absent || stat -c %a .; date -r .. +%Y; id -u"))
	p.equal("output", result.Output, fmt.Sprintf("1\n750\n2001\n%d\n", os.Geteuid()))
	files := result.Observation.Files
	if seen := files[p.root+"/source"]; seen == nil || !seen.Opened || seen.First != disk.StatOf(p.root+"/source") {
		t.Errorf("the source: %+v", seen)
	}
	if files[p.build+"/empty"].Names == nil || files[p.build+"/absent"] == nil || files[p.build+"/unread"] != nil {
		t.Errorf("it saw %v", files)
	}
}

func TestPermissionsHold(t *testing.T) {
	p := newProject(t, "echo 1 >closed; chmod 0 closed")
	want := map[bool]string{true: "1\n", false: "refused\n"}[os.Geteuid() == 0]
	p.equal("output", p.try(p.job("cat closed 2>/dev/null || echo refused")).Output, want)
}

func TestAWriteElsewhereIsAnObstacle(t *testing.T) {
	p := newProject(t, "").withOutside()
	p.shell(`echo 1 >"$OUTSIDE/file"; ln -s "$OUTSIDE" link`)
	for _, text := range []string{"echo 2 >link/file", "rm link/file", "chmod 0 link/file", "mkdir link/new"} {
		p.blocked(text+" || true", "it writes "+p.outside)
	}
	made := p.job("echo 2 >link/new/file")
	made.Mkdirs = []string{p.outside + "/new"}
	p.try(made)
	job := p.job("cat link/file; echo 2 >link/file")
	job.Writable = append(job.Writable, p.outside)
	p.equal("output", p.try(job).Output, "1\n")
}

func TestSocketsFIFOsAndTerminalsAreOutOfReach(t *testing.T) {
	testkit.Need(t, "python3")
	p := newProject(t, "").withOutside()
	for _, dir := range []string{p.build, p.outside} {
		t.Chdir(dir) // an address is short
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: "socket"})
		must(t, err)
		defer listener.Close()
		listener.SetUnlinkOnClose(false)
		must(t, unix.Mkfifo("fifo", 0o666))
		fifo, err := unix.Open("fifo", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		must(t, err)
		defer unix.Close(fifo)
		_, err = unix.Write(fifo, []byte("token\n"))
		must(t, err)

		enter := "cd '" + dir + "'; "
		p.blocked(enter+connect("AF_UNIX", `"socket"`), "it uses the socket "+dir+"/socket")
		p.blocked(enter+"echo more >fifo || true", "it uses the FIFO")
		p.blocked(enter+"read line <fifo || true", "it uses the FIFO")

		nobodyCame(t, listener)
		text := make([]byte, 64)
		n, _ := unix.Read(fifo, text)
		p.equal("the FIFO", string(text[:max(n, 0)]), "token\n")
	}
	master, terminal, err := pty.Open()
	must(t, err)
	defer master.Close()
	defer terminal.Close()
	p.blocked("echo >"+terminal.Name()+" || true", "it uses the device "+terminal.Name())
	p.equal("its terminal", p.try(p.job("(echo >/dev/tty) 2>/dev/null || echo none")).Output, "none\n")
}

func connect(family, address string) string {
	return fmt.Sprintf(`python3 -c 'from socket import *; socket(%s).connect(%s)' || true`, family, address)
}

func nobodyCame(t *testing.T, listener interface {
	net.Listener
	SetDeadline(time.Time) error
}) {
	t.Helper()
	must(t, listener.SetDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := listener.Accept(); err == nil {
		t.Error("the command reached", listener.Addr())
	}
}

func TestTheNetworkIsOutOfReach(t *testing.T) {
	testkit.Need(t, "python3")
	p := newProject(t, "")
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	p.blocked(connect("AF_INET", `("127.0.0.1", `+port+")")+"; while :; do :; done", "it uses the network")
	nobodyCame(t, listener)
}

func TestASettingOfItsOwnNamespacesIsAnObstacle(t *testing.T) {
	newProject(t, "").blocked("cat /proc/sys/kernel/msgmni", "of which a view has its own")
}

func TestA32BitProgramRunsButReachesNoSocket(t *testing.T) {
	if _, err := os.Stat("/usr/lib32/crt1.o"); err != nil {
		t.Skip(err)
	}
	p := newProject(t, `cc -m32 -o narrow -xc - <<END
#include <stdio.h>
#include <sys/socket.h>
#include <sys/un.h>
int main(int count, char **words) {
	struct sockaddr_un to = {AF_UNIX, "../../outside/socket"};
	if (count > 1) connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&to, sizeof to);
	printf("%zu", sizeof words);
}
END`).withOutside()
	p.equal("output", p.try(p.job("./narrow")).Output, "4")
	t.Chdir(p.outside)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: "socket"})
	must(t, err)
	defer listener.Close()
	p.blocked("./narrow connect", "it made system call")
	nobodyCame(t, listener)
}

func TestItsOwnFIFOsWork(t *testing.T) {
	p := newProject(t, "")
	result := p.try(p.job("mkfifo f; echo 1 >f & cat f; wait; bash -c 'cat <(echo 2); wait $!'"))
	p.equal("output", result.Output, "1\n2\n")
}

func TestOtherProcessesAndOpenFilesAreOutOfReach(t *testing.T) {
	p := newProject(t, "touch log")
	other := exec.CommandContext(t.Context(), "sleep", "600")
	must(t, other.Start())
	log, err := unix.Open(p.build+"/log", unix.O_WRONLY, 0) // every child inherits it
	must(t, err)
	defer unix.Close(log)
	text := fmt.Sprintf("grep -qs ^sleep /proc/%d/cmdline || echo none; bash -c 'echo >&%d' 2>/dev/null || echo shut",
		other.Process.Pid, log)
	p.equal("output", p.try(p.job(text)).Output, "none\nshut\n")
	must(t, other.Process.Kill())
	p.equal("its end", other.Wait(), "signal: killed")
}

func TestItCannotChangeItsMounts(t *testing.T) {
	p := newProject(t, "")
	want := map[bool]string{true: "fb", false: "00"}[os.Geteuid() == 0]
	result := p.try(p.job("grep CapPrm /proc/self/status"))
	p.equal("its capabilities", result.Output, "CapPrm:\t00000000000000"+want+"\n")
}

func TestNothingOutlivesATry(t *testing.T) {
	p := newProject(t, "")
	mark := fmt.Sprintf("600.%d", os.Getpid())
	p.blocked("setsid sleep "+mark+" >/dev/null 2>&1 &", "it leaves a process running")
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := Try(ctx, p.job("setsid sleep "+mark)); !errors.Is(err, context.DeadlineExceeded) {
		t.Error("it ended with", err)
	}
	lines, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, name := range lines {
		if line, _ := os.ReadFile(name); strings.Contains(string(line), mark) {
			t.Errorf("%q still runs", line)
		}
	}
	names, err := disk.ReadNames(p.build + "/.views")
	must(t, err)
	p.equal("the scratch directory", names, "[]")
	must(t, errors.Join(Sweep(p.build+"/.views"), Sweep(p.build+"/.views")))
}

func TestWaitingIsAnObstacleAndWorkingIsNot(t *testing.T) {
	p := newProject(t, "touch source")
	defer func(usual time.Duration) { patience = usual }(patience)
	patience = time.Second
	p.try(p.job("timeout 2.5 sh -c 'while :; do :; done' || true"))
	p.blocked("until test -e go; do sleep 0; done", "it waits")
	_, err := p.attempt(p.job("cat source; tail -f /dev/null"))
	obstacle, _ := errors.AsType[*Obstacle](err)
	if p.equal("the obstacle", err, "it waits for something outside its view"); obstacle != nil {
		p.equal("whether it read the source", obstacle.Observation.Files[p.build+"/source"].Opened, "true")
	}
}

func TestToReadTheUsersInputIsAnObstacle(t *testing.T) {
	p := newProject(t, "")
	for text, want := range map[string]string{
		"echo asks nothing":                   "<nil>",
		"read answer; echo $answer":           "it reads from the console",
		"cat /dev/stdin":                      "it reads from the console",
		"until read a && test $a; do :; done": "it reads from the console",
	} {
		job := p.job(text)
		job.Console = true
		_, err := p.attempt(job)
		p.equal(text, err, want)
	}
}

// Such a handler puts a process under ptrace, where the end of its child interrupts it.
func TestACallThatObservingMayHaveCutShortIsAnObstacle(t *testing.T) {
	testkit.Need(t, "python3")
	if runtime.GOARCH != "amd64" {
		t.Skip("nothing is put under ptrace here")
	}
	newProject(t, "").blocked(`python3 -c '
import os, signal, socket, time
signal.signal(signal.SIGALRM, print)
near, far = socket.socketpair()
far.send(b"a")
parent = os.getpid()
if os.fork() == 0:
    for i in range(100):
        time.sleep(0.01)
        os.kill(parent, signal.SIGWINCH)
    far.send(b"b")
    os._exit(0)
near.recvmsg(2, 0, socket.MSG_WAITALL)
os.wait()'`, "an ignored signal")
}

func TestAProgramThatGainsRightsIsAnObstacle(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root has them all")
	}
	newProject(t, "cp /bin/true raised; chmod u+s raised").blocked("./raised || true", "gains rights")
}

func TestAnotherUsersFileIsAnObstacleToWriting(t *testing.T) {
	shared := os.Getenv("QUARRY_TEST_SHARED")
	if shared == "" {
		t.Skip("TestAsAnOrdinaryUser runs it")
	}
	p := newProject(t, "")
	p.equal("output", p.try(p.job("cat "+shared)).Output, "root's\n")
	p.blocked("echo >>"+shared+" || true", "it writes "+shared)
}

func TestAsAnOrdinaryUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the other tests did that")
	}
	const user = 54321
	top, err := os.MkdirTemp("/tmp", "view") // root's, and on the way to the user's projects
	must(t, err)
	defer os.RemoveAll(top)
	program, err := os.ReadFile("/proc/self/exe")
	must(t, errors.Join(err, os.WriteFile(top+"/test", program, 0o755), os.Chmod(top, 0o755),
		os.Mkdir(top+"/tmp", 0o755),
		os.WriteFile(top+"/shared", []byte("root's\n"), 0), os.Chmod(top+"/shared", 0o666)))
	if err := os.Chown(top+"/tmp", user, user); err != nil {
		t.Skip(err)
	}
	again := exec.CommandContext(t.Context(), top+"/test", "-test.v")
	again.Dir, again.SysProcAttr = top, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
	again.Env = []string{"PATH=/usr/bin:/bin", "TMPDIR=" + top + "/tmp", "QUARRY_TEST_SHARED=" + top + "/shared"}
	output, err := again.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
}
