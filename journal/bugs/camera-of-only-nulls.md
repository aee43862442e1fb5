# A camera of only `"zoom": null` was refused

- **Found by.** It was a known issue. The developer of its fix, a model, found the second form.
- **How it showed.** The gateway asked for the keys of a camera in full, though a null elsewhere means the usual value. So it did if `changes` took an orbit's last setting away with a null.
- **Cause.** An orbit was known by a setting that has a value.
- **Fix.** If all values are null, the keys tell. A changed orbit is written out with all its settings. An empty camera is still refused.
- **Test.** `ANullSettingOfAnOrbitIsTheUsualOne`.
