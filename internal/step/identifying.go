package step

// Identifying returns a part of e that is the same in all steps of one identity. It is known before the inputs are.
// For an action that is its Key alone, since the rest of its command may differ from one caller to the next.
// For a fetch it is the hash of what it downloads.
func (e EncodedCommand) Identifying() string {
	if !e.IsPlain() {
		if traits := e.traits(); traits.Action != nil {
			return string(traits.Action.Key[:])
		} else if traits.Fetch != nil {
			return traits.Fetch.Integrity.Sum
		}
	}
	return string(e.identified())
}
