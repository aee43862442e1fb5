# A PDF that was saved through `PdfPages` had no manifests

- **Found by.** The clients' tester, a model.
- **Cause.** Matplotlib ignores a page's metadata.
- **Fix.** Each page's manifests are added to those of the file, and `load_manifests` gives all.
- **Test.** `test_figures.py`: `test_a_pdf_of_several_pages_keeps_the_manifests_of_all`.
