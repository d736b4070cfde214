package prefetch

//go:noescape
func load(regions []Region)
