package auth

import (
	"encoding/json"
	"testing"
)

func TestAChangeOfQuotaAloneIsInAnIncrementalBackup(t *testing.T) {
	quota := Quota{Batch: true, Operations: 5, WriteMiB: 1}
	old := &Rules{Users: map[string]User{"ann": {}}}
	next := &Rules{Users: map[string]User{"ann": {Quota: quota}}}
	var saved Difference
	text, err := json.Marshal(next.Since(old))
	if err != nil || json.Unmarshal(text, &saved) != nil {
		t.Fatal(string(text), err)
	}
	if between := old.Surviving(next); len(between.Since(old).Users) > 0 {
		t.Errorf("a later quota counts as a revocation: %+v", between)
	}
	old.Apply(&saved)
	restored := new(Rules).clone()
	if _, err := Import(old)(restored); err != nil || restored.Users["ann"].Quota != quota {
		t.Errorf("%+v was restored: %v", restored.Users, err)
	}
}
