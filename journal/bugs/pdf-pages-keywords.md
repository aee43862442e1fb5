# Setting the keywords of a `PdfPages` erased its manifests

- **Found by.** A tester, a model.
- **How it showed.** After `pages.infodict()["Keywords"] = ...`, which Matplotlib's own example does last, `load_manifests` found none. Keywords that were set first had the manifests added to them.
- **Cause.** The manifests were kept in that entry, which is the user's to set until the file is closed.
- **Fix.** They have an entry of their own, `DlvrManifests`. `load_manifests` finds them anywhere in a file, so earlier files still work.
- **Test.** `test_figures.py`: `test_the_keywords_of_a_pdf_of_several_pages_are_its_users`.
