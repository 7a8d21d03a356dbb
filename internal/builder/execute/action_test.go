package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestAForgedRecipeCannotHoldAnAction(t *testing.T) {
	command := step.Command{Platform: "default", CPUs: 1, Timeout: step.DefaultTimeout, Run: []string{"true"}}
	command.Action = &step.Action{Key: content.Digest{1}, Dir: "."}
	task := &step.Task{Command: command.Encode()}
	task.ID = step.Identify(task.Command, content.Empty.Digest, task.Image)
	if _, err := validate(task); err == nil {
		t.Error("an action was taken under the identity of a recipe's step")
	}
	task.ID = task.ActionID(command.Action.Key)
	if _, err := validate(task); err != nil {
		t.Error(err)
	}
}
