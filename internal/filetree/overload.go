package filetree

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Hundreds of clients on one machine, with two dozen readers each, hash no faster than with one. But they leave
// a cluster on that machine so little that its nodes take each other for dead.
const (
	// overloadFactor is in runnable threads for each processor. A builder's slots can make 8.
	overloadFactor = 12
	loadLife       = 50 * time.Millisecond
)

// A loadGauge remembers its last reading for a while.
type loadGauge struct {
	read       time.Time
	overloaded bool
}

func (g *loadGauge) isOverloaded() bool {
	if time.Since(g.read) > loadLife {
		g.read, g.overloaded = time.Now(), showsOverload(readKernelFile("/proc/loadavg"), readKernelFile("/sys/devices/system/cpu/online"))
	}
	return g.overloaded
}

// showsOverload goes by all the machine's processors, since the count of threads is the whole machine's too.
func showsOverload(loadavg, online string) bool {
	var average float64
	var runnable int
	_, err := fmt.Sscanf(loadavg, "%f %f %f %d/", &average, &average, &average, &runnable)
	last, noLast := strconv.Atoi(strings.TrimSpace(online[strings.LastIndexAny(online, ",-")+1:]))
	return err == nil && noLast == nil && runnable > overloadFactor*(last+1)
}

// readKernelFile returns "" after any error. A reader may call it, since it makes no os.File.
func readKernelFile(path string) string {
	fd, err := openAt(unix.AT_FDCWD, path, 0)
	if err != nil {
		return ""
	}
	defer closeRead(fd)
	var text [256]byte
	n, _ := unix.Read(fd, text[:])
	return string(text[:max(n, 0)])
}
