# One simulation of all features together

## The problem

About 3,600 tests passed in 0.4, and independent tests then found 161 bugs in it. Most need two features, or a feature and an operator's command. The main simulation has
no kept topics, and its faults last six seconds. `ArchiveModelTest` reads only at the end, with new readers. [The manual](../docs/testing.md#all-features-together) says what `ProductSimulation` does instead.

## How it knows what may be gone

| Option | Verdict |
| --- | --- |
| Work out what each topic should have from the settings alone | Not tried. Retention may be late by any amount, so this cannot tell whether a notice of a loss is true |
| Take the root's floors as the truth | Not tried. It would pass every bug that raises a floor wrongly |
| Both, in two steps | Chosen. Each floor and start that the root sets is held against the operator's own record of settings and commands. Readers are then held against those floors, exactly |

An acknowledgement can arrive long after its message was read or hidden. So each check notes what it needs, and runs when the round's publishes all have outcomes.

The root's invariants are in the tests, behind one hook, `Root.inspect`. A `verify()` in each part could not check the main one: a topic's files have gaps wherever it had no message, and only the list of all messages says whether a gap is empty.
