package dashboard

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// idPrefixBytes tell a step from the others of its build.
const idPrefixBytes = 8

// shortID is a step's id as links and commands give it.
func shortID(id []byte) string { return fmt.Sprintf("sha256:%x", id[:min(len(id), idPrefixBytes)]) }

func stepOf(r *http.Request) stepName { return stepName{r.PathValue("id"), r.FormValue("step")} }

// A stepStage changes whenever the step's result may have. Resolving a step evaluates its build, so polls must not repeat it.
type stepStage struct {
	stepName
	log        logState
	buildEnded bool
}

type stepView struct {
	Build    string
	Step     string // as it was asked for
	Name     string
	State    string
	Detail   string
	ID       string
	Builder  string
	Entry    *step.Entry
	Failure  *failureView
	Command  string // that prints its log
	Run      string // its own command
	Why      *rerunView
	Attempts []*wire.FailedAttempt
	Reports  *reportsView
	Checked  bool // Entry is of the run that the build compares with
	Final    bool // the page will not change
}

func (v stepView) tabTitle() string { return name(v.Name) }

// nameOf takes the name that a link gives only if the step has it. Steps of one identity have one id and many names.
func (d *Dashboard) nameOf(found *wire.ResolvedStep, stage stepStage, given string) string {
	if given != "" && given != string(found.GetName()) {
		stage.step = given
		if named, err := d.ask.step(stage); err == nil && bytes.Equal(named.GetId(), found.GetId()) {
			return given
		}
	}
	return string(found.GetName())
}

func (d *Dashboard) step(r *http.Request, _ *health) (stepView, error) {
	asked := stepOf(r)
	build, err := d.stage(r)
	if err != nil {
		return stepView{}, err
	}
	log := d.follow(asked).now()
	view := stepView{Build: asked.build, Step: asked.step, Name: asked.step, Final: build.ended}
	stage := stepStage{asked, log, build.ended}
	found, err := d.ask.step(stage)
	if isBadInput(err) && !build.ended && !log.Ended {
		view.State, view.Detail = "not reached", "So far, "+reasonOf(err)
		return view, nil
	} else if err != nil {
		return view, err
	}
	view.Name, view.Run = d.nameOf(found, stage, r.FormValue("name")), commandOf(found)
	against := r.FormValue("against")
	if client.CheckID(against) != nil {
		against = ""
	}
	if found.GetHow() != "cached" || against != "" {
		view.Why = d.why(rerunQuestion{stage, against})
		view.Final = view.Final && !view.Why.Pending
	}
	view.ID, view.Entry = wire.ToDigest(found.GetId()).String(), wire.ToEntry(found.GetEntry())
	view.Command = "quarry logs " + found.GetBuild().GetId() + " " + cmp.Or(shellWord(asked.step), shortID(found.GetId()))
	view.Checked, view.Attempts = found.GetChecked(), found.GetFailedAttempts()
	view.Reports = d.reports(wire.ToRef(found.GetReports()))
	view.Final = view.Final && (view.Reports == nil || !view.Reports.Pending)
	switch view.Failure = d.failure(asked.build, wire.ToFailure(found.GetFailure())); {
	case view.Failure != nil:
		view.State, view.Builder = "failed", view.Failure.Builder
	case found.GetHow() == "unfinished" && build.ended:
		view.State, view.Detail, view.Entry = "stopped", "The build ended before this step did.", nil
	case found.GetHow() == "unfinished" && log.Builder != "" && !log.Waits && !log.Ended:
		view.State, view.Builder, view.Entry = "running", log.Builder, nil
	case found.GetHow() == "unfinished":
		view.State, view.Detail, view.Entry = "waiting", "It is not on a builder. The build's page says why.", nil
	case found.GetHow() == "cached" && view.Checked:
		view.State, view.Detail = "recorded", "The check ended, and no rerun of this step is known to have. This is the log of the first run."
	case found.GetHow() == "cached":
		view.State, view.Detail, view.Builder = "cached", "An earlier run exited with code 0, and this is its log.", view.Entry.Builder
	case view.Checked:
		view.State, view.Builder = "succeeded", found.GetRerun().GetBuilder()
		view.Detail = "It ran again, and gave the recorded result. Only the log of the first run is kept."
	default:
		view.State, view.Detail, view.Builder = "succeeded", "It exited with code 0.", view.Entry.Builder
	}
	if view.Failure == nil && view.Entry != nil && view.Entry.FailedRuns > 0 {
		view.Detail += fmt.Sprintf(" It is flaky: it first passed at attempt %d.", view.Entry.FailedRuns+1)
	}
	return view, nil
}

// shellWord returns text if any shell would pass it on as it is, and no command take it for a flag. Otherwise it returns "".
func shellWord(text string) string {
	const harmless = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_./:+-"
	if strings.Trim(text, harmless) != "" || strings.HasPrefix(text, "-") || len(text) > maxNameBytes {
		return ""
	}
	return text
}

// tail serves log.js.
func (d *Dashboard) tail(r *http.Request, _ *health) (logTail, error) {
	offset, _ := strconv.ParseInt(r.FormValue("from"), 10, 64) // or else from the start
	return d.follow(stepOf(r)).after(r.FormValue("stream"), offset), nil
}

// log serves what the cluster has of a step's output now, as plain text.
func (d *Dashboard) log(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	began := false
	printed := safe.Stream{Emit: func(text string) error {
		began = true
		_, err := io.WriteString(w, safe.Plain(text))
		return err
	}}
	asked, err := stepOf(r), d.health().err
	show := func(piece *wire.LogPiece) error {
		if note := piece.GetNote(); len(note) > 0 {
			_, _ = fmt.Fprintf(&printed, "[%s]\n", note) // the next write fails too
		}
		_, err := printed.Write(piece.GetData())
		return err
	}
	attempt, _ := strconv.ParseUint(r.FormValue("attempt"), 10, 32) // or else the last
	if err == nil && attempt > 0 {
		err = d.farm.LogOfAttempt(r.Context(), asked.build, asked.step, uint32(attempt), show)
	} else if err == nil {
		err = d.farm.Log(r.Context(), asked.build, asked.step, false, show)
	}
	if err = cmp.Or(err, printed.Close()); err != nil && !began {
		http.Error(w, reasonOf(err), statusOf(err))
	} else if err != nil {
		_, _ = fmt.Fprintf(w, "\n[Cut short: %s]\n", reasonOf(err)) // the browser may have gone
	}
}
