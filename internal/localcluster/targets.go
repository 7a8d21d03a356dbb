package localcluster

import "github.com/quarrylabs/quarry/internal/membership/cluster"

// A targetGroup is an entry of a file for Prometheus's file_sd_configs.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// reserveMonitors fills addresses with free ones on loopback.
func (c *Cluster) reserveMonitors(addresses []string) error {
	for i := range addresses {
		reservation, err := cluster.Reserve("")
		if err != nil {
			return err
		}
		c.reservations = append(c.reservations, reservation)
		addresses[i] = reservation.Address()
	}
	return nil
}

func (l layout) writeTargets(nodes []Node) error {
	groups := make([]targetGroup, len(nodes))
	for i, node := range nodes {
		groups[i] = targetGroup{[]string{node.Monitor}, map[string]string{"instance": node.Name}}
	}
	return cluster.WriteFile(l.path("targets.json"), groups)
}
