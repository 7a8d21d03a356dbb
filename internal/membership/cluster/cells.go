package cluster

import (
	"fmt"
	"strconv"
)

// MaxCells bounds the number of cells that an admin may fix. Every two cells have a stream.
const MaxCells = 64

// CheckCells takes a number of cells, or 0 for as many as suit the farm.
func CheckCells(cells int) error {
	if cells < 0 || cells > MaxCells {
		return badCells(strconv.Itoa(cells))
	}
	return nil
}

// ParseCells reads a number of cells, or "auto", for which it returns 0.
func ParseCells(text string) (int, error) {
	if text == "auto" {
		return 0, nil
	}
	cells, err := strconv.Atoi(text)
	if err != nil || cells < 1 || cells > MaxCells {
		return 0, badCells(text)
	}
	return cells, nil
}

func badCells(text string) error {
	return fmt.Errorf("the number of cells must be from 1 to %d, or auto, and not %q", MaxCells, text)
}
