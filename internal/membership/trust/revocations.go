package trust

import (
	"fmt"
	"maps"
)

// Revocations counts how often each name has been revoked. A credential of an earlier
// generation than its name's count is void, whatever its role. Counts only rise, so lists
// merge in any order, and no clock is involved.
type Revocations map[string]uint32

// Check returns an error if the grant has been revoked.
func (r Revocations) Check(grant Grant) error {
	if grant.Generation < r[grant.Name] {
		return fmt.Errorf("%s has been revoked: %s", grant.describe(), remedy)
	}
	return nil
}

// Merged returns the higher count of each name, and whether any is higher than in r. It leaves r as it is.
func (r Revocations) Merged(news Revocations) (merged Revocations, changed bool) {
	merged = r
	for name, count := range news {
		if count <= r[name] {
			continue
		}
		if !changed {
			merged, changed = Revocations{}, true
			maps.Copy(merged, r)
		}
		merged[name] = count
	}
	return merged, changed
}
