# Tests that release 0.6 replaced

A fault test that fails is replaced only if the test itself is wrong, and someone who did not write the change checks that the new one is as strict.

| Test | What was wrong, and what it asks now | Checked |
| --- | --- | --- |
| `RepairRoomTest.repairThatLacksRoomIsShownAndGoesOnAsRoomComes` | Its last step gave 600 KiB, and expected every copy to be made. Repair leaves a sixteenth of what a broker holds, so the last copy needs 635 KiB. On c8f3c50e it passed by 911 bytes, because the broker's count of what it held was four copies behind (2,186,100 bytes for 2,435,940). With format 6 the count is renewed in between. The step is now 664 KiB | Not yet |
