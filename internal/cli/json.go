package cli

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// These types are what --json prints. Other programs depend on their fields.

type buildJSON struct {
	ID            string         `json:"id,omitzero"`
	State         string         `json:"state"`
	Outputs       outputsJSON    `json:"outputs,omitzero"`
	Failure       *failureJSON   `json:"failure,omitzero"`
	LaterFailures []*failureJSON `json:"later_failures,omitempty"`
	RetryAfterS   int64          `json:"retry_after_s,omitzero"`
	URL           string         `json:"url,omitzero"`
}

// withPage adds the link to the build's page, if the client knows it.
func (b buildJSON) withPage(farm *client.Client) buildJSON {
	b.URL = farm.PageOf(b.ID)
	return b
}

type failureJSON struct {
	Name    step.FailureName `json:"name"`
	Step    string           `json:"step"`
	Message string           `json:"message"`
	Chain   []string         `json:"chain,omitempty"`
}

type outputsJSON map[string]outputJSON

type outputJSON struct {
	Digest     string `json:"digest"`
	Size       int64  `json:"size"`
	Kind       string `json:"kind"`
	Executable bool   `json:"executable"`
}

type stepJSON struct {
	Name     string      `json:"name"`
	Route    string      `json:"route,omitzero"`
	ID       string      `json:"id"`
	How      string      `json:"how"`
	Outputs  outputsJSON `json:"outputs"`
	Builder  string      `json:"builder,omitzero"`
	Started  string      `json:"started,omitzero"`
	Recorded string      `json:"recorded,omitzero"`
	Log      string      `json:"log,omitzero"`
	LogLost  bool        `json:"log_lost,omitzero"`
	Attempts int         `json:"attempts,omitzero"`
	Flaky    bool        `json:"flaky,omitzero"`

	Reports     outputsJSON `json:"reports,omitzero"`
	ReportsLost bool        `json:"reports_lost,omitzero"`

	ReportsUnavailable bool `json:"reports_unavailable,omitzero"`

	LostOutputs    outputsJSON `json:"lost_outputs,omitempty"`
	MaybeUnreached bool        `json:"maybe_unreached,omitzero"`
}

type entryJSON struct {
	ID      string      `json:"id"`
	Outputs outputsJSON `json:"outputs"`
}

type conflictJSON struct {
	ID       string      `json:"id"`
	Recorded outputsJSON `json:"recorded"`
	Rejected outputsJSON `json:"rejected"`

	RecordedBuilder string    `json:"recorded_builder"`
	RejectedBuilder string    `json:"rejected_builder"`
	Step            string    `json:"step,omitzero"`
	Build           string    `json:"build,omitzero"`
	Time            time.Time `json:"time,omitzero"`
}

type statusJSON struct {
	Leader     string     `json:"leader"`
	Nodes      []nodeJSON `json:"nodes"`
	Executions int64      `json:"executions"`
	BearsZone  *bool      `json:"bears_zone_loss,omitzero"`
	Bears      string     `json:"bears,omitzero"`
	Protocol   int32      `json:"protocol,omitzero"`
	FetchFrom  []string   `json:"fetch_from,omitzero"`
}

type nodeJSON struct {
	Name       string `json:"name"`
	Role       string `json:"role"`
	Zone       string `json:"zone,omitzero"`
	Version    string `json:"version,omitzero"`
	Protocol   int32  `json:"protocol,omitzero"`
	Up         bool   `json:"up"`
	Synced     bool   `json:"synced"`
	Cell       int32  `json:"cell,omitzero"`
	Slots      *int32 `json:"slots,omitzero"`
	Executions *int64 `json:"executions,omitzero"`
	Problem    string `json:"problem,omitzero"`
	State      string `json:"state,omitzero"`
}

// toBuildJSON describes an accepted build. result is nil until it has ended.
func toBuildJSON(id string, result *client.Result) buildJSON {
	switch {
	case result == nil:
		return buildJSON{ID: id, State: "accepted"}
	case result.Failure != nil:
		build := buildJSON{ID: id, State: "failed", Failure: toFailureJSON(result.Failure)}
		for _, later := range result.LaterFailures {
			build.LaterFailures = append(build.LaterFailures, toFailureJSON(later))
		}
		return build
	}
	return buildJSON{ID: id, State: "succeeded", Outputs: toOutputsJSON(result.Outputs)}
}

func toFailureJSON(f *step.Failure) *failureJSON {
	return &failureJSON{f.Name, f.Step, f.Message, f.Chain}
}

func toRefusalJSON(refusal *client.RefusedError) buildJSON {
	return buildJSON{State: "refused", RetryAfterS: int64(refusal.RetryAfter / time.Second)}
}

func toOutputsJSON(outputs []content.Entry) outputsJSON {
	byName := make(outputsJSON, len(outputs))
	for _, o := range outputs {
		byName[o.Name] = outputJSON{o.Digest.String(), o.Size, o.Kind.String(), o.Executable}
	}
	return byName
}

// timeLayout is RFC 3339 at a fixed width, so that times also sort as text.
const timeLayout = "2006-01-02T15:04:05.000000Z07:00"

func toStepJSON(s client.Step, lost map[content.Digest]bool, reports client.Reports) stepJSON {
	line := stepJSON{Name: s.Name, Route: s.Route, ID: s.ID.String(), How: s.How, Outputs: outputsJSON{}, MaybeUnreached: s.MaybeUnreached}
	if s.FailedRuns > 0 {
		line.Attempts, line.Flaky = s.FailedRuns+1, s.Flaky()
	}
	if listed, found := reports[s.Reports]; found {
		line.Reports = toOutputsJSON(listed)
	} else {
		line.ReportsLost = s.Reports != content.Ref{}
	}
	if entry := s.Entry; entry != nil {
		line.Outputs, line.LostOutputs, line.Builder = toOutputsJSON(entry.Outputs), outputsJSON{}, entry.Builder
		for _, output := range entry.Outputs {
			if lost[output.Digest] || slices.Contains(s.Lost, output.Name) {
				line.LostOutputs[output.Name] = line.Outputs[output.Name]
			}
		}
		line.Started, line.Recorded = entry.Started.UTC().Format(timeLayout), entry.Recorded.UTC().Format(timeLayout)
		log := entry.Log
		if lost[log.Digest] && s.LaterLog.Size > 0 {
			log = s.LaterLog
		}
		if line.LogLost = lost[log.Digest]; log.Size > 0 && !line.LogLost {
			line.Log = log.Digest.String()
		}
	}
	return line
}

func toStatusJSON(status *wire.ClusterStatus) statusJSON {
	summary := statusJSON{Leader: status.GetLeader(), Nodes: []nodeJSON{}, Bears: status.GetBears()}
	summary.FetchFrom = status.GetFetchFrom()
	if summary.Protocol = status.GetProtocol(); summary.Bears != "" {
		summary.BearsZone = new(status.GetBearsZone())
	}
	for _, n := range status.GetNodes() {
		node := nodeJSON{Name: n.GetName(), Role: n.GetRole(), Up: n.GetUp(), Synced: n.GetSynced(), Problem: n.GetProblem(), State: n.GetState()}
		node.Version, node.Protocol = n.GetVersion(), n.GetProtocol()
		if node.Zone = n.GetZone(); node.Role == string(trust.RoleBuilder) {
			node.Slots, node.Executions = new(n.GetSlots()), new(n.GetExecutions())
			node.Cell = n.GetCell()
			if node.Up {
				summary.Executions += n.GetExecutions()
			}
		}
		summary.Nodes = append(summary.Nodes, node)
	}
	return summary
}
