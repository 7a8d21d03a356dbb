package scheduler

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// userSearchPatience bounds the search of past builds for a user's name.
const userSearchPatience = time.Second

// checkName refuses a group's grant if a builder outside the group has its name.
func (t *term) checkName(ctx context.Context, grant trust.Grant) error {
	question := message.FarmQuestion{Topic: message.Name, Builder: grant.Name, Group: string(grant.Group)}
	reply, err := t.askFarm(ctx, question)
	if reply.NameTaken {
		return errNameTaken(grant)
	}
	return err
}

func errNameTaken(grant trust.Grant) error {
	return status.Errorf(codes.PermissionDenied,
		"%s is a builder outside the group %q: join under another name, or have that builder removed",
		grant.Name, grant.Group)
}

// hasHeardOf reports whether the leader can tell that a name is in use. A file may have been issued without it.
func (t *term) hasHeardOf(ctx context.Context, name string) bool {
	state := t.ledger.State()
	goesBy := func(b *wire.BuilderSeen) bool { return b.GetName() == name || b.GetAdmittedAs() == name }
	if t.gate.HasMet(name) || slices.Contains(t.roster.Members().Retired, name) ||
		slices.ContainsFunc(state.Builders(), goesBy) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, userSearchPatience)
	defer cancel()
	found := errors.New("found")
	return errors.Is(state.EachBuild(func(build *wire.Build) error {
		if string(build.GetRequest().GetUser()) == name {
			return found
		}
		return ctx.Err()
	}), found)
}
