package datadir

import "errors"

const discardedName = "discarded"

// Previous returns where Begin puts the files of the identity that it replaces.
func (d *Dir) Previous() string { return d.at(previousName) }

// HasSetAside reports whether the directory has any keys' files besides those of its present identity.
func (d *Dir) HasSetAside() bool {
	return d.exists(d.Previous()) || d.exists(d.at(discardedName)) || d.exists(d.at(evidenceName))
}

// PreviousIdentity returns the identity that the previous files belong to, if there are any.
func (d *Dir) PreviousIdentity() (id Identity, found bool, err error) {
	if !d.exists(d.Previous()) {
		return Identity{}, false, nil
	}
	file, err := d.readIdentityIn(previousName)
	if err != nil {
		return Identity{}, true, errors.New("its " + identityName + " cannot be read")
	}
	return file.Identity, true, nil
}

// DiscardPrevious durably deletes the previous files, and what a crash has left of any earlier ones. They are renamed first,
// so that no crash leaves a previous/ that lacks its identity. It must not be called concurrently with Begin.
func (d *Dir) DiscardPrevious() error {
	discarded := d.at(discardedName)
	if err := d.files.RemoveAll(discarded); err != nil {
		return err
	}
	if d.exists(d.Previous()) {
		if err := d.rename(d.Previous(), discarded); err != nil {
			return err
		}
	}
	return errors.Join(d.files.RemoveAll(discarded), d.syncDir(d.path))
}
