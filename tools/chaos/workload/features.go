package workload

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
)

// The step of a Coin, its report, and how often it may run.
const (
	CoinStep     = "coin"
	CoinReport   = "verdict"
	CoinAttempts = 3
)

// coinScript prints and reports one line, which is new at each attempt. Two in three fail.
const coinScript = `n=$(od -An -N4 -tu4 /dev/urandom); verdict=failed; [ $((n % 3)) != 0 ] || verdict=passed
echo "$(cat name)" $n $verdict | tee verdict; [ $verdict = passed ]`

func (j Job) coin() (recipe, table) {
	return recipe{
		Steps: map[string]step{CoinStep: {
			Inputs: table{"name": "./name"}, Run: shell(coinScript),
			Reports: table{CoinReport: "verdict"}, Attempts: CoinAttempts,
		}},
		Outputs: table{"out": CoinStep + "^out"},
	}, table{"name": j.Name()}
}

// Images is how many images the Rooted jobs of one run take turns with.
const Images = 8

// Mark is the one file in which those images differ.
func (j Job) Mark() File { return regular(fmt.Sprintln(j.Run, "image", j.Revision%Images)) }

// ImageDigests returns those of the job's image, once that is stored, and of one file in it.
func (j Job) ImageDigests(reference string) []string {
	_, digest, _ := strings.Cut(reference, "sha256:")
	return []string{"sha256:" + digest, j.Mark().Digest}
}

// OnLackingImage returns a job like j, whose Reference has a digest that nothing has.
func (j Job) OnLackingImage() Job {
	kindAndSize, digest, _ := strings.Cut(j.Reference, "sha256:")
	j.Reference, j.Lacking = kindAndSize+"sha256:"+hash(digest), true
	return j
}

var shellFiles = sync.OnceValues(func() ([]string, error) {
	libraries, err := exec.Command("ldd", "/bin/sh").Output()
	return append(regexp.MustCompile(`/\S+`).FindAllString(string(libraries), -1), "/bin/sh"), err
})

// WriteImage puts in dir what a Rooted job stores first: this machine's shell, and the mark.
func (j Job) WriteImage(dir string) error {
	paths, err := shellFiles()
	if err != nil {
		return fmt.Errorf("listing the libraries of /bin/sh: %w", err)
	}
	files := table{"mark": j.Mark().Text}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if files[path] = string(data); err != nil {
			return err
		}
	}
	return writeAll(dir, files, 0o755)
}

func writeAll(dir string, files table, mode os.FileMode) error {
	for name, content := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(content), mode); err != nil {
			return err
		}
	}
	return nil
}

// rooted has a step whose identity differs only by its image, and one that takes a file of that as an input.
func (j Job) rooted() (recipe, table) {
	out := table{"out": "out"}
	return recipe{
		Image: j.Reference,
		Steps: map[string]step{
			"root": {Run: shell(`[ ! -e /usr/bin/env ]; read -r mark </mark; echo "$mark" >out`), Outputs: out},
			"join": {
				Inputs:  table{"root": "root^out", "stored": j.Reference + "/mark"},
				Run:     shell(`read -r a <root; read -r b <stored; printf '%s\n' "$a" "$b" "$1" >out`, j.Name()),
				Outputs: out, Memory: "100MiB",
			},
		},
		Outputs: table{"out": "join^out"},
	}, table{}
}

// observedScript reads one source, and only names the other. So it is mostly a hit, while its recipe is not.
const observedScript = `cat read >copy
echo '{"steps": {"join": {"inputs": {"a": "./copy", "b": "./named"}, "run": ["sh", "-c", "cat a b >out"],
  "outputs": {"out": "out"}}}, "outputs": {"out": "join^out"}}' >next.json`

func (j Job) readSource() string { return fmt.Sprintln(j.Run, "read", j.Revision/4) }

func (j Job) observed() (recipe, table) {
	return recipe{
		Steps: map[string]step{"configure": {
			Inputs: table{"read": "./read", "named": "./named"}, Run: shell(observedScript),
			Recipes: table{"next": "next.json"}, Workspace: &struct{}{},
		}},
		Outputs: table{"out": "configure^next^out"},
	}, table{"read": j.readSource(), "named": j.Name()}
}

// BuilderMebibytes is the memory that Timed jobs expect of a builder.
const BuilderMebibytes = 1024

// TimedMark is the name of a Timed step's shell. Its arguments are the job's name and the step's.
const TimedMark = "chaos-timed"

// limitedScript reads a system file that the kernel seldom has, which may fail. It only minds if that takes long.
const limitedScript = `for n in $(seq %d); do
	sleep 1
	timeout 3 head -c1 "$(shuf -en1 /usr/bin/* /usr/sbin/*)" >/dev/null 2>&1 || [ $? != 124 ] || echo late >>out
done`

// timed gives all its steps one command, unless they are Apart, so that they are each other's likes.
func (j Job) timed() (recipe, table) {
	r, sources := recipe{Steps: map[string]step{}, Outputs: table{}}, table{"in": j.Name()}
	work := fmt.Sprint("sleep ", j.Seconds)
	if j.Limited {
		work = fmt.Sprintf(limitedScript, j.Seconds)
	}
	for i := range j.Revision {
		name := fmt.Sprint(i)
		s := step{Inputs: table{"in": "./in", "own": "./" + name}, Outputs: table{"out": "out"}}
		r.Outputs[name], sources[name] = name+"^out", name
		s.Run = shell(fmt.Sprintf(`exec sh -ec '%s; cat in >>out' %s "$(cat in)" "$(cat own)"`, work, TimedMark))
		if j.Apart {
			s.Run = append(s.Run, j.Run, name)
		}
		if j.InTurn && i > 0 {
			s.Inputs["before"] = fmt.Sprint(i-1, "^out")
		}
		if j.Mebibytes > 0 {
			s.Memory = fmt.Sprint(j.Mebibytes, "MiB")
		}
		r.Steps[name] = s
	}
	return r, sources
}

func (j Job) timedFiles() map[string]File {
	files := map[string]File{}
	for i := range j.Revision {
		files[fmt.Sprint(i)] = regular(j.Name())
	}
	return files
}

// ActionOutputs are the files that an action leaves.
var ActionOutputs = []string{"o1", "o2", "o3", "o4", "o5/tag"}

// ActionExit is the exit code of an action with a flaw.
const ActionExit = 3

// Action returns the job as a command for a gateway: the random step of a Witness. Its input "name" holds j.Name().
// That of a Rooted job copies the mark of its image.
func (j Job) Action() []string {
	if j.Shape == Rooted {
		return shell(`read -r mark </mark; echo "saw $mark" >o1; echo "saw $mark"`)
	}
	if j.Flaw != "" {
		return shell(fmt.Sprint(fiveScript, "; exit ", ActionExit), fmt.Sprint(j.bulk()))
	}
	return shell(fiveScript, fmt.Sprint(j.bulk()))
}

// ActionFiles is Expected for an action. What it printed is among them, as "stdout".
func (j Job) ActionFiles(got map[string]File) map[string]File {
	if saw := regular("saw " + j.Mark().Text); j.Shape == Rooted {
		return map[string]File{"o1": saw, "stdout": saw}
	}
	all, files := j.witnessFiles(got), map[string]File{"stdout": regular(j.tag(got) + " printed\n")}
	for _, path := range ActionOutputs {
		files[path] = all[path]
	}
	return files
}

// Upload returns a blob, small or large, that no action names.
func (j Job) Upload() string { return repeat(j.Name(), j.bulk()) }
