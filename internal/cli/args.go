package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// exactly accepts one argument for each of names.
func exactly(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return fmt.Errorf("%s is missing", names[len(args)])
		case len(args) > len(names):
			return fmt.Errorf("unexpected argument %q", args[len(names)])
		}
		return nil
	}
}

// buildID accepts the id of a build.
func buildID(command *cobra.Command, args []string) error {
	if err := exactly("ID")(command, args); err != nil {
		return err
	}
	return client.CheckID(args[0])
}

// digestInto accepts a digest, and stores it.
func digestInto(digest *content.Digest, name string) cobra.PositionalArgs {
	return func(command *cobra.Command, args []string) (err error) {
		if err = exactly(name)(command, args); err == nil {
			*digest, err = content.ParseDigest(args[0])
		}
		return err
	}
}

// buildAndStep accepts the id of a build, and a step of it.
func buildAndStep(command *cobra.Command, args []string) error {
	if err := exactly("ID", "STEP")(command, args); err != nil {
		return err
	}
	return client.CheckID(args[0])
}

// oneOf accepts a flag that is unset, or has one of the choices.
func oneOf(flag, value string, choices ...string) error {
	if value == "" || slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, and must be one of: %s", flag, value, strings.Join(choices, ", "))
}

// A durationValue is a flag's duration, which may be given in days.
type durationValue time.Duration

func (d *durationValue) Type() string   { return "duration" }
func (d *durationValue) String() string { return time.Duration(*d).String() }

func (d *durationValue) Set(text string) error {
	duration, err := cluster.ParseDuration(text)
	if err != nil {
		return errors.New("it is not a time such as 30d, 36h or 90s")
	}
	*d = durationValue(duration)
	return nil
}

// A zoneValue is a flag that names a zone.
type zoneValue string

func (z *zoneValue) String() string { return string(*z) }
func (*zoneValue) Type() string     { return "name" }

func (z *zoneValue) Set(name string) error {
	*z = zoneValue(name)
	return checkZoneName(name)
}

func checkZoneName(name string) error {
	if name == "" {
		return errors.New("a zone's name cannot be empty")
	}
	return cluster.ValidateZone(name)
}

func addZoneFlag(command *cobra.Command, zone *string) {
	command.Flags().Var((*zoneValue)(zone), "zone", "the `name` of the node's zone")
}
