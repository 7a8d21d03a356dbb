package sim

import "testing"

func TestStormsOfMovingPartitions(t *testing.T) { runStorms(t, *seedCount/2, splitStorm) }
