package host

// HideNames is that of the shard.
func (h *Host) HideNames(nth, limit int) (next int) {
	return h.shard.HideNames(nth, limit, h.router.Directory.Lookup)
}
