package tracer

import "golang.org/x/sys/unix"

// newestCall is the last of the kernel's table that has been sorted into calls, or left out of it.
const newestCall = unix.SYS_RSEQ_SLICE_YIELD

// unknownCall is the number of none.
const unknownCall = newestCall + 1

// An argument is the position of one of a system call's, from 1. Zero is none.
type argument uint8

// A call says how to read one system call.
type call struct {
	form form
	kind Kind
	// The path, and the descriptor of the directory in which it starts.
	dir, path argument
	// follow is what happens to a last link, unless flags has the bit flip.
	follow bool
	flags  argument
	flip   uint64
	// The second path.
	otherDir, other argument
	// needs, if it is null, makes the call of no interest.
	needs argument
	// pass is an int argument whose upper half, which the kernel ignores, may be Pass.
	pass argument
	// moves says that it changes the working directory.
	moves bool
	// rewrites says that it changes a file's bytes or times in place.
	rewrites bool
	// use is Write if it changes a file's bytes, mode, times, owner or extended attributes.
	use    Use
	glance Glance
}

func (c call) rewriting() call {
	c.rewrites = true
	return c
}

// A form is a way to read a call.
type form uint8

const (
	plain         form = iota + 1 // kind tells all
	opening                       // flags are those of open
	openingHow                    // flags points to a struct open_how
	unlinking                     // flags may hold AT_REMOVEDIR
	removingDir                   // rmdir
	listing                       // of dir
	linking                       // other is a link's target
	hardLinking                   // path to other
	renaming                      // path to other; flags are those of renameat2
	addressing                    // path is a socket address, and the next argument its length
	messaging                     // path is a struct msghdr
	messagingMany                 // path is an array of struct mmsghdr, and the next argument its length
	handling                      // rt_sigaction: see shield
	debugging                     // ptrace: see shield
	obscure                       // takes a path, but has no use in a build, or needs a capability
)

var (
	following    = call{form: plain, kind: Look, path: 1, follow: true}
	notFollowing = call{form: plain, kind: Look, path: 1}
	followingAt  = call{form: plain, kind: Look, dir: 1, path: 2, follow: true}
	altering     = call{form: plain, kind: Look, path: 1, follow: true, use: Write}
	alteringAt   = call{form: plain, kind: Look, dir: 1, path: 2, follow: true, use: Write}
	alteringOpen = call{form: plain, kind: Look, dir: 1, follow: true, use: Write}
	creatingAt   = call{form: plain, kind: Create, dir: 1, path: 2}
)

// flaggedAt is a call whose flags may hold AT_SYMLINK_NOFOLLOW.
func flaggedAt(flags argument) call {
	return call{form: plain, kind: Look, dir: 1, path: 2, follow: true, flags: flags, flip: unix.AT_SYMLINK_NOFOLLOW}
}

func (c call) with(use Use) call {
	c.use = use
	return c
}

func (c call) only(glance Glance) call {
	c.glance = glance
	return c
}

