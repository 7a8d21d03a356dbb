package wire

// Add adds other's times to t's.
func (t *Timing) Add(other *Timing) {
	t.Stage += other.GetStage()
	t.Run += other.GetRun()
	t.Seal += other.GetSeal()
	t.Store += other.GetStore()
}
