package node

import "testing"

func TestEveryBuildNamesARelease(t *testing.T) {
	for module, want := range map[string]string{
		"(devel)":                            sourceRelease, // from an archive of the source
		sourceRelease:                        sourceRelease,
		"v0.0.0-20270108093325-376ec7100000": sourceRelease + "+376ec7100000",
		"v0.1.1-0.20270108093325-376ec7100000+dirty": sourceRelease + "+376ec7100000.dirty",
	} {
		if got := releaseOf(module); got != want {
			t.Errorf("the module version %s gives %s, and not %s", module, got, want)
		}
	}
}