// calls holds, by number, each system call that takes a path or lists a directory. Those
// that take only a descriptor and change no mode, owner or attribute tell nothing that its opening did not. No step has io_uring.
var calls = withOldCalls([newestCall + 1]call{
	unix.SYS_OPENAT:  {form: opening, dir: 1, path: 2, flags: 3},
	unix.SYS_OPENAT2: {form: openingHow, dir: 1, path: 2, flags: 3, pass: 1},

	unix.SYS_CHDIR:  {form: plain, kind: Look, path: 1, follow: true, moves: true},
	unix.SYS_FCHDIR: {form: plain, kind: Look, moves: true},

	unix.SYS_STATFS:       following,
	unix.SYS_TRUNCATE:     altering.rewriting(),
	unix.SYS_GETXATTR:     following,
	unix.SYS_SETXATTR:     altering,
	unix.SYS_LISTXATTR:    following,
	unix.SYS_REMOVEXATTR:  altering,
	unix.SYS_LGETXATTR:    notFollowing,
	unix.SYS_LSETXATTR:    notFollowing.with(Write),
	unix.SYS_LLISTXATTR:   notFollowing,
	unix.SYS_LREMOVEXATTR: notFollowing.with(Write),

	unix.SYS_FCHMOD:        alteringOpen,
	unix.SYS_FCHOWN:        alteringOpen,
	unix.SYS_FSETXATTR:     alteringOpen,
	unix.SYS_FREMOVEXATTR:  alteringOpen,
	unix.SYS_FACCESSAT:     followingAt.only(AtKind),
	unix.SYS_FCHMODAT:      alteringAt,
	unix.SYS_NEWFSTATAT:    flaggedAt(4).with(Stat).only(AtStatus),
	unix.SYS_STATX:         flaggedAt(3).with(Stat).only(AtStatus),
	unix.SYS_FACCESSAT2:    flaggedAt(4).only(AtKind),
	unix.SYS_FCHMODAT2:     flaggedAt(4).with(Write),
	unix.SYS_FCHOWNAT:      flaggedAt(5).with(Write),
	unix.SYS_UTIMENSAT:     flaggedAt(4).with(Write).only(AtKind).rewriting(),
	unix.SYS_GETXATTRAT:    flaggedAt(3),
	unix.SYS_SETXATTRAT:    flaggedAt(3).with(Write),
	unix.SYS_LISTXATTRAT:   flaggedAt(3),
	unix.SYS_REMOVEXATTRAT: flaggedAt(3).with(Write),
	unix.SYS_FILE_GETATTR:  flaggedAt(5),
	unix.SYS_FILE_SETATTR:  flaggedAt(5),

	unix.SYS_READLINKAT:        {form: plain, kind: Look, dir: 1, path: 2, glance: AtKind},
	unix.SYS_NAME_TO_HANDLE_AT: {form: plain, kind: Look, dir: 1, path: 2, flags: 5, flip: unix.AT_SYMLINK_FOLLOW},
	unix.SYS_INOTIFY_ADD_WATCH: {form: plain, kind: Look, path: 2, follow: true, flags: 3, flip: unix.IN_DONT_FOLLOW},

	unix.SYS_EXECVE:   {form: plain, kind: Execute, path: 1, follow: true},
	unix.SYS_EXECVEAT: {form: plain, kind: Execute, dir: 1, path: 2, follow: true, flags: 5, flip: unix.AT_SYMLINK_NOFOLLOW},

	unix.SYS_GETDENTS64: {form: listing, dir: 1, pass: 1},
	unix.SYS_MKDIRAT:    creatingAt,
	unix.SYS_MKNODAT:    creatingAt,
	unix.SYS_UNLINKAT:   {form: unlinking, dir: 1, path: 2, flags: 3},
	unix.SYS_SYMLINKAT:  {form: linking, other: 1, dir: 2, path: 3},
	unix.SYS_LINKAT:     {form: hardLinking, dir: 1, path: 2, otherDir: 3, other: 4, flags: 5, flip: unix.AT_SYMLINK_FOLLOW},
	unix.SYS_RENAMEAT:   {form: renaming, dir: 1, path: 2, otherDir: 3, other: 4},
	unix.SYS_RENAMEAT2:  {form: renaming, dir: 1, path: 2, otherDir: 3, other: 4, flags: 5},

	unix.SYS_BIND:     {form: addressing, kind: Create, path: 2},
	unix.SYS_CONNECT:  {form: addressing, kind: Look, path: 2},
	unix.SYS_SENDTO:   {form: addressing, kind: Look, path: 5, needs: 5},
	unix.SYS_SENDMSG:  {form: messaging, path: 2, pass: 3},
	unix.SYS_SENDMMSG: {form: messagingMany, path: 2},

	unix.SYS_RT_SIGACTION: {form: handling, needs: 2},
	unix.SYS_PTRACE:       {form: debugging},

	unix.SYS_ACCT:              {form: obscure},
	unix.SYS_BPF:               {form: obscure},
	unix.SYS_CHROOT:            {form: obscure},
	unix.SYS_FANOTIFY_MARK:     {form: obscure},
	unix.SYS_FSCONFIG:          {form: obscure},
	unix.SYS_FSPICK:            {form: obscure},
	unix.SYS_MOUNT:             {form: obscure},
	unix.SYS_MOUNT_SETATTR:     {form: obscure},
	unix.SYS_MOVE_MOUNT:        {form: obscure},
	unix.SYS_OPEN_BY_HANDLE_AT: {form: obscure},
	unix.SYS_OPEN_TREE:         {form: obscure},
	unix.SYS_OPEN_TREE_ATTR:    {form: obscure},
	unix.SYS_PIVOT_ROOT:        {form: obscure},
	unix.SYS_QUOTACTL:          {form: obscure},
	unix.SYS_SWAPOFF:           {form: obscure},
	unix.SYS_SWAPON:            {form: obscure},
	unix.SYS_UMOUNT2:           {form: obscure},
})

func withOldCalls(table [newestCall + 1]call) *[newestCall + 1]call {
	for number, c := range oldCalls {
		table[number] = c
	}
	return &table
}
