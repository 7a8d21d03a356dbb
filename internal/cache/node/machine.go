package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// machineSigns tell a machine from one that was started from an image of its disks. They outlast a restart, of a
// container too. Each is a digest, and one that cannot be read is empty.
type machineSigns struct {
	ID       string   `json:"id,omitzero"`       // the system's, which an image may keep
	Firmware string   `json:"firmware,omitzero"` // which only root can read
	Cards    []string `json:"cards,omitzero"`    // the addresses that its network cards came with
	// Path is that of the node's directory, which differs for an image that is mounted beside its original.
	Path string `json:"path,omitzero"`
}

func readMachineSigns(root, nodeDir string) machineSigns {
	read := func(path ...string) string {
		text, _ := os.ReadFile(filepath.Join(path...))
		return strings.TrimSpace(string(text))
	}
	digest := func(text string) string {
		if text != "" { // machine-id(5) asks that it is not stored as it is
			return content.Sum([]byte("quarry " + text)).Hex()
		}
		return ""
	}
	sign := func(path ...string) string { return digest(read(path...)) }
	signs := machineSigns{ID: sign(root, "etc/machine-id"), Firmware: sign(root, "sys/class/dmi/id/product_uuid")}
	nodeDir, _ = filepath.Abs(nodeDir)
	nodeDir, _ = filepath.EvalSymlinks(nodeDir) // "" after an error
	signs.Path = digest(nodeDir)
	devices, _ := filepath.Glob(filepath.Join(root, "sys/class/net/*/device")) // a virtual link has none
	for _, device := range devices {
		const permanent = "0"
		if card := filepath.Dir(device); read(card, "addr_assign_type") == permanent {
			signs.Cards = append(signs.Cards, sign(card, "address"))
		}
	}
	return signs
}

// differ goes only by the signs that both have. One card in common makes the cards agree.
func (m machineSigns) differ(other machineSigns) bool {
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	shared := slices.ContainsFunc(m.Cards, func(card string) bool { return slices.Contains(other.Cards, card) })
	return differ(m.ID, other.ID) || differ(m.Firmware, other.Firmware) || differ(m.Path, other.Path) ||
		len(m.Cards) > 0 && len(other.Cards) > 0 && !shared
}
