package cluster_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestARosterLearnsWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	roster := cluster.OpenRoster(&cluster.NodeConfig{Dir: testkit.HangingDir(t)})
	testkit.Returns(t, func() {
		roster.Learn(cluster.Members{Revision: 1})
		roster.Learn(cluster.Members{Revision: 2})
	})
	if revision := roster.Members().Revision; revision != 2 {
		t.Errorf("it has revision %d", revision)
	}
}
