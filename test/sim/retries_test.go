package sim

import "testing"

func TestStormsOfRetries(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(3), retryStorm), tallyReplacements)
}
