package e2e_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func attest(w *harness.Workspace, id string) harness.Result {
	w.Shell("openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out key.pem")
	return w.Quarry("attest", id, "--key", "key.pem")
}

func statementOf(t *testing.T, w *harness.Workspace, id string) string {
	t.Helper()
	var envelope struct{ Payload []byte }
	harness.Check(t, json.Unmarshal([]byte(attest(w, id).Expect(t, 0).Stdout), &envelope))
	return string(envelope.Payload)
}

func TestAStatementNamesEachStepsImage(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir -p bundle/root; cp -L --parents /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*') bundle/root")
	image := put(t, w, "bundle/root")
	for _, reference := range []string{image, put(t, w, "bundle") + "/root", "merged^out"} {
		user := shell(": >out", nil)
		user.Image = reference
		all := steps{"list": shell("ls root >out", inputs{"root": image}), "merged": {Inputs: inputs{".": image}}, "user": user}
		statement, hex := statementOf(t, w, w.Build(w.WriteRecipe("build.json", suite(all))).ID), image[len(image)-64:]
		contains(t, "the statement", statement, `{"name":"/","digest":{"quarry-directory":"`+hex)
		equal(t, "the images", strings.Count(statement, `"name":"/"`), 1)
		equal(t, "the steps on it", strings.Count(statement, `"image":"sha256:`+hex), 1)
	}
}

func TestAStatementHeedsTheBuilderThatSealed(t *testing.T) {
	_, w := onOwn(t, small()...)
	w.Write("project/template", `{"steps": {}, "outputs": {"`+w.Salt+`": "./project"}}`)
	id := w.Build(w.Write("build.json", `{"outputs": {"plan": "g^plan"}, "steps": {"g": {"inputs": {"project": "./project"},
		"run": ["cp", "project/template", "plan"], "workspace": {}, "recipes": {"plan": "plan"}}}}`)).ID
	before, _, listed := strings.Cut(statementOf(t, w, id), `"seals":true`)
	if !listed {
		t.Fatalf("no sealer is in %s", before)
	}
	sealer, _, _ := strings.Cut(before[strings.LastIndex(before, "sha256:"):], `"`)
	w.Quarry("cluster", "quarantine", sealer).Expect(t, 0)
	attest(w, id).Expect(t, 2, "quarantine")
}

func TestNoStatementAltersAName(t *testing.T) {
	w := onShared(t)
	built := w.Build(w.WriteRecipe("build.json", only(shell(`mkdir out; : >out/$(printf '\377')`, nil))))
	attest(w, built.ID).Expect(t, 2, "not UTF-8")
}
