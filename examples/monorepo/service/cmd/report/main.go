// Report reads numbers, and prints a summary of them as JSON.
package main

import (
	"fmt"

	"example.com/service/gaps"
)

func main() {
	var numbers []int
	for {
		var n int
		if _, err := fmt.Scan(&n); err != nil {
			break
		}
		numbers = append(numbers, n)
	}
	fmt.Printf("{\"count\": %d, \"widest\": %d}\n", len(numbers), gaps.Widest(numbers))
}
