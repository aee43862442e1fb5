# Every page of a proxy's host could read the stored token

- **Found by.** A model testing the manual.
- **How it showed.** Behind a proxy such as JupyterHub's, other users' pages share the viewer's origin, and so its local
  storage.
- **Cause.** The token was stored wherever the page was served.
- **Fix.** Under a path the token stays in memory, and one that an earlier release stored is removed. Session storage
  and cookies with a path would not do: a page of the same origin can read those too. Tabs hear of a sign-out by a
  broadcast.
- **Cost.** Under a path, a reload or a new tab asks for the token again. A hostile page of the same origin can still
  script a viewer that it has opened, which only a host name of its own prevents.
- **Test.** `tests/cluster/test_viewer_changes.py`.
