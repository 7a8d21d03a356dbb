package execute

import "testing"

// A builder runs this after each fault, and drops its cache if it fails.
func TestASoundSandboxPassesItsOwnTest(t *testing.T) {
	if err := newRig(t, 1<<30).TestSandbox(t.Context()); err != nil {
		t.Error(err)
	}
}
