package workload

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
)

// LongSeconds is how long each step of a Long runs.
const LongSeconds = 10

// carelessScript writes 40 pieces of a page or more, so that each needs room of its own, and drops any complaint.
const carelessScript = `for n in $(seq 40); do yes "$(cat in)" | head -c 5000 >>out || true; sleep 0.1; done 2>/dev/null`

func (j Job) carelessOutput() string { return strings.Repeat(repeat(j.Name(), 5000), 40) }

const (
	heavyBytes   = 8 << 20
	heavyOutputs = 2000
)

// noise is a source that cannot be compressed.
func (j Job) noise() string {
	data := make([]byte, heavyBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(j.Name()))).Read(data) // it never fails
	return string(data)
}

func (j Job) heavy() (recipe, table) {
	outputs := table{"out": "out"}
	for i := range heavyOutputs {
		name := fmt.Sprint(i + 1)
		outputs[hash(j.Name()+name)] = name
	}
	return recipe{
		Steps: map[string]step{"heavy": {
			Inputs:  table{"in": "./in"},
			Run:     shell("tr a b <in >out; seq $1 | xargs touch", fmt.Sprint(heavyOutputs)),
			Outputs: outputs,
		}},
		Outputs: table{"out": "heavy^out"},
	}, table{"in": j.noise()}
}

func (j Job) heavyOutput() string { return strings.ReplaceAll(j.noise(), "a", "b") }

// manyCount is more blobs than a scheduler asks the cache about at every build.
const manyCount = 300

func (j Job) many() (recipe, table) {
	r, sources := j.nap()
	only := r.Steps["nap"]
	only.Run = shell(`name=$(cat in); mkdir out; for n in $(seq $1); do echo $name $n >out/$n; done`,
		fmt.Sprint(manyCount))
	r.Steps["nap"] = only
	return r, sources
}

func (j Job) manyFiles() map[string]File {
	files := map[string]File{"out": {Kind: KindDirectory}}
	for n := 1; n <= manyCount; n++ {
		files[fmt.Sprint("out/", n)] = regular(fmt.Sprintln(j.Name(), n))
	}
	return files
}
