package admission

// MayRetry is Gate.MayRetry, for handlers that have no gate yet.
func (c *Controller) MayRetry(bytes int) bool { return c.gate.MayRetry(bytes) }

// MayOutrun is Gate.Bulk, for handlers that have no gate yet.
func (c *Controller) MayOutrun(bytes int) bool { return c.gate.Bulk(bytes, Wait{}) == Admit }
