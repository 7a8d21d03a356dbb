package workload

// Flaws are the failures that a job can ask for.
var Flaws = []string{
	"step_failed", "missing_output", "timeout", "invalid_recipe", "cycle",
	"not_a_recipe", "no_such_output", "no_such_path", "input_conflict",
}

// FlawedStep is the step that a flaw adds, and LastWords what it prints before it exits with an error.
const (
	FlawedStep = "flawed"
	LastWords  = "this step was meant to fail"
)

// spoil adds the job's flaw, or a step that never ends, beside steps that healthy builds share.
func (j Job) spoil(r recipe) {
	if j.Flaw == "" && !j.Endless {
		return
	}
	s := step{Outputs: table{"out": "out"}}
	script, selection := "sleep 3000", ""
	generate := func(text, output string) {
		s.Outputs, s.Recipes = nil, s.Outputs
		script, selection = "echo '"+text+"' >out", "^"+output
	}
	switch j.Flaw {
	case "step_failed":
		script = "sleep 0.2; echo >out; echo " + LastWords + "; exit 3"
	case "missing_output":
		script = "true"
	case "timeout":
		s.Timeout = "300ms"
	case "invalid_recipe":
		generate(`{"steps": {"a": {"runs": []}}}`, "a")
	case "cycle":
		generate(`{"steps": {"a": {"inputs": {"a": "b^out"}}, "b": {"inputs": {"b": "a^out"}}}, "outputs": {"a": "a^out"}}`, "a")
	case "no_such_output":
		generate(`{}`, "absent")
	case "not_a_recipe":
		script, selection = "echo >out", "^inside"
	case "no_such_path":
		script, selection = "mkdir -p out", "/absent"
	case "input_conflict":
		s.Inputs = table{"a": "./src", "a/0": "./header"}
	}
	s.Run = shell(script, j.Name())
	r.Steps[FlawedStep] = s
	r.Outputs[FlawedStep] = FlawedStep + "^out" + selection
}
