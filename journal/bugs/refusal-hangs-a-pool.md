# A refusal in a worker process hung its pool

- **Found by.** The clients' tester, a model.
- **How it showed.** `multiprocessing.Pool.map` never returned.
- **Cause.** `Refused` and `NotFullDetail` could not be unpickled, which ends the pool's thread for results.
- **Fix.** Both say how to rebuild them.
- **Test.** `python/tests/test_errors.py`.
