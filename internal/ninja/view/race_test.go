package view

import (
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

func TestASocketIsOutOfReachOfAPathThatChangesOnAnOlderKernel(t *testing.T) {
	testkit.Need(t, "cc")
	p := newProject(t, "cc -x c -o racer - <<'END'\n"+socketRacer+"\nEND").withOutside()
	testkit.KnownBug(t, "race-past-a-views-guard", "has reached the socket")
	usual, trees := newestLandlock, learnt.trees
	newestLandlock, learnt.trees = 8, nil
	t.Cleanup(func() { newestLandlock, learnt.trees = usual, trees })
	p.shell(`ln -s "$OUTSIDE/socket" b`)
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	defer unix.Close(socket)
	t.Chdir(p.outside)
	must(t, unix.Bind(socket, &unix.SockaddrUnix{Name: "socket"}))
	for range 500 {
		if result, err := Try(t.Context(), p.job("./racer")); err == nil {
			must(t, result.Close())
		}
		if _, err := unix.Read(socket, []byte{0}); err == nil {
			t.Fatal("the command has reached the socket")
		}
	}
}
