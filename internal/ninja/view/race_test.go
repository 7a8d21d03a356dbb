package view

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// The guard looks at a path, and then the kernel does. This command changes where it leads in between.
const racer = `#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
	volatile char *name = mmap(0, 3, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	char byte;
	if (fork() == 0) {
		for (unsigned i = 0; !name[2]; i++) name[0] = "ab"[i >> 8 & 1];
		return 0;
	}
	while (read(open((char *)name, O_RDONLY | O_NONBLOCK), &byte, 1) != 1) {}
	name[2] = 1;
}`

func TestAFIFOIsOutOfReachOfAPathThatChanges(t *testing.T) {
	testkit.Need(t, "cc")
	p := newProject(t, "cc -x c -o racer - <<'END'\n"+racer+"\nEND").withOutside()
	p.shell(`mkfifo "$OUTSIDE/fifo"; ln -s "$OUTSIDE/fifo" b`)
	fifo, err := unix.Open(p.outside+"/fifo", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	must(t, err)
	defer unix.Close(fifo)
	for range 500 { // each try ends when the guard first sees the FIFO, or the kernel does
		_, err = unix.Write(fifo, []byte{0})
		must(t, err)
		if result, err := Try(t.Context(), p.job("./racer")); err == nil {
			must(t, result.Close())
		}
		if _, err := unix.Read(fifo, []byte{0}); err != nil {
			t.Fatal("the command has read the FIFO")
		}
	}
}

const socketRacer = `#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
int main(void) {
	volatile struct sockaddr_un *to = mmap(0, sizeof *to, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	int own = socket(to->sun_family = AF_UNIX, SOCK_DGRAM, 0);
	if (fork() == 0) {
		for (unsigned i = 0; !to->sun_path[2]; i++) to->sun_path[0] = "ab"[i >> 8 & 1];
		return 0;
	}
	while (sendto(own, "", 1, 0, (void *)to, sizeof *to) != 1) {}
	to->sun_path[2] = 1;
}`

// This one changes the address's family, so that the guard may see no path at all.
const familyRacer = `#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
int main(void) {
	volatile struct sockaddr_un *to = mmap(0, sizeof *to, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	int own = socket(AF_UNIX, SOCK_STREAM, 0);
	to->sun_path[0] = 'b';
	if (fork() == 0) {
		for (unsigned i = 0; !to->sun_path[2]; i++) to->sun_family = i >> 8 & 1 ? AF_UNIX : AF_UNSPEC;
		return 0;
	}
	while (connect(own, (void *)to, sizeof *to) != 0) {}
	to->sun_path[2] = 1;
}`

// onAnOlderKernel leaves views without Landlock's rule for sockets, and without the trees that other tests have needed.
func onAnOlderKernel(t *testing.T) {
	usual, trees := newestLandlock, learnt.trees
	newestLandlock, learnt.trees = landlockWithSockets-1, nil
	t.Cleanup(func() { newestLandlock, learnt.trees = usual, trees })
}

func TestASocketIsOutOfReachOfAPathThatChangesOnAnOlderKernel(t *testing.T) {
	testkit.Need(t, "cc")
	connects := strings.NewReplacer("SOCK_DGRAM", "SOCK_STREAM", `sendto(own, "", 1, 0,`, "1 + connect(own,")
	inAPair := strings.NewReplacer("int own = socket(", "int pair[2]; socketpair(", "DGRAM, 0);", "DGRAM, 0, pair); int own = *pair;")
	for name, c := range map[string]struct {
		source string
		kind   int
	}{
		"sends":            {socketRacer, unix.SOCK_DGRAM},
		"sends by a pair":  {inAPair.Replace(socketRacer), unix.SOCK_DGRAM},
		"connects":         {connects.Replace(socketRacer), unix.SOCK_STREAM},
		"hides its family": {familyRacer, unix.SOCK_STREAM},
	} {
		t.Run(name, func(t *testing.T) {
			p := newProject(t, "cc -x c -o racer - <<'END'\n"+c.source+"\nEND").withOutside()
			onAnOlderKernel(t)
			p.shell(`ln -s "$OUTSIDE/socket" b`)
			socket, err := unix.Socket(unix.AF_UNIX, c.kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
			must(t, err)
			defer unix.Close(socket)
			t.Chdir(p.outside)
			must(t, unix.Bind(socket, &unix.SockaddrUnix{Name: "socket"}))
			if c.kind == unix.SOCK_STREAM {
				must(t, unix.Listen(socket, 1))
			}
			tries := map[bool]int{true: 500, false: 100}[name == "sends"]
			for range tries {
				if result, err := Try(t.Context(), p.job("./racer")); err == nil {
					must(t, result.Close())
				}
				if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLIN}}, 0); ready > 0 {
					t.Fatal("the command has reached the socket")
				}
			}
		})
	}
}

func TestOnAnOlderKernelOnlyAPairOrAnAbsentSocketIsNoObstacle(t *testing.T) {
	testkit.Need(t, "python3")
	p := newProject(t, "")
	onAnOlderKernel(t)
	const python = "python3 -c 'from socket import *\n"
	result := p.try(p.job(python + `a, b = socketpair(); a.sendmsg([b"1"]); print(b.recv(1), socket(AF_UNIX).connect_ex("absent"))'`))
	p.equal("output", result.Output, "b'1' 2\n")
	p.blocked(python+`own = socket(AF_UNIX); own.bind("own"); own.listen(); socket(AF_UNIX).connect("own")'`, "version 9")
}
