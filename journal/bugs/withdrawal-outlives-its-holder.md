# A withdrawal touched its holder's memory after the end

**Found by** the address sanitizer, on a busy machine.

**How it showed.** `PassingTest.VoxelsThatAreNotTheWritersAreNotTaken` failed once, with a use after free as its node ended.

**Cause.** A coroutine cleaned up in a destructor. One that is still suspended is destroyed with the loop, after the object that it cleans.

**Fix.** It cleans up in plain code, which a destroyed coroutine never runs.

**Test.** That one, under the sanitizer, if the loader's connection closes just before the end. No test forces that moment.
