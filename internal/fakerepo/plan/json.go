package plan

import (
	"path"
	"strconv"
)

// ToolWord is the first argument of every run of the tool. It lets a program with other commands,
// such as quarry itself, serve as the tool.
const ToolWord = "fake-toolchain"

// These words among a step's arguments give its Memory and say that it is Flaky.
const (
	MemoryWord = "+memory"
	FlakyWord  = "+flaky"
)

// TopRecipe is the recipe that is checked in, beside the directory src.
const TopRecipe = `{
  "steps": {
    "configure": {
      "inputs": {".": "./src"},
      "run": ["./` + ToolPath + `", "` + ToolWord + `", "configure"],
      "recipes": {"out": "` + RecipePath + `"}
    }
  },
  "outputs": {"app": "configure^out^app", "release": "configure^out^release"}
}
`

// JSON returns a recipe's file. It is written by hand because configure's own time is on the critical
// path of every build, and because each import adds to the start of every run of the tool.
func (s Settings) JSON(recipe *Recipe) []byte {
	out := make(text, 0, 320*len(recipe.Steps))
	out.add(`{"steps":{`)
	for i := range recipe.Steps {
		out.separate(i)
		out.addStep(s, &recipe.Steps[i])
	}
	out.add("},\n", `"outputs":{`)
	for i, offer := range recipe.Outputs {
		out.separate(i)
		out.add(`"`, offer.Name, `":"`, offer.From, `"`)
	}
	out.add("}}\n")
	return out
}

type text []byte

func (t *text) add(parts ...string) {
	for _, part := range parts {
		*t = append(*t, part...)
	}
}

func (t *text) separate(index int) {
	if index > 0 {
		t.add(",")
	}
}

func (t *text) addStep(settings Settings, step *Step) {
	t.add("\n", `"`, step.Name, `":{"inputs":{`)
	for i, input := range step.Inputs {
		t.separate(i)
		if input.From == "" {
			t.add(`"`, input.Path, `":"./`, input.Path, `"`)
		} else {
			t.add(`"`, input.Path, `":"`, input.From, `"`)
		}
	}
	if step.Verb == Group {
		t.add("}}")
		return
	}
	// With one thread, a Go program starts sooner on a machine with many cores.
	t.add(`,"` + ToolPath + `":"./` + ToolPath + `"},"env":{"GOMAXPROCS":"1"},`)
	t.add(`"run":["./`+ToolPath+`","`+ToolWord+`","`, string(step.Verb), `","`)
	if step.Generates != nil {
		t.add(settings.String(), `","`, path.Dir(step.Name), `"],"recipes":{"out":"`+RecipePath+`"}}`)
		return
	}
	t.add(strconv.FormatInt(step.Duration.Microseconds(), 10), `us"`)
	if step.Memory > 0 {
		t.add(`,"`+MemoryWord+`=`, strconv.Itoa(step.Memory), `"`)
	}
	if step.Flaky {
		t.add(`,"` + FlakyWord + `"`)
	}
	for _, output := range step.Outputs {
		t.add(`,"`, output.Path, `=`, strconv.Itoa(output.Size), `"`)
	}
	t.add(`],`)
	if step.Verb == Test {
		t.add(`"attempts":10,`)
	}
	t.add(`"outputs":{`)
	for i, output := range step.Outputs {
		t.separate(i)
		t.add(`"`, output.Name, `":"`, output.Path, `"`)
	}
	t.add("}}")
}
