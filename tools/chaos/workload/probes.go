package workload

import (
	"fmt"
	"strings"
)

// What the step of a Probing job may have to wait for. Its Revision says which.
const (
	ProbeLog       = iota // room in its output pipe
	ProbeWorkspace        // its tracer, and the file server
	ProbeHabit            // the cache, for sources that this generator did not read the last time
	ProbeDisk             // the builder's disk, if its files have outgrown SmallStepMemory
	ProbeKinds
)

// SmallStepMemory is a step_memory_bytes under which some Probing steps have their files on disk.
const SmallStepMemory = 64 << 20

const probes = 8

// probeScript takes what to do first, and a command that needs milliseconds. It passes over the failure of that, as a
// configure script does. The limit is thrice the second for which a builder may hold a step up.
var probeScript = fmt.Sprintf(`eval "$1"
for n in $(seq %d); do
	sleep 0.3
	if timeout 3 sh -c "$2" sh $n; then echo yes >>out; else echo no >>out; fi
done
cat name >>out`, probes)

// probeLogBytes is more than a pipe holds, and all probes together print less than a log keeps.
const probeLogBytes = 100_000

func (j Job) probing() (recipe, table) {
	s := step{Inputs: table{"name": "./name"}, Outputs: table{"out": "out"}}
	r, sources := recipe{Steps: map[string]step{}, Outputs: table{"out": "probe^out"}}, table{"name": j.Name()}
	addSources := func(count, size int) {
		s.Inputs["src"] = "./src"
		noise := j.noise()
		for i := range count {
			sources[fmt.Sprint("src/", i+1)] = noise[i*size:][:size]
		}
	}
	switch j.Revision % ProbeKinds {
	case ProbeLog:
		s.Run = shell(probeScript, "", fmt.Sprint("yes | head -c ", probeLogBytes))
	case ProbeWorkspace:
		addSources(probes, 1000)
		s.Run, s.Workspace = shell(probeScript, "", "cksum src/$1 >/dev/null"), &struct{}{}
		s.Outputs, r.Outputs["out"] = nil, "probe^out/out"
	case ProbeHabit:
		addSources(12, 250_000)
		sources["unread"], s.Inputs["unread"] = strings.Repeat("\n", 40<<20), "./unread"
		const generate = `echo '{"steps": {}, "outputs": {"out": "./out"}}' >next.json`
		s.Run = shell(probeScript, generate, "cksum src/* >/dev/null")
		s.Outputs, s.Recipes, r.Outputs["out"] = nil, table{"next": "next.json"}, "probe^next^out"
	case ProbeDisk:
		fill := fmt.Sprintf("head -c %d /dev/zero >large; sync large", SmallStepMemory*3/2)
		s.Run = shell(probeScript, fill, "dd if=name of=saved conv=fsync status=none")
	}
	r.Steps["probe"] = s
	return r, sources
}

func (j Job) probeAnswers() File { return regular(strings.Repeat("yes\n", probes) + j.Name()) }
