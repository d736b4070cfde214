# Typing `yes` could give up a node that the plan had not named

**Fixed.**

**Who found it.** A model testing the operator's tools, by reading.

**How it showed.** A plan named no lost node, as that of a second run with `--allow-empty` does. A node that fell silent while the operator read it would have been removed for good.

**The cause.** `yes` sent the plan's list back, and an empty list means every silent member.

**The fix.** The request then says `none_lost`, and a silent member refuses it. A node on an older build refuses that field; use `--yes` there.

**Tests.** `admin.TestConfirmingAPlanThatLosesNoNodeAsksToLoseNone` and `recovery.TestAConfirmedPlanGivesUpNoNodeThatHasSinceFallenSilent`.
