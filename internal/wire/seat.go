package wire

// EpochKey names, in the metadata of a builder's call of Work, the epoch of its BuilderSeat.
const EpochKey = "quarry-epoch"

// CellsProtocol is the first with which a farm can be divided.
const CellsProtocol = 10
