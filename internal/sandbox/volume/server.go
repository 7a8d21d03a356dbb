package volume

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

const (
	serverName          = "quarry-volume"
	socketFD, backingFD = 3, 4
)

// Main serves a Volume and exits, if this process was started for that. Otherwise it returns.
func Main() {
	if len(os.Args) != 2 || os.Args[0] != serverName {
		return
	}
	b := &blocks{backing: os.NewFile(backingFD, "a volume"), sums: map[uint64]*[blocksInPage]uint32{}}
	info, err := b.backing.Stat()
	endOn(err)
	b.size = uint64(info.Size())
	order, err := learnOrder()
	endOn(err)
	system, options := newFiles(b, order), "rootmode=40000,default_permissions"
	if endOn(json.Unmarshal([]byte(os.Args[1]), &system.Options)); system.AsRoot {
		options += ",allow_other" // in a user namespace it would shut out the builder and its steps
	}
	// Without either of the last two, each small write would wait for the server.
	wanted := uint64(fuse.CAP_DONT_MASK | fuse.CAP_WRITEBACK_CACHE | fuse.CAP_HANDLE_KILLPRIV_V2)
	if system.Uncached {
		wanted = wanted&^fuse.CAP_WRITEBACK_CACHE | fuse.CAP_ATOMIC_O_TRUNC
	}
	connection, err := unix.Open("/dev/fuse", unix.O_RDWR, 0)
	endOn(os.NewSyscallError("open /dev/fuse", err))
	mount, err := Mount("fuse", fmt.Sprint(options, ",user_id=0,group_id=0,fd=", connection))
	endOn(err)
	server, err := fuse.NewServer(exposed{system, connection}, fmt.Sprint("/dev/fd/", connection), &fuse.MountOptions{
		MaxWrite: 1 << 20, DisableSplice: true, DisableReadDirPlus: true,
		ExplicitDataCacheControl: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH | fuse.CAP_ATOMIC_O_TRUNC&^wanted,
		EnableAcl: true, ExtraCapabilities: wanted,
		Logger: log.New(io.Discard, "", 0), PanicHandler: func(cause any) fuse.Status { panic(cause) },
	})
	endOn(err)
	endOn(unix.Sendmsg(socketFD, []byte{0}, unix.UnixRights(int(mount.Fd())), nil, 0))
	endOn(mount.Close())
	server.Serve()
	os.Exit(0)
}

// An exposed file system lets the supervisor see who waits for it. That asks for statfs before the step starts.
type exposed struct {
	fuse.RawFileSystem
	connection int
}

func (e exposed) StatFs(interrupted cancel, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	endOn(waits.Expose(e.connection, in))
	return e.RawFileSystem.StatFs(interrupted, in, out)
}

// endOn answers no request with an error, which a step could pass over.
func endOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
