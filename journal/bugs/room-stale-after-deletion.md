# Uploads were refused for 20 s after a deletion had freed the disks

**Found by** the storage tester, a model.

**How it showed.** Three empty, healthy holders, and a 503 for a block of 16 kB, through any gateway but the director.

**Cause.** A gateway refused by the room that it had last heard of. Only the director hears the answer to a drop.

**Fix.** In the 2 s before it refuses, a gateway asks the holders that seemed full again, twice a second.

**Cost.** Those calls, while uploads are being refused.

**Test.** `test_every_gateway_uses_the_room_that_a_deletion_has_freed`
