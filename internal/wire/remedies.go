package wire

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// ToRule converts from the wire.
func ToRule(rule *QuarantineRule) step.Rule {
	converted := step.Rule{Index: rule.GetIndex(), Steps: ToDigests(rule.GetSteps()), Builder: rule.GetBuilder()}
	slices.SortFunc(converted.Steps, step.ID.Compare)
	converted.Steps = slices.Compact(converted.Steps)
	if rule.Since != nil {
		converted.Since = time.UnixMicro(rule.GetSince())
	}
	if rule.Until != nil {
		converted.Until = time.UnixMicro(rule.GetUntil())
	}
	if rule.Epoch != nil {
		converted.Epoch, converted.Break = time.UnixMicro(rule.GetEpoch()), rule.GetBreak()
	}
	return converted
}
