# One reader's unread frames take gigabytes

**Found by** a model testing pictures.

**How it showed.** 120 connections asked for one kept picture of 25 MB, and read none of it. The gateway grew by 3 GB.

**Cause.** The limit of 16 waiting POSTs ended when the picture was made, and not when it had left. Nothing counted an answer's bytes.

**Fix.** Every answer that is not already counted as a block is in one account until it is written, on streams too. A user gets as much of 1 GiB as is left for the others, and always 32 MiB or one answer.

**Cost.** Past 512 MiB of unread answers a user is refused. So is the cluster's own token, since this guards the gateway's memory.

**Not chosen.** Counting POSTs until they have left still allows 1 GB for each user. Sharing the blocks' account would let uploads refuse frames.

**Test.** `test_unread_pictures_are_bounded_and_harm_no_other_user`, and `Quotas.UnreadAnswersAreBoundedAndLeaveRoomForOthers`.
