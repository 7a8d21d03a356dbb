package wire

// EpochKey names, in the metadata of a builder's call of Work, the epoch of its BuilderSeat.
const EpochKey = "quarry-epoch"
