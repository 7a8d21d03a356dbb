package seal

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// In each recipe, § marks the place that the error must give.
var invalidRecipes = map[string]string{
	`§`:                                 "found the end of the file",
	`§[]`:                               "found a list",
	`{} §{}`:                            "expected the end of the file",
	"{}§\x00":                           "expected the end of the file",
	`{§"stesp":{}}`:                     `did you mean "steps"?`,
	`{"steps":{},§"steps":{}}`:          "the first is at line 1, column 2",
	`{"steps":{"é":{},§"\u00e9":{}}}`:   `"é" is repeated`,
	`{"steps":{}§,}`:                    "no comma",
	`{§// why` + "\n}":                  "comment",
	"{\r\n\"steps\":{\r\n §\"\":{}}}":   "it is empty",
	`{"steps":{§"a^b":{}}}`:             `holds a "^"`,
	`{"steps":{§"../a":{}}}`:            "local path",
	`{"steps":{"a§\x":{}}}`:             "unknown escape",
	`{"steps":{"a§\ud800":{}}}`:         "surrogate",
	"{\"steps\":{\"a§\t\":{}}}":         `\u0009`,
	"{\"steps\":{\"a§\xe9\":{}}}":       "not UTF-8",
	"{\"outputs\":{\"a\":\"./§\xe9\"}}": "not UTF-8",
	"§\xff\xfe{\x00}\x00":               "UTF-16",
	"§\x00{\x00}":                       "UTF-16",
	`{"steps":{§"a`:                     "does not end",
	`{"outputs":{§"a/b":"./a"}}`:        `holds a "/"`,
	`{"outputs":{§"..":"./a"}}`:         "cannot name a file",
	`{"outputs":{"o":§["./a"]}}`:        "found a list",
	`{"outputs":{"o":§"a"}}`:            "STEP^OUTPUT",
	`{"outputs":{"o":§"/etc/passwd"}}`:  "STEP^OUTPUT",
	`{"outputs":{"o":§"./gone"}}`:       `"./gone": file does not exist`,
	`{"outputs":{"o":§"./a\u0000"}}`:    "NUL",
	`{"outputs":{"o":§"s^"}}`:           "it is empty",
	`{"outputs":{"o":§"s^out^^x"}}`:     "it is empty",
	`{"outputs":{"o":§"s^out/"}}`:       "no path follows",
	`{"outputs":{"o":§"s^out/a/.."}}`:   `may not hold ".."`,
	`{"outputs":{"o":§"s^out/./a"}}`:    `may not hold "."`,

	`{"steps":{"link":{}},"outputs":{"o":§"lnik^out"}}`: `unknown step "lnik"; did you mean "link"?`,
	`{"steps":{"s":{}},"outputs":{"o":§"s^library"}}`:   `no output "library"; expected one of ["out"]`,

	oneStep(`§"input":{}`):                              `did you mean "inputs"?`,
	oneStep(`§"nope":null`):                             "unknown field",
	oneStep(`"run":["a"],§"run":["a"]`):                 "repeated",
	oneStep(`"run":§"make"`):                            "a list of arguments",
	oneStep(`"run":§[]`):                                "begin with a program",
	oneStep(`"run":["a",§1]`):                           "found a number",
	oneStep(`"run":[§"a\u0000"]`):                       "NUL",
	oneStep(`"env":{§"A=B":""}`):                        `holds a "="`,
	oneStep(`"env":{"A":§"\u0000"}`):                    "NUL",
	oneStep(`"env":{"HOME":"/tmp",§"HOME":"/tmp"}`):     "repeated",
	oneStep(`"timeout":§"90"`):                          "bad timeout",
	oneStep(`"timeout":§"-1s"`):                         "bad timeout",
	oneStep(`"cpus":§0`):                                "whole number",
	oneStep(`"cpus":§1.5`):                              "whole number",
	oneStep(`"cpus":§1e999`):                            "whole number",
	oneStep(`"platform":§""`):                           "it is empty",
	oneStep(`"inputs":{§"/a":"./a"}`):                   "absolute",
	oneStep(`"inputs":{§"a/../../b":"./a"}`):            "leaves the working directory",
	oneStep(`"inputs":{§"":"./a"}`):                     "it is empty",
	oneStep(`"inputs":{},§"outputs":{"o":"o"}`):         `takes only "inputs"`,
	oneStep(`§"cpus":2`):                                `takes only "inputs"`,
	oneStep(`"run":["a"],"outputs":{"o":§"../o"}`):      "leaves the working directory",
	oneStep(`"run":["a"],"outputs":{"d":".",§"f":"f"}`): "is inside",

	oneStep(`"run":["a"],"outputs":{§"f":"d/e/f","g":"d-"},"recipes":{"d":"./d/"}`):              `"f" at "d/e/f" is inside output "d"`,
	oneStep(`"run":["a"],"outputs":{"o":"a"},"recipes":{§"o":"b"}`):                              "one namespace",
	oneStep(`"inputs":{"1":[],"2":[],"3":[],"4":[],"5":[],"6":[],"7":[],"8":[],"9":[],§"1":[]}`): "repeated",

	oneStep(`"memory":§20`):            "a size",
	oneStep(`"memory":§"lots"`):        "want a size",
	oneStep(`"memory":§"0"`):           "want a size",
	oneStep(`"memory":§"-1GiB"`):       "want a size",
	oneStep(`"memory":§"1,5GB"`):       "want a size",
	oneStep(`"memory":§"2PiB"`):        "want a size",
	oneStep(`§"memory":"1GiB"`):        `has no "run"`,
	oneStep(`"reproducible":§"no"`):    "true or false",
	oneStep(`§"reproducible":false`):   `has no "run"`,
	oneStep(`§"reports":{"r":"r"}`):    `has no "run"`,
	oneStep(`"reports":{§"a/b":"r"}`):  `holds a "/"`,
	oneStep(`"reports":{"r":§"../r"}`): "leaves the working directory",

	`{"steps":{"s":{"run":["a"],"reports":{"r":"r"}}},"outputs":{"o":§"s^r"}}`: `no output "r"`,

	oneStep(`"layers":§"./src"`):                                "a list of references",
	oneStep(`§"workspace":{}`):                                  `has no "run"`,
	oneStep(`"run":["a"],"workspace":{},"outputs":{§"o":"o"}`):  `takes no "outputs"`,
	inWorkspace(`{§"mount":{}}`):                                `did you mean "mounts"?`,
	inWorkspace(`{"wrapper":{§"twins":true}}`):                  "twins",
	inWorkspace(`§{"wrapper":{"if_twins":true}}`):               "needs a program",
	inWorkspace(`§{"wrapper":{"run":["a"]}}`):                   "if_present",
	inWorkspace(`§{"discard":["/tmp/a"]}`):                      "must lie in a mount",
	inWorkspace(`§{"directories":["/build/../a"]}`):             "shortest form",
	inWorkspace(`§{"portable":true,"discard":["/build/a"]}`):    "a portable workspace",
	inWorkspace(`{"portable":§"yes"}`):                          "true or false",
	inWorkspace(`{"mounts":{§"a/b":"/p"}}`):                     "top-level directory",
	inWorkspace(`{"mounts":{"a":§"p"}}`):                        "must be absolute",
	inWorkspace(`{"mounts":{"a":§"/p/"}}`):                      "shortest form",
	inWorkspace(`{"mounts":{"a":§"/p/../etc"}}`):                "shortest form",
	inWorkspace(`{"mounts":{"a":§"/"}}`):                        "would hide",
	inWorkspace(`{"mounts":{"a":§"/proc/1"}}`):                  "belongs to the system",
	inWorkspace(`§{"mounts":{"a":"/p/q","b":"/p"},"dir":"/p"}`): "overlap",
	inWorkspace(`§{"mounts":{"a":"/p"}}`):                       "must lie in a mount",
	inWorkspace(`§{"dir":"/build/../etc"}`):                     "shortest form",
}

