package owner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestAFloodOfActionsLeavesRoomForOtherUsers(t *testing.T) {
	o := owner.New(owner.Config{ActionsBytes: 512 << 20})
	command := (&step.Command{Platform: "default", CPUs: 1, Run: []string{strings.Repeat("x", 1<<20)}}).Encode()
	want := func(user string, number int) bool {
		task := &step.Task{ID: content.Sum(fmt.Append(nil, user, number)), Command: command}
		return o.WantAction(&owner.ActionCall{User: user, Invocation: user, Task: task, Reply: func(*step.Answer) {}})
	}
	for taken := 0; want("flooder", taken); taken++ {
		if taken > 256 {
			t.Fatal("the flood has no bound")
		}
	}
	for number := range 20 {
		if !want("ada", number) {
			t.Fatalf("another user's action %d was refused", number)
		}
	}
	if !want("flooder", 0) {
		t.Error("a second call for an action that waits was refused")
	}
}
