package harness

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// Answers returns, by question, what the commands say and write about a finished build.
// key is the file with which to attest it. Each digest that its steps name must be there.
func (w *Workspace) Answers(id, key string) map[string]string {
	w.t.Helper()
	answers := map[string]string{}
	ask := func(args ...string) {
		result := w.Quarry(args...)
		if w.Omitted != nil {
			result.Stdout = w.Omitted.ReplaceAllString(result.Stdout, "")
		}
		answers[strings.Join(args, " ")] = fmt.Sprint(result.Code, " ", result.Stdout)
	}
	w.Shell("rm -rf answers; mkdir answers")
	ask("wait", id, "--json")
	ask("wait", id, "-o", "answers/outputs")
	ask("wait", id, "--reports", "answers/reports")
	answers["the files"] = w.Shell("find answers -type f | sort | xargs -r sha256sum")
	ask("steps", id, "--json")
	for _, line := range w.Steps(id) {
		ask("logs", id, line.Name)
		if line.Log != "" {
			w.Quarry("cat", line.Log).Expect(w.t, 0)
		}
		for _, named := range []map[string]Output{line.Outputs, line.Reports} {
			for _, output := range named {
				w.Cat(output)
			}
		}
	}
	if attested := w.Quarry("attest", id, "--key", key); attested.Code == 0 {
		answers["attest"] = Decode[struct{ Payload string }](w.t, attested).Payload // no two signatures are alike
	}
	return answers
}

// ExpectAnswers fails the test unless Answers gives what it gave before.
func (w *Workspace) ExpectAnswers(what, id, key string, before map[string]string) {
	w.t.Helper()
	now := w.Answers(id, key)
	for question, answer := range before {
		if now[question] != answer {
			w.t.Errorf("%s: %s gave\n%.2000s\nand now\n%.2000s", what, question, answer, now[question])
		}
	}
}

// OutlastRetention returns once content that is stored now has been collected.
func (w *Workspace) OutlastRetention() {
	w.t.Helper()
	w.Shell("head -c 32 /dev/urandom >unpinned")
	digest := Decode[struct{ Digest string }](w.t, w.JSON(0, "put", "unpinned")).Digest
	Await(w.t, "unpinned content to go", func() bool { return w.Quarry("cat", digest).Code == 1 })
}

// Configure changes settings in a node's file, for its next start.
func (c *Cluster) Configure(t testing.TB, node *Node, settings map[string]any) {
	t.Helper()
	path, all := cluster.NodeFile(c.Dir, node.Name), map[string]any{}
	text, err := os.ReadFile(path)
	Check(t, err)
	Check(t, json.Unmarshal(text, &all))
	maps.Copy(all, settings)
	text, err = json.Marshal(all)
	Check(t, err)
	Check(t, os.WriteFile(path, text, 0o600))
}
