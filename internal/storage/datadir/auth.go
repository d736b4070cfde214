package datadir

const authName = "auth"

// Auth returns the copy of the users and roles that was last saved, or nil if there is no whole one.
func (d *Dir) Auth() []byte {
	body, _ := d.readChecked(d.at(currentName, authName))
	return body
}

// SaveAuth keeps a copy of the users and roles. It must not be called concurrently, or with Begin.
func (d *Dir) SaveAuth(body []byte) error { return d.writeChecked(d.at(currentName, authName), body) }
