package fleet

// AdmittedAs returns the group whose credential last worked under a name, the name if it was no group's, or "".
func (f *Fleet[B, P]) AdmittedAs(name string) string {
	if b := f.builders[name]; b != nil {
		return b.admittedAs
	}
	return ""
}

// NoteAdmission sets what AdmittedAs returns, under later leaders too, for a builder that has connected.
func (f *Fleet[B, P]) NoteAdmission(name, as string) {
	if b := f.builders[name]; b != nil {
		if b.admittedAs = as; b.seen != nil {
			f.publish(b, b.seen.GetUp())
		}
	}
}
