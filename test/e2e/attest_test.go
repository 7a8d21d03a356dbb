package e2e_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAttestSignsWhatABuildUsedAndMade(t *testing.T) {
	testkit.Need(t, "openssl")
	_, w := onOwn(t, small()...)
	w.Write("src", "source")
	script := "mkdir -p out/bin; printf app >out/bin/app"
	built := w.Build(w.WriteRecipe("build.json", only(shell(script, inputs{"src": "./src"}))))
	runBlock(t, w, "id="+built.ID+"\n"+blocksOf(t, "docs/releases.md")[2], 0)
	var envelope struct {
		PayloadType string
		Payload     []byte
		Signatures  []struct{ Sig []byte }
	}
	harness.Check(t, json.Unmarshal([]byte(w.Read("provenance.json")), &envelope))
	kind, statement := envelope.PayloadType, string(envelope.Payload)
	w.Write("signed", fmt.Sprintf("DSSEv1 %d %s %d %s", len(kind), kind, len(statement), statement))
	w.Write("signature", string(envelope.Signatures[0].Sig))
	w.Shell("openssl pkey -in key.pem -pubout >key.pub; openssl dgst -sha256 -verify key.pub -signature signature signed")

	for name, text := range map[string]string{"src": "source", "out/bin/app": "app"} {
		digest := strings.TrimPrefix(harness.Digest(text), "sha256:")
		contains(t, "the statement", statement, fmt.Sprintf(`{"name":%q,"digest":{"sha256":%q}}`, name, digest))
	}
	ran := w.Steps(built.ID)[0]
	contains(t, "the statement", statement, fmt.Sprintf(`"id":%q,"builder":"builder-1"`, ran.ID))
	contains(t, "the statement", statement, `"systemImages":[{`)

	w.Shell(`(printf '\357\273\277'; openssl ecparam -genkey -name prime256v1) >saved.pem`)
	empty := w.Build(w.WriteRecipe("empty.json", only(shell("mkdir out", nil))) + "^out")
	harness.Check(t, json.Unmarshal(
		[]byte(w.Quarry("attest", empty.ID, "--key", "saved.pem").Expect(t, 0).Stdout), &envelope))
	contains(t, "the statement", string(envelope.Payload), `"target":"out"`)
	// An empty file has the same digest, and must not pass for it.
	contains(t, "the statement", string(envelope.Payload), `"subject":[{"name":"out","digest":{"quarry-directory":"e3b0`)

	w.Quarry("attest", built.ID, "--key", "key.pub").Expect(t, 2, "private key")
	w.Quarry("attest", built.ID, "--key", "src").Expect(t, 2, "private key")
	w.Quarry("attest", "unknown", "--key", "key.pem").Expect(t, 2, "no build")
	failed := w.BuildFails("step_failed", w.WriteRecipe("bad.json", only(shell("false", nil))))
	w.Quarry("attest", failed.ID, "--key", "key.pem").Expect(t, 2, "not succeeded")
	w.Quarry("cluster", "quarantine", ran.ID).Expect(t, 0)
	w.Quarry("attest", built.ID, "--key", "key.pem").Expect(t, 2, "quarantine")
}

func TestAttestKeepsEachStatementWithinSigstoresLimit(t *testing.T) {
	testkit.Need(t, "openssl")
	w := onShared(t)
	built := w.Build(w.WriteRecipe("build.json", only(shell("mkdir out; cd out; seq 2100 | xargs touch", nil))))
	w.Shell("openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out key.pem")
	type bundle struct {
		MediaType    string
		DSSEEnvelope struct{ Payload []byte }
	}
	var sizes []int
	names := map[string]bool{}
	for _, b := range harness.DecodeLines[bundle](t, w.Quarry("attest", built.ID, "--key", "key.pem", "--bundle").Expect(t, 0)) {
		contains(t, "the bundle's type", b.MediaType, "sigstore.bundle")
		var statement struct{ Subject []struct{ Name string } }
		harness.Check(t, json.Unmarshal(b.DSSEEnvelope.Payload, &statement))
		sizes = append(sizes, len(statement.Subject))
		for _, subject := range statement.Subject {
			names[subject.Name] = true
		}
	}
	equal(t, "the subjects of each statement", fmt.Sprint(sizes), "[1024 1024 53]")
	equal(t, "the distinct subjects", len(names), 2101)
}
