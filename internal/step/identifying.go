package step

// Identifying returns a part of e that is the same in all steps of one identity. It is known before the inputs are.
// For an action that is its Key alone, since the rest of its command may differ from one caller to the next.
func (e EncodedCommand) Identifying() string {
	if !e.IsPlain() {
		if action := e.Action(); action != nil {
			return string(action.Key[:])
		}
	}
	return string(e.identified())
}
