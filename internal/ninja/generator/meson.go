package generator

// Meson calls stat on each source, only to learn that it is a file. A generator that runs it then depends on the size
// of each, and runs again after most edits. So Python is made to ask the directory's listing, which has kinds.
// The builder still sees every call, so a project that does use a size still depends on it.

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
)

// askKindsOnly leaves Python's path and environment as they were, and loads the system's module of its name.
const askKindsOnly = `import os, sys
own, top = os.path.dirname(__file__), os.path.join(os.getcwd(), '')
_, had, rest = os.environ.pop('PYTHONPATH').partition(':')
if had:
    os.environ['PYTHONPATH'] = rest

def is_source(path):
    path = os.fspath(path) if isinstance(path, os.PathLike) else path
    if not isinstance(path, str) or not os.path.splitext(path)[1] or not os.path.abspath(path).startswith(top):
        return False
    directory, name = os.path.split(os.path.join(os.getcwd(), path))
    try:
        if directory not in files:
            with os.scandir(directory) as entries:
                files[directory] = {entry.name for entry in entries if entry.is_file(follow_symlinks=False)}
        return name in files[directory]
    except (OSError, ValueError):
        return False

def forget(event, _):
    if event in ('subprocess.Popen', 'os.system', 'os.posix_spawn', 'os.fork', 'os.remove', 'os.rename'):
        files.clear()

files = {}  # the regular ones, by directory
sys.addaudithook(forget)

os.path.isfile = lambda path, slowly=os.path.isfile: is_source(path) or slowly(path)
os.path.isdir = lambda s, slowly=os.path.isdir: not is_source(s) and slowly(s)

sys.path.remove(own)
module = sys.modules.pop(__name__)
try:
    import sitecustomize
except ImportError:
    sys.modules[__name__] = module
`

// RunMeson runs the meson on PATH, with this process's streams.
func RunMeson(ctx context.Context, arguments []string) (err error) {
	dir, err := os.MkdirTemp("", "quarry-meson-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := os.WriteFile(filepath.Join(dir, "sitecustomize.py"), []byte(askKindsOnly), 0o666); err != nil {
		return err
	}
	path := dir
	if rest := os.Getenv("PYTHONPATH"); rest != "" {
		path += ":" + rest
	}
	meson := exec.CommandContext(ctx, "meson", arguments...)
	meson.Env = append(os.Environ(), "PYTHONPATH="+path)
	meson.Stdin, meson.Stdout, meson.Stderr = os.Stdin, os.Stdout, os.Stderr
	return meson.Run()
}
