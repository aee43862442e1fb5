# The viewer showed a measurement under another dataset

- **Found by.** A model testing the viewer.
- **How it showed.** An expression's numbers stayed "Exact" after another dataset was chosen, and were then measured in
  its clip box and labelled in its units. An integral had only km³ for a unit. The share beyond the histogram was of an
  earlier range.
- **Cause.** With an expression, nothing tied the result to the dataset on show. The histogram was redrawn along
  whatever axis the colours had.
- **Fix.** The request pins the dataset on show, so the gateway refuses an expression of another grid, unit or time. The
  numbers go when the view or any input changes. Units come from the result, and the histogram keeps its axis.
- **Cost.** To measure an expression, one of its run's datasets must be on show.
- **Test.** `tests/cluster/test_viewer_results.py`.
