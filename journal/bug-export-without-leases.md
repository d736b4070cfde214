# `doubt export` left out leases

**Fixed.**

**Who found it.** A model testing the operator's tools, by reading.

**How it showed.** A withheld put had no lease in the export, so a key that was repaired from it would never expire. A put with `ignore_value` was missing altogether.

**The cause.** The export had values alone, and such a put changes no value.

**The fix.** Lines have `lease` and `ignore_lease`. A put with `ignore_value` has a kind of its own, `withheld-touch`, so that a script which replays puts does not empty the value. It costs nothing.

**Test.** `admin.TestAnExportHasWhatAWithheldPutDoesToALease`.
