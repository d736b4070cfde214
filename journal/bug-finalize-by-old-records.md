# `finalize` went by the builds that nodes had run before

**Fixed.**

**Who found it.** A model testing upgrades saw the first half once. Reading showed the second.

**How it showed.** Just after the last node was ready on the new binary, `finalize` said that it had not been upgraded. Just after a node was put back on the old one, it would have gone ahead, and so stopped that node.

**The cause.** A node records its build a moment after it starts. `finalize` shook hands with every node, but used only whether it answered.

**The fix.** It goes by the handshakes, and gives the records up to 10 s to follow. Making `/readyz` wait for the record would have mended only the first half.

**Test.** `registry.TestFinalizingGoesByTheBuildsThatRun`.
