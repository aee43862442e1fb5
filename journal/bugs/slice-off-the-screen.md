# A slice's labels were cut, and the slice lay off the screen

- **Found by.** A model testing the viewer.
- **How it showed.** Near -3e21 the labels lost their sign and first digit. After a change of axis with Position at its
  end, part of the slice was out of sight.
- **Cause.** The ruler had a fixed margin and gap. One point serves as position and centre, so the old position became
  the new centre.
- **Fix.** The margin and the gap follow the labels' widths. A change of axis moves the centre just far enough, and
  remembers the position for the way back.
- **Cost.** None.
- **Test.** `tests/cluster/test_viewer_changes.py`.
