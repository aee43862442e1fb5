# Tests looked once at files and figures that were changing

**Found by** a developer, a model, who read the cluster tests for races. None has been seen to fail, and in none is the system at fault.

| test | cause | fix |
|---|---|---|
| `test_a_holder_has_nothing_to_act_as_a_user_with` | It listed a holder's files and then read them, while repair could rename a draft. | The holder is paused meanwhile. |
| `test_a_new_holder_takes_a_share_of_the_regions`, and the one before it | They waited for the right number of regions, and then counted again. A region that is being moved has two files. | They use the count that ended the wait. |
| Three tests in `test_saving.py` | They took a saved block's size from a figure that leaves out copies that are set aside. So is that of an upload that outlasts their `orphan_age_s` of 2 or 4, until the next audit. | They count those too. |
