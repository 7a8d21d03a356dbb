package step

// ReadSetName is the name, in a generator's sample, of the list of files that it reads. No recipe can have it.
const ReadSetName = "/habit" // the earlier word for it, which 0.9 knows
