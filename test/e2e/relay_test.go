package e2e_test

import (
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAStoppedRelayDoesNotAnswerForItsBuilder(t *testing.T) {
	c, network, w := onNetwork(t, "--builders=3", "--slots=1")
	gate, leader, builder := harness.NewGate(t), c.Leader(t), c.Role("builder")[0]
	followers := slices.DeleteFunc(slices.Clone(c.Role("scheduler")), func(n *harness.Node) bool { return n.Name == leader.Name })
	network.Cut(builder.Name, leader.Name, followers[1].Name)
	for i := range 3 {
		w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then(fmt.Sprint("echo ", i, " >out")), nil))))
	}
	harness.Await(t, "a step on every builder", func() bool { return len(gate.Waiting()) >= 3 })
	before := len(leader.Restarted.Stderr())
	followers[0].Signal(t, syscall.SIGSTOP)
	defer followers[0].Signal(t, syscall.SIGCONT)
	given := regexp.MustCompile(`steps to others" builder=` + builder.Name + ` .*silence=(\S+)|no longer leading`)
	var line []string
	harness.Await(t, "the leader to give the step to others", func() bool {
		line = given.FindStringSubmatch(leader.Restarted.Stderr()[before:])
		return line != nil
	})
	// The leader's count of silence names the rule that it went by: 40 s is that for a builder whose own machine answers.
	if regexp.MustCompile(`^40(\.\d+)?s$`).MatchString(line[1]) {
		t.Errorf("the leader logged %s", line[0])
	}
}
