package tracer

import (
	"os"
	"strconv"
	"strings"
)

// A procFile is a file of /proc with lines such as "NSpid: 812 2".
type procFile string

// readProc returns nothing for a thread that has gone.
func readProc(thread int, name string) procFile {
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(thread) + "/" + name)
	return procFile(text)
}

// last returns the last word of a line. Of a process's ids, that is the one in its own namespace.
func (f procFile) last(name string) string {
	_, rest, _ := strings.Cut(string(f), "\n"+name+":")
	line, _, _ := strings.Cut(rest, "\n")
	return line[strings.LastIndexAny(line, " \t")+1:]
}

func descriptorOf(thread int, fd uint64) string {
	return "/proc/" + strconv.Itoa(thread) + "/fd/" + strconv.Itoa(int(int32(fd)))
}
