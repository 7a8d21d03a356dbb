// Package traced holds the terms in which the sandbox's tracer reports what a step looked up.
package traced

// Processors is the one file of /proc that is reported, since a command that reads it depends on its machine.
const Processors = "/proc/cpuinfo"

// SharedMemory is reported when a path leads through it, since it is a link to /tmp only while no mount lies in it.
const SharedMemory = "/dev/shm"

// A Report is all that a step's processes asked of the file system.
type Report struct {
	// Accesses are attempts, which may have failed. They are in the order of their first time, and seldom repeat.
	Accesses []Access
	// System lists what they found in the system's directories, by paths whose parents are no links.
	System []string
	// Unsure says why Accesses may lack something, or is "". The step may then have seen anything.
	Unsure string
}

// An Access is one use of a path.
type Access struct {
	Kind Kind
	// Follow says that a link at the end of Path is followed.
	Follow bool
	// Glance is set on a Look that can tell nothing of a file's bytes.
	Glance Glance
	// Path is absolute, and not cleaned: it is the working directory or the descriptor's
	// directory, which holds no link, and then what the step spelt, with any "..", "." and "//".
	// A final slash is kept, and sets Follow.
	//
	// The part that leads through the system's directories, /proc or /dev is already resolved.
	// A path that ends there is left out, unless it is executed, is Processors, or the View is Bare. What / and /etc lack is kept.
	Path string
	// Other is the second path of a Symlink, Rename or HardLink.
	Other string
}

// A Glance is all that a Look asked for.
type Glance uint8

// The glances.
const (
	NoGlance Glance = iota
	AtKind          // whether it is there, what it is, who may run it, or where it leads
	AtStatus        // and its size
)

// A Kind says what a step did with a path. Every kind looks Path up.
type Kind uint8

// The kinds of access.
const (
	Look     Kind = iota + 1 // opened, examined, changed or entered it
	List                     // read its names, or depended on their absence, as rmdir does
	Execute                  // ran it, or the kernel did so as an interpreter
	Create                   // made it only if it was absent: O_EXCL, mkdir, mknod, bind
	Remove                   // unlinked it, or removed the directory
	Symlink                  // made it a link with the target Other, which is as spelt and was not looked up
	Rename                   // moved it, and all below it, to Other, which is like a Path. An exchange is two of them
	HardLink                 // gave it the further name Other, which is like a Path
)
