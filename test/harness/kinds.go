package harness

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
)

// LittleMemory is a scheduler's memory_bytes, with which it cannot evaluate the largest of the Kinds.
const LittleMemory = 256 << 20

// Kinds are pinned builds of every kind, with the answers that they gave at first.
type Kinds struct {
	w       *Workspace
	key     string
	ids     map[string]string
	answers map[string]map[string]string
}

// varying has a log and a report that differ with each run.
func varying(script string, inputs Inputs) Step {
	s := Shell("date +%s%N; date +report%s%N >report; "+script, inputs)
	s.Reports = Names{"report": "report"}
	return s
}

// NewKinds builds a recipe, whose content the caller must have collected before it calls Pin.
func NewKinds(w *Workspace) *Kinds {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	Check(w.t, err)
	encoded, err := x509.MarshalPKCS8PrivateKey(private)
	Check(w.t, err)
	key := w.Write("key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})))
	w.Build(w.WriteRecipe("rerun.json", Only(varying("echo again >out", nil))))
	return &Kinds{w: w, key: key, ids: map[string]string{}, answers: map[string]map[string]string{}}
}

// Add pins a finished build, and notes its answers.
func (k *Kinds) Add(name, id string) {
	k.w.t.Helper()
	k.ids[name], k.answers[name] = id, k.w.Answers(id, k.key)
	k.w.Quarry("pin", name, id).Expect(k.w.t, 0)
}

// Pin adds a build of each kind that a recipe can have.
func (k *Kinds) Pin() {
	w := k.w
	chain := func(first, last Step) Recipe {
		return Recipe{Steps: Steps{"first": first, "last": last}, Outputs: Names{"out": "last^out"}}
	}
	first := func(name string) Step {
		return varying("mkdir -p out/d; cat in in >out/d/f", Inputs{"in": "./" + w.Write(name, name)})
	}
	after := func(script string) Step { return varying(script, Inputs{"in": "first^out"}) }
	write := func(name, script string) string {
		return w.WriteRecipe(name+".json", chain(first(name), after(script)))
	}

	k.Add("rerun", w.Build("rerun.json").ID)

	generated := Only(w.Generator("date +%s%N", nil, chain(varying("echo inner >out", nil), after("cat in in >out"))))
	generated.Outputs["out"] = "only^out^out"
	k.Add("generator", w.Build(w.WriteRecipe("generator.json", generated)).ID)

	inWorkspace := varying("pwd; cat read read >made", Inputs{".": "./tree"})
	inWorkspace.Outputs, inWorkspace.Workspace = nil, &StepWorkspace{}
	w.Write("tree/read", "read")
	w.Build(w.WriteRecipe("workspace.json", Only(inWorkspace)))
	w.Write("tree/unread", "unread")
	k.Add("workspace", w.Build("workspace.json").ID)

	unreproducible := varying("date +out%s%N >out", nil)
	unreproducible.Reproducible = new(false)
	k.Add("unreproducible", w.Build(w.WriteRecipe("unreproducible.json", Only(unreproducible))).ID)

	k.Add("failed", w.BuildFails("step_failed", write("failed", "false")).ID)
	k.Add("kept going", w.BuildFails("step_failed", write("going", "false"), "--keep-going").ID)

	w.Build(write("check", "echo checked >out"))
	k.Add("check", w.Build("check.json", "--check").ID)
	w.Build(write("differs", "date +out%s%N >out"))
	k.Add("failed check", w.BuildFails("nondeterministic", "differs.json", "--check").ID)

	gate := NewGate(w.t)
	cancelled := w.Detach(write("cancelled", gate.Then("touch out")))
	gate.AwaitArrival()
	w.Quarry("pin", "cancelled", cancelled).Expect(w.t, 0)
	w.Cancel(cancelled)
	k.Add("cancelled", cancelled)

	large := Only(ShellGenerator(`{ echo '{"outputs": {"out": "b^out"}, "steps": {'
		seq 200000 | sed 's/.*/"s&": {"run": ["true"]},/'
		echo '"a": {"run": ["sh", "-c", "echo log of a; echo large >out"], "outputs": {"out": "out"}},'
		echo '"b": {"run": ["cat", "in", "in"], "inputs": {"in": "a^out"}}}}'; } >out`, nil))
	large.Outputs["out"] = "only^out^out"
	k.Add("large", w.Build(w.WriteRecipe("large.json", large)).ID)
}

// Disturb runs their steps again, as checks, and as hits that may be audited.
func (k *Kinds) Disturb() {
	for _, file := range []string{"rerun.json", "generator.json", "workspace.json", "check.json"} {
		k.w.Build(file)
		k.w.Build(file, "--check")
	}
	k.w.Quarry("build", "differs.json", "--check")
}

// ExpectSame fails the test unless each gives its first answers, and no pin has lost anything.
func (k *Kinds) ExpectSame(when string) {
	k.w.t.Helper()
	for name, id := range k.ids {
		k.w.ExpectAnswers(name+", "+when, id, k.key, k.answers[name])
	}
	for _, pin := range k.w.Pins() {
		if pin.Lost || pin.Problem != "" {
			k.w.t.Errorf("%s, a pin is %+v", when, pin)
		}
	}
}

// A Pin is a line of "pins".
type Pin struct {
	Name, Problem string
	Lost          bool
}

// Pins lists the pins.
func (w *Workspace) Pins() []Pin {
	w.t.Helper()
	return DecodeLines[Pin](w.t, w.JSON(0, "pins"))
}
