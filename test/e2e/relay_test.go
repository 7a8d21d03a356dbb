package e2e_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAStoppedRelayDoesNotAnswerForItsBuilder(t *testing.T) {
	takeTurn(t)
	// A change of leader, as on an overloaded machine, ends a try with nothing shown. A try that fails is not repeated.
	for try := range 8 {
		judged := true // if it is skipped
		if !t.Run(fmt.Sprint(try), func(t *testing.T) { judged = stopRelay(t) }) || judged {
			return
		}
	}
	t.Error("no leader lasted until it gave the step to others")
}

// stopRelay returns false if the leader changed before it judged the builder.
func stopRelay(t *testing.T) bool {
	c, network := harness.UpOnNetwork(t, "--builders=3", "--slots=1")
	w := c.Workspace(t)
	gate, leader, builder := harness.NewGate(t), c.Leader(t), c.Role("builder")[0]
	led := len(leader.Restarted.Stderr())
	if c.Leader(t).Name != leader.Name {
		return false
	}
	followers := slices.DeleteFunc(slices.Clone(c.Role("scheduler")), func(n *harness.Node) bool { return n.Name == leader.Name })
	network.Cut(builder.Name, leader.Name, followers[1].Name)
	for i := range 3 {
		w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then(fmt.Sprint("echo ", i, " >out")), nil))))
	}
	harness.Await(t, "a step on every builder", func() bool { return len(gate.Waiting()) >= 3 })
	before := len(leader.Restarted.Stderr())
	followers[0].Signal(t, syscall.SIGSTOP)
	defer followers[0].Signal(t, syscall.SIGCONT)
	given := regexp.MustCompile(`steps to others" builder=` + builder.Name + ` .*silence=(\S+)`)
	var line []string
	harness.Await(t, "the leader to give the step to others", func() bool {
		log := leader.Restarted.Stderr()
		if ended := strings.Index(log[led:], "no longer leading"); ended >= 0 {
			line = given.FindStringSubmatch(log[min(before, led+ended) : led+ended])
			return true
		}
		line = given.FindStringSubmatch(log[before:])
		return line != nil
	})
	if line == nil {
		return false
	}
	// The leader's count of silence names the rule that it went by: 40 s is that for a builder whose own machine answers.
	if regexp.MustCompile(`^40(\.\d+)?s$`).MatchString(line[1]) {
		t.Errorf("the leader logged %s", line[0])
	}
	return true
}
