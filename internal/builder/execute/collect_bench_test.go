package execute

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// measureCollecting runs steps one at a time, after one that warms the builder.
func measureCollecting(b *testing.B, r *rig, task func(i int) *step.Task) {
	var sealing, storing time.Duration
	for i := range b.N + 1 {
		attempt, err := r.Run(b.Context(), task(i), Hooks{Starting: r.starting})
		if attempt.Release(); err != nil {
			b.Fatal(err)
		}
		if i == 0 {
			b.ReportMetric(attempt.Timing.Seal.Seconds()*1e3, "first-seal-ms")
			continue
		}
		sealing, storing = sealing+attempt.Timing.Seal, storing+attempt.Timing.Store
	}
	b.ReportMetric(sealing.Seconds()*1e3/float64(b.N), "seal-ms")
	b.ReportMetric(storing.Seconds()*1e3/float64(b.N), "store-ms")
}

// Each commit changes one of the 40,000 sources that a generated recipe names.
func BenchmarkGeneratedRecipe(b *testing.B) {
	b.Run("brief", func(b *testing.B) { benchmarkGenerator(b, 0) })
	b.Run("long", func(b *testing.B) { benchmarkGenerator(b, briefRun) })
}

// benchmarkGenerator gives a step with a usual time a sample, and half a second in which that is sealed.
func benchmarkGenerator(b *testing.B, usual time.Duration) {
	r := newRig(b, 10<<30)
	sources, steps := files{}, []string{}
	for i := range 40_000 {
		path := fmt.Sprintf("area%d/module%d/unit%d.c", i/2000, i/40, i)
		sources[path] = fmt.Sprint(i % 1000)
		steps = append(steps, fmt.Sprintf(`"%s.o":{"inputs":{"%[1]s":"./src/%[1]s","cc":"./cc"},`+
			`"run":["./cc","-O2","-Iinclude","-c","%[1]s","-o","out.o"],"outputs":{"out":"out.o"}}`, path))
	}
	text := `{"steps":{` + strings.Join(steps, ",") + `}}`
	inputs := []content.Mount{r.mount("src", sources), {Path: "in.json", Node: r.node(text)}}
	command := step.Command{
		Run: []string{"cp", "in.json", "out.json"}, Outputs: []step.Output{{Name: "out", Path: "out.json", Recipe: true}},
	}
	if usual > 0 {
		command.Run = []string{"sh", "-c", "cp in.json out.json; sleep 0.5"}
	}
	inputs = append(inputs, content.Mount{Path: "cc", Node: r.node("*cc")})
	measureCollecting(b, r, func(commit int) *step.Task {
		sources["area0/module0/unit0.c"] = fmt.Sprint("edit ", commit)
		inputs[0] = r.mount("src", sources)
		task := r.taskOf(command, inputs)
		if task.Usual = usual; usual > 0 {
			task.Sample = []content.Mount{{Path: "out.json", Node: inputs[1].Node}}
		}
		return task
	})
}

func BenchmarkOutputOf40000Files(b *testing.B) {
	r := newRig(b, 10<<30)
	measureCollecting(b, r, func(i int) *step.Task {
		return r.taskOf(shell(fmt.Sprintf(`for d in $(seq 400); do mkdir -p out/$d
			for f in $(seq 100); do echo %d $d $f >out/$d/$f; done; done`, i), "out"), nil)
	})
}
