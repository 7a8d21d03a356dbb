package command

import (
	"io/fs"
	"strings"
	"testing"
)

// files is a machine on which each program is what its name says.
type files map[string]string

func (files) Program(word string) string { return "/usr/bin/" + word }

func (files) KeepsLaunchers() bool { return false }

func (f files) ReadFile(name string) (string, error) {
	if text, found := f[name]; found {
		return text, nil
	}
	return "", fs.ErrNotExist
}

var responses = files{"plain": "-O2 '-DA=\"b c\"'\n@inner", "inner": "-Wall", "native": "@deep", "deep": "-march=native", "loop": "@loop"}

func TestOnlyWhatIsWhollyUnderstoodLeaves(t *testing.T) {
	for text, objection := range map[string]string{
		`: && ccache x86_64-linux-gnu-gcc-12 -O2 -I inc -DX=\"y\" -MD -MF a.d -o a.o -c a.c && :`:        "",
		`clang++ a.o libz.so.1 -Wl,--as-needed,-rpath,/x -Wl,-z -Wl,now -Xlinker --gc-sections -lm -o a`: "",
		`rm -f a.a && ar csrDT a.a a.o && ranlib a.a`:                                                    "",
		`gcc @plain -c a.c`:                        "",
		`gcc -flto -frandom-seed=a -c a.c`:         "",
		`cat a b > c`:                              "",
		`gcc @native -c a.c`:                       "-march=native",
		`gcc @loop -c a.c`:                         "response file",
		`gcc @absent -c a.c`:                       "does not exist",
		`gcc -flto -c a.c`:                         "random seed",
		`gcc -fnever-heard-of -c a.c`:              "-fnever-heard-of",
		`gcc -Wa,-march=native -c a.c`:             "-march=native",
		`gcc --coverage -c a.c`:                    "--coverage",
		`gcc -x c-header -c a.h`:                   "c-header",
		`gcc a.o -Wl,--build-id=uuid`:              "uuid",
		`gcc a.o -Wl,@flags`:                       "@flags",
		`clang -fmodules -c a.c`:                   "-fmodules",
		`clang -Xclang -include-pch -Xclang a.pch`: "-Xclang",
		`gcc -fopenmp -c a.c`:                      "",
		`clang -fopenmp a.o`:                       "",
		`clang -fopenmp=libomp -c a.c`:             "inode",
		`clang -fopenmp-targets=nvptx64 -c a.c`:    "-fopenmp-targets",
		`clang --offload-arch=sm_80 -c a.c`:        "--offload-arch",
		`clang -c a.cu`:                            "a.cu",
		`clang -c a.hip`:                           "a.hip",
		`clang -x cuda -c a.c`:                     "-x cuda",
		`clang -x hip -c a.c`:                      "-x hip",
		`ar rcU a.a a.o`:                           "use of ar",
		`cp -p a b`:                                "use of cp",
		`ln -s a b && touch b`:                     "use of touch",
		`ln a b`:                                   "use of ln",
		`python3 a.py`:                             "runs python3",
		`A=b gcc -c a.c`:                           "script",
		`gcc -c $A`:                                "script",
		`cat a >> b`:                               "script",
		`gcc -c a.c 2> log`:                        "script",
	} {
		_, err := Understand(text, responses)
		if (err == nil) != (objection == "") || err != nil && !strings.Contains(err.Error(), objection) {
			t.Errorf("%s: got %v; want %q", text, err, objection)
		}
	}
}

func TestPortability(t *testing.T) {
	const never, always, checked = "never", "always", "if the source makes no use of it"
	checkout := Checkout{Mounts: []string{"/home/p"}, Holds: func(word string) bool { return strings.Contains(word, "/home/p") }}
	for text, want := range map[string]string{
		`gcc -O2 -c ../a.c`:                            always,
		`gcc /home/p/a.o -o a`:                         always,
		`gcc -g -ffile-prefix-map=/home/p=. -c ../a.c`: checked,
		`gcc -c /home/p/a.c`:                           checked,
		`gcc -isystem ../inc -c ../a.c`:                checked,
		`gcc '-DA="/home/p"' -c ../a.c`:                checked,
		`gcc -DA=/home/p -c ../a.c`:                    never,
		`gcc -g -c ../a.c`:                             never,
		`gcc -ffile-prefix-map=/home=. -c /home/p/a.c`: never,
		`gcc -frandom-seed=/home/p/a.c -c ../a.c`:      never,
		`gcc -I/home -c ../a.c`:                        never,
		`gcc /home/p/a.c -o a`:                         never,
		`clang -flto -c ../a.c`:                        never,
	} {
		job, err := Understand(text, responses)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		got := never
		if p := job.Portability(checkout); p.Possible && p.Preprocess != "" {
			got = checked
		} else if p.Possible {
			got = always
		}
		if got != want {
			t.Errorf("%s is portable %s; want %s", text, got, want)
		}
	}
}
