package workload

import (
	"fmt"
	"strings"
	"time"
)

const witnessSteps = 5

// fiveScript leaves five outputs, a moment apart, that all hold one tag which is new at each attempt. It prints the tag too.
const fiveScript = `tag="$(cat name) $(od -An -N12 -tx1 /dev/urandom | tr -d ' ')"
for n in 1 2 3; do echo "$tag $n" >o$n; sleep 0.04; done
yes "$tag" | head -c $1 >o4
mkdir -p o5; echo "$tag 5" >o5/tag
echo "$tag printed"`

// compilerScript logs when it started, and the hash of each input.
const compilerScript = `date +%s.%N >log; cd in; sha256sum * >>../log`

const generatorScript = `cat in/o1 >copy
echo '{"steps": {"inner": {"inputs": {"cc": "./cc", "in/o1": "./copy"}, "run": ["sh", "-e", "cc"],
  "outputs": {"log": "log"}}}, "outputs": {"log": "inner^log"}}' >build.json`

// Sees gives, for each log among the outputs of a Witness, the outputs that its compiler takes, in order.
var Sees = map[string][]string{"inner": {"o1"}, "middle": {"o2", "o4"}, "top": {"inner", "middle", "o3"}}

// Needs gives, for each step of a Witness, the steps that must be in the trace before it starts.
// A log has the name of the step that writes it.
var Needs = map[string][]string{
	"generator": {"five"}, "inner": {"generator"}, "middle": {"five"}, "top": {"five", "inner", "middle"},
}

func (j Job) bulk() int {
	if j.Revision%8 == 1 {
		return 3 << 20
	}
	return 20_000
}

func (j Job) witness() (recipe, table) {
	r := recipe{
		Steps: map[string]step{
			"five": {
				Inputs:  table{"name": "./name"},
				Run:     shell(fiveScript, fmt.Sprint(j.bulk())),
				Outputs: table{},
			},
			"generator": {
				Inputs:  table{"cc": "./cc", "in/o1": "five^o1"},
				Run:     shell(generatorScript),
				Recipes: table{"out": "build.json"},
			},
		},
		Outputs: table{"inner": "generator^out^log", "middle": "middle^log", "top": "top^log", "recipe": "generator^out"},
	}
	for _, name := range []string{"o1", "o2", "o3", "o4", "o5"} {
		r.Steps["five"].Outputs[name], r.Outputs[name] = name, "five^"+name
	}
	for _, name := range []string{"middle", "top"} {
		inputs := table{"cc": "./cc"}
		for _, seen := range Sees[name] {
			inputs["in/"+seen] = r.Outputs[seen]
		}
		r.Steps[name] = step{Inputs: inputs, Run: []string{"sh", "-e", "cc"}, Outputs: table{"log": "log"}}
	}
	if j.Varying {
		for name, s := range r.Steps {
			if s.Reproducible = new(false); s.Recipes != nil {
				s.Run = shell(strings.Replace(generatorScript, `"run":`, `"reproducible": false, "run":`, 1))
			}
			r.Steps[name] = s
		}
	}
	return r, table{"name": j.Name(), "cc": compilerScript}
}

func (j Job) tag(got map[string]File) string {
	return j.Name() + " " + strings.TrimSuffix(strings.TrimPrefix(got["o1"].Text, j.Name()+" "), " 1\n")
}

// Printed returns the digest of what a step printed in the attempt that made the files got, or "" for nothing.
func (j Job) Printed(step string, got map[string]File) string {
	if j.Shape == Probing && j.Revision%ProbeKinds == ProbeLog {
		return regular(repeat("y", probes*probeLogBytes)).Digest
	}
	if j.Shape != Witness || step != "five" {
		return ""
	}
	return regular(j.tag(got) + " printed\n").Digest
}

// witnessFiles takes the attempt from the first output and the start times from the logs. So a mix of attempts,
// or a compiler that saw other bytes than the build reports, shows as a difference.
func (j Job) witnessFiles(got map[string]File) map[string]File {
	tag := j.tag(got)
	files := map[string]File{
		"o1": regular(tag + " 1\n"), "o2": regular(tag + " 2\n"), "o3": regular(tag + " 3\n"),
		"o4": regular(repeat(tag, j.bulk())), "o5": {Kind: KindDirectory}, "o5/tag": regular(tag + " 5\n"),
		"recipe": got["recipe"], // the sealed encoding is not specified
	}
	for _, name := range []string{"inner", "middle", "top"} {
		started, _, _ := strings.Cut(got[name].Text, "\n")
		log := started + "\n"
		for _, seen := range Sees[name] {
			log += strings.TrimPrefix(files[seen].Digest, "sha256:") + "  " + seen + "\n"
		}
		files[name] = regular(log)
	}
	return files
}

// StartOf reads from a compiler's log when it started, by its builder's clock.
func StartOf(log File) (time.Time, error) {
	line, _, _ := strings.Cut(log.Text, "\n")
	sinceEpoch, err := time.ParseDuration(line + "s")
	return time.Unix(0, int64(sinceEpoch)).UTC(), err
}
