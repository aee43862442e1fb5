# The automatic look was black for a tiny dense core, and opaque at zero

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** A density of 1e4 to 3e14 got the range 2.6e8 to 2.6e14.
- **Cause.** Percentiles that spanned under a millionth of the whole range were taken for a uniform field, and opacities
  took no account of where zero lay.
- **Fix.** The range follows the percentiles, and every automatic opacity is clear at zero.
- **Test.** `Shorthand.ATinyDenseCoreDoesNotSetTheRange` and `Shorthand.ZeroIsClearUnderEveryAutomaticOpacity`.
