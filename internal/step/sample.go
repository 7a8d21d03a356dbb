package step

// HabitName is the name, in a generator's sample, of the list of files that it reads. No recipe can have it.
const HabitName = "/habit"
