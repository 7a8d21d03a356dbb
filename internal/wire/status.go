package wire

// OtherImage is the problem of a NodeStatus whose builder still takes work: the steps that bring an image.
const OtherImage = "its system image is not the one that new builds use"
