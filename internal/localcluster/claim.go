package localcluster

import (
	"io/fs"
	"os"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// overwritten are the patterns of the files that a start writes.
var overwritten = []string{
	"local.json", cluster.ClientFile, cluster.PermitFile, "nodes.json", "targets.json",
	"config/scheduler-*.json", "config/cache-*.json", "config/builder-*.json",
	"logs/scheduler-*.log*", "logs/cache-*.log*", "logs/builder-*.log*",
}

// checkOwn refuses a directory in which a start would overwrite a file that no earlier start has written.
// The shape is written first, and so marks the directory as a local cluster's.
func (l layout) checkOwn() error {
	foreign := func(path string) error {
		return usageErrorf("%s is not this cluster's, and would be overwritten: move it away, or use an empty directory", path)
	}
	definition, err := cluster.LoadDefinition(l.definition())
	if cluster.HasField(l.shape(), "schedulers") {
		client, unreadable := cluster.ReadFile[cluster.ClientConfig](l.client())
		if err == nil && unreadable == nil && client.Credential.Authority != definition.Authority.Certificate {
			return foreign(l.client())
		}
		return nil
	}
	if err == nil {
		return nil // configure has a better word for the directory of 'cluster init'
	}
	for _, pattern := range overwritten {
		if found, _ := fs.Glob(os.DirFS(string(l)), pattern); len(found) > 0 { // it fails only for a bad pattern
			return foreign(l.path(found[0]))
		}
	}
	return nil
}
