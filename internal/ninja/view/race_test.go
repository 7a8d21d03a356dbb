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
