# Deleting one field parted the others of its family

**Found by** a model testing the storage.

**How it showed.** `vx` lay beside `temperature`, which was moved beside `density` and then deleted. After the next repair `vx` and `density` lay apart, and the status was calm.

**Cause.** The only tie between them was in the deleted record.

**Fix.** Before a deletion, the datasets that are tied through it get ties of their own.

**Test.** `test_keeping.py::test_fields_stay_together_when_the_one_between_them_is_deleted`.
