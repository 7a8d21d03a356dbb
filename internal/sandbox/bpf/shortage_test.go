package bpf

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyALastingShortageRefusesARow(t *testing.T) {
	for _, c := range []struct {
		refusal error
		lasts   time.Duration
		want    error
	}{{unix.ENOMEM, time.Second, nil}, {unix.ENOMEM, time.Minute, unix.ENOMEM}, {unix.E2BIG, time.Nanosecond, unix.E2BIG}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := outlastShortage(func() error {
				if time.Since(began) < c.lasts {
					return fmt.Errorf("update: %w", c.refusal)
				}
				return nil
			})
			if !errors.Is(err, c.want) {
				t.Errorf("%v for %v gave %v", c.refusal, c.lasts, err)
			}
		})
	}
}
