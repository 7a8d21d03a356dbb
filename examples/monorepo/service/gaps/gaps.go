// Package gaps measures the distances between numbers.
package gaps

// Widest returns the largest distance between neighbours in an ascending list.
func Widest(numbers []int) (widest int) {
	for i := 1; i < len(numbers); i++ {
		widest = max(widest, numbers[i]-numbers[i-1])
	}
	return widest
}