func inWorkspace(value string) string { return oneStep(`"run":["a"],"workspace":` + value) }

func refusal(t *testing.T, text string) *Error {
	t.Helper()
	_, _, err := NewSealer(beside(text), new(content.Bundle)).Seal(t.Context(), "build.json")
	fault, ok := errors.AsType[*Error](err)
	if !ok {
		t.Fatalf("%q gave %v, want a refusal", text, err)
	}
	return fault
}

func TestInvalidRecipes(t *testing.T) {
	for marked, message := range invalidRecipes {
		before, after, _ := strings.Cut(marked, "§")
		lines := strings.Split(before, "\n")
		line, column := len(lines), 1+len([]rune(lines[len(lines)-1]))
		got := refusal(t, before+after)
		if got.Failure != step.InvalidRecipe || got.Line != line || got.Column != column || !strings.Contains(got.Message, message) {
			t.Errorf("%q gave %s: %v, want %q at %d:%d", marked, got.Failure, got, message, line, column)
		}
	}
}

func TestCyclesAndFaultsInOtherFiles(t *testing.T) {
	for _, c := range []struct {
		text    string
		failure step.FailureName
		want    string
	}{
		{oneStep(`"inputs":{"x":"s^out"}`), step.Cycle, `build.json:1:30: cycle among steps: "s" -> "s"`},
		{
			`{"steps":{"a":{"inputs":{"x":"b^out"}},"b":{"inputs":{"x":"c^out/f"}},"c":{"inputs":{"x":"b^out^r"}}}}`,
			step.Cycle, `cycle among steps: "b" -> "c" -> "b"`,
		},
		{`{"outputs":{"o":"./build.json^p"}}`, step.Cycle, `"build.json" -> "build.json"`},
		{`{"outputs":{"o":"./lib/loop.json^o"}}`, step.Cycle, `lib/loop.json:1:19: local path "../build.json": cycle among recipe files`},
		{`{"outputs":{"o":"./lib/bad.json^o"}}`, step.InvalidRecipe, `lib/bad.json:2:3: unknown field "step"`},
		{"\ufeff{\"x\":1}", step.InvalidRecipe, `build.json:1:2: `},
		{"quarry recipe\x00\x03", step.InvalidRecipe, "format 3"},
	} {
		if got := refusal(t, c.text); got.Failure != c.failure || !strings.Contains(got.Error(), c.want) {
			t.Errorf("%q gave %s: %v, want %s: %s", c.text, got.Failure, got, c.failure, c.want)
		}
	}
}
