package e2e_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// get returns 0 for a server that does not answer.
func get(url string) (code int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func awaitAnswer(t *testing.T, node *harness.Node, path string, code int, parts ...string) {
	t.Helper()
	harness.Await(t, node.Name+path+" to say "+strings.Join(parts, ", "), func() bool {
		got, body := get("http://" + node.Monitor + path)
		return got == code && !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(body, part) })
	})
}

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	harness.Check(t, err)
	return string(data)
}

func TestAlertsAndTheRunbookNameWhatNodesExport(t *testing.T) {
	c, _ := onOwn(t, small()...)
	var groups []struct{ Targets []string }
	harness.Check(t, json.Unmarshal([]byte(readText(t, filepath.Join(c.Dir, "targets.json"))), &groups))
	equal(t, "targets", len(groups), len(c.Nodes))
	var exported string
	for _, group := range groups {
		_, metrics := get("http://" + group.Targets[0] + "/metrics")
		exported += metrics
	}
	rules, runbook := readText(t, harness.SourcePath(t, "deploy/alerts/rules.yml")), readText(t, harness.SourcePath(t, "docs/runbook.md"))
	for _, selector := range regexp.MustCompile(`(quarry_\w+)(\{.*?\})?`).FindAllStringSubmatch(rules, -1) {
		series := strings.Join(regexp.MustCompile(`(?m)^`+selector[1]+`[ {].*`).FindAllString(exported, -1), "\n")
		contains(t, "exported", series, selector[1])
		for _, label := range regexp.MustCompile(`\w+="\w+"`).FindAllString(selector[2], -1) {
			contains(t, selector[1], series, label)
		}
	}
	contains(t, "the bucket of QuarryAddedWait", exported, `quarry_build_added_wait_seconds_bucket{size="small",le="2"}`)
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		equal(t, "the runbook has "+alert[1], strings.Contains(runbook, "`"+alert[1]+"`"), true)
	}
	for _, metric := range regexp.MustCompile(`# TYPE (quarry_\w+)`).FindAllStringSubmatch(exported, -1) {
		equal(t, metric[1]+" has a sentence of help", regexp.MustCompile(`(?m)^# HELP `+metric[1]+` \w.*\.$`).MatchString(exported), true)
	}
	for _, metric := range regexp.MustCompile(`quarry_\w+`).FindAllString(runbook, -1) {
		contains(t, "exported", exported, "# TYPE "+metric+" ")
	}
}

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	testkit.Need(t, "promtool")
	takeTurn(t)
	for _, args := range [][]string{{"check", "rules", "rules.yml"}, {"test", "rules", "rules_test.yml"}} {
		command := exec.Command("promtool", args...)
		command.Dir = harness.SourcePath(t, "deploy/alerts")
		readText(t, filepath.Join(command.Dir, args[2])) // so that "go test" sees it change
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, output)
		}
	}
}

func TestMetricsAndHealthFollowTheCluster(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--builders=1", "--slots=1", "--max-builds=2")
	leader, cache, builder := c.Leader(t), c.Role("cache")[0], c.Role("builder")[0]
	for _, node := range c.Nodes {
		awaitAnswer(t, node, "/ready", http.StatusOK)
	}
	gate := harness.NewGate(t)
	first := w.Detach(w.WriteRecipe("first.json", only(shell(gate.Then("touch out"), nil))))
	gate.AwaitArrival()
	second := w.Detach(w.WriteRecipe("second.json", only(shell(random, nil))))
	w.Quarry("build", "--no-retry", "second.json").Expect(t, 75)
	awaitAnswer(t, leader, "/metrics", http.StatusOK, "quarry_builds_unfinished 2\n", "quarry_steps_running 1\n",
		`quarry_steps_waiting{platform="default"} 1`+"\n", `quarry_slots_busy{platform="default"} 1`+"\n",
		`quarry_builders_wanted{platform="default"} 2`+"\n", "quarry_refusals_total 1\n", "quarry_queue_age_seconds ")
	gate.Open()
	w.Wait(first)
	w.Wait(second)
	w.BuildFails("nondeterministic", "--check", "second.json")
	cache.Kill(t)
	awaitAnswer(t, leader, "/metrics", http.StatusOK, "quarry_conflicts_total 1\n", "quarry_steps_recorded_total 2\n", "quarry_queue_age_seconds 0\n",
		`quarry_builds_total{result="failed"} 1`, `quarry_build_added_wait_seconds_count{size="small"} 2`, `quarry_nodes{kind="cache",state="down"} 1`)
	awaitAnswer(t, builder, "/metrics", http.StatusOK, "quarry_builder_executions_total 3\n")
	awaitAnswer(t, leader, "/metrics", http.StatusOK,
		"quarry_wants_total 3\n", "quarry_leases_total 3\n", "quarry_answers_total 3\n",
		"quarry_evaluations_total 3\n", "quarry_evaluations_own_total 3\n", "quarry_evaluations_repeated_total 0\n")
	_, metrics := get("http://" + leader.Monitor + "/metrics")
	for _, series := range []string{
		`quarry_loop_busy_seconds_total{loop="cell-1"}`,
		`quarry_loop_busy_seconds_total{loop="leader"}`, `quarry_loop_busy_seconds_total{loop="ledger"}`,
		"quarry_builder_messages_received_total", "quarry_builder_messages_sent_total",
	} {
		positive := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` [0.]*[1-9]`)
		equal(t, series+" is above 0", positive.MatchString(metrics), true)
	}

	leader.Kill(t)
	cache.Restart(t)
	awaitAnswer(t, builder, "/ready", http.StatusServiceUnavailable, "no leader")
	awaitAnswer(t, cache, "/live", http.StatusOK)
	awaitAnswer(t, cache, "/ready", http.StatusServiceUnavailable, "does not yet hold")
	leader.Restart(t)
	for _, node := range c.Nodes {
		awaitAnswer(t, node, "/ready", http.StatusOK)
	}
}

func TestMonitoringSettings(t *testing.T) {
	c, w := onOwn(t, small()...)
	builder := c.Role("builder")[0]
	builder.Kill(t)
	config := builder.Argv[2]
	w.Quarry("node", config, "--monitor=nowhere").Expect(t, 2, `setting "monitor"`)
	w.Quarry("node", config, "--monitor="+c.Leader(t).Monitor).Expect(t, 1, `setting "monitor"`, "in use")
	w.Quarry("node", config, "--log-format=xml").Expect(t, 2, `setting "log_format"`)

	builder.Argv = append(builder.Argv, "--log-format=json")
	process := builder.Restart(t)
	awaitAnswer(t, builder, "/ready", http.StatusOK)
	log := process.Terminate().Stderr
	contains(t, "the log", log, `"msg":"starting"`)
	for line := range strings.Lines(log) {
		var record struct{ Logger string }
		harness.Check(t, json.Unmarshal([]byte(line), &record))
		equal(t, "the line's node", record.Logger, builder.Name)
	}
}
