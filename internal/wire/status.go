package wire

// OtherImage is the problem of a NodeStatus whose builder still takes work: the steps that bring an image.
const OtherImage = "its system image is not the one that new builds use"

// KeyTaken begins the refusal of a key whose build asked for something else.
const KeyTaken = "that key belongs to build"
