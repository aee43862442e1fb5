# A command reports a refusal after it has deleted

**Found by** a model trying to break the gateways' fixes.

**How it showed.** One gateway deleted a dataset and was restarted before it answered. The other lacked the catalog, and the command reported only that.

**Cause.** The last gateway's refusal stood for all.

**Fix.** A refusal for want of the catalog counts only if no gateway was silent. Otherwise a change's outcome is unknown.

**Test.** `test_without_the_catalog.py`: `test_one_gateways_refusal_does_not_speak_for_a_silent_one`.
