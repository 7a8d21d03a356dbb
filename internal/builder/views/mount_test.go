package views

import (
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// As in a builder, another process has the mount, in namespaces of its own. It looks at the files for the tests.
func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != "mount" {
		os.Exit(m.Run())
	}
	const socket = 3
	device, err := unix.Open("/dev/fuse", unix.O_RDWR, 0)
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions", device)
	err = errors.Join(err,
		unix.Mount("quarry", os.Args[2], "fuse", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, options),
		unix.Sendmsg(socket, []byte{0}, unix.UnixRights(device), nil, 0), unix.Close(device),
		rpc.Register(Looker(os.Args[2]+"/")))
	if err != nil {
		panic(err)
	}
	rpc.ServeConn(os.NewFile(socket, "socket"))
}

// A Looker is the mount's path.
type Looker string

// Look describes what is at a path, as describe does.
func (l Looker) Look(path string, answer *string) error {
	path = string(l) + path
	info, err := os.Lstat(path)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
		*answer = "nothing"
		return nil
	} else if err != nil {
		return err
	}
	var data []byte
	switch {
	case info.IsDir():
		dir, err := os.Open(path)
		if err != nil {
			return err
		}
		defer dir.Close()
		entries, err := dir.ReadDir(0) // in the server's order
		for _, entry := range entries {
			data = fmt.Appendf(data, "%s%c ", entry.Name(), entry.Type().String()[0])
		}
		*answer = fmt.Sprintf("%v %s", info.Mode(), data)
		return err
	case info.Mode().IsRegular():
		data, err = os.ReadFile(path)
	default:
		*answer, err = os.Readlink(path)
		data = []byte(*answer)
	}
	*answer = fmt.Sprintf("%v %d %s", info.Mode(), info.Size(), data)
	return err
}

var pinned []int

// Pin keeps the kernel from forgetting what is at some paths, as an overlay does that is slow to go. It ends earlier
// pins.
func (l Looker) Pin(paths []string, _ *string) error {
	for ; len(pinned) > 0; pinned = pinned[1:] {
		_ = unix.Close(pinned[0])
	}
	for _, path := range paths {
		if fd, err := unix.Open(string(l)+path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err == nil {
			pinned = append(pinned, fd)
		}
	}
	return nil
}

// Shell runs a script in the mount.
func (l Looker) Shell(script string, answer *string) error {
	output, err := exec.Command("sh", "-c", `cd "$0" && `+script, string(l)).CombinedOutput()
	if *answer = strings.TrimSpace(string(output)); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func describe(store *contenttest.Store, tree *trees.Tree, path string) string {
	node, dir := tree.Locate(path)
	if path == "" {
		node, dir = tree.Node(), tree
	}
	data, _ := store.Get(node.Digest)
	switch {
	case dir != nil:
		marks := map[content.Kind]string{content.KindFile: "- ", content.KindDirectory: "d ", content.KindLink: "L "}
		text := "drwxr-xr-x "
		for _, entry := range dir.Entries {
			text += entry.Name + marks[entry.Kind]
		}
		return text
	case node.Kind == content.KindLink:
		return fmt.Sprintf("Lrwxrwxrwx %d %s", node.Size, node.Target)
	case node.Executable:
		return fmt.Sprintf("-rwxr-xr-x %d %s", node.Size, data)
	case node.Kind == content.KindFile:
		return fmt.Sprintf("-rw-r--r-- %d %s", node.Size, data)
	}
	return "nothing"
}

type fixture struct {
	*Server
	t      testing.TB
	store  *contenttest.Store
	packs  string
	looker *rpc.Client
	helper *os.Process
}

func must(t interface {
	Helper()
	Fatal(...any)
}, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mount serves from a store, which wrap may stand in front of.
func mount(t testing.TB, wrap func(content.Store) content.Store) *fixture {
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/fuse: %v", err)
	}
	f := &fixture{t: t, store: new(contenttest.Store), packs: t.TempDir()}
	var store content.Store = f.store
	if wrap != nil {
		store = wrap(store)
	}
	cache, err := blobs.New(f.packs, store, 16<<30)
	must(t, err)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	helper := exec.Command(os.Args[0], "mount", t.TempDir())
	helper.ExtraFiles, helper.Stderr = []*os.File{theirs}, os.Stderr
	helper.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	must(t, errors.Join(helper.Start(), theirs.Close()))
	t.Cleanup(func() {
		_, _ = helper.Process.Kill(), helper.Wait()
		cache.Close()
	})
	rights := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), rights, unix.MSG_CMSG_CLOEXEC)
	must(t, err)
	messages, err := unix.ParseSocketControlMessage(rights[:length])
	if err != nil || len(messages) != 1 {
		t.Fatal("no mount", err)
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	must(t, err)
	f.helper, f.looker = helper.Process, rpc.NewClient(os.NewFile(uintptr(pair[0]), "socket"))
	t.Cleanup(func() { _ = f.looker.Close() })
	f.Server, err = Serve(os.NewFile(uintptr(fds[0]), "fuse"), cache, Owner{}, Owner{})
	must(t, err)
	f.longestWait = time.Hour // tests hold reads for as long as they like
	return f
}

func (f *fixture) look(v *View, path string) (answer string, err error) {
	err = f.looker.Call("Looker.Look", strings.TrimSuffix(v.Name()+"/"+path, "/"), &answer)
	return answer, err
}

func (f *fixture) shell(script string) (answer string) {
	f.t.Helper()
	must(f.t, f.looker.Call("Looker.Shell", script, &answer))
	return answer
}

// files are by path. A text that starts with "->" is a link, with "#!" a program, and "/" is an empty directory.
type files map[string]string

// tree lets a directory win over a file of its name.
func (f *fixture) tree(all files) *trees.Tree {
	below, subtrees := map[string]files{}, map[content.Ref]*trees.Tree{content.Empty: trees.Empty}
	for path, text := range all {
		if dir, rest, ok := strings.Cut(path, "/"); ok {
			if below[dir] == nil {
				below[dir] = files{}
			}
			below[dir][rest] = text
		}
	}
	var entries []content.Entry
	for name, part := range below {
		tree := f.tree(part)
		subtrees[tree.Ref], entries = tree, append(entries, content.Entry{Name: name, Node: tree.Node()})
	}
	for name, text := range all {
		if strings.Contains(name, "/") || below[name] != nil {
			continue
		}
		node := content.File(f.store.Put([]byte(text)), strings.HasPrefix(text, "#!"))
		if target, ok := strings.CutPrefix(text, "->"); ok {
			node = content.Link(target)
		} else if text == "/" {
			node = trees.Empty.Node()
		}
		entries = append(entries, content.Entry{Name: name, Node: node})
	}
	tree, err := trees.Assemble(content.NewDirectory(entries), func(ref content.Ref) (*trees.Tree, error) {
		return subtrees[ref], nil
	})
	must(f.t, err)
	return tree
}

func (f *fixture) inputs(all files) *View {
	v, err := f.Inputs(f.t.Context(), f.tree(all))
	must(f.t, err)
	return v
}
