package shard

// WakeNoted is WakeAll for the groups that have away notes.
func (sh *Shard) WakeNoted() {
	for _, rep := range sh.replicas.All() {
		if rep.replica.HasNotes() {
			sh.replicas.rouse(rep)
		}
	}
}
