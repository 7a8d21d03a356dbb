package seal

import "github.com/quarrylabs/quarry/internal/step"

// omitted are the variables that sealing leaves out, since the builders of every release that a recipe may meet add
// them. A new member of step.DefaultEnv must not be added: the last release's builders would run the step without it,
// and a repeated key would no longer find its build.
var omitted = append([]step.Variable{{Name: "LANG", Value: "C.UTF-8"}}, OmittedEarlier...)

// OmittedEarlier are those that releases before 0.8 left out.
var OmittedEarlier = []step.Variable{
	{Name: "HOME", Value: "/tmp"}, {Name: "PATH", Value: "/usr/local/bin:/usr/bin:/bin"}, {Name: "TMPDIR", Value: "/tmp"},
}
