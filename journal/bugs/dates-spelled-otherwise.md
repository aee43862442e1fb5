# An append was refused over the spelling of equal units of time

- **Found by.** The clients' tester, a model.
- **How it showed.** An xarray array with dates could not be appended to a dataset of `dlvr ingest`: "hours since
  2020-01-01 00:00:00" against "hours since 2020-01-01".
- **Cause.** xarray respells the units when it encodes dates, and the gateway compared the texts.
- **Fix.** The gateway compares the unit and the date's numbers, in an append and in a repeated `PUT`. The dataset keeps
  its spelling. Keeping the file's spelling in Python would not do, since xarray writes files in both.
- **Test.** `test_appending.py`: `test_units_of_dates_may_be_spelled_otherwise`.
- **Second form.** The files of one command were still compared as text. Both loaders now compare them by the gateway's rule:
  `test_the_files_of_one_call_may_spell_their_dates_otherwise`.
- **Left.** Other time zones, and units with no date such as `s` and `seconds`, are compared as text. Those refusals name the two spellings.
