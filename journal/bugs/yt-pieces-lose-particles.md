# yt's particles on faces were lost between pieces

- **Found by.** A model testing the core.
- **How it showed.** A lattice in a box of 67.77 lost 6% of its mass, and its frames were refused for their margins.
- **Cause.** Each piece is a grid of yt's with its own corner. That corner's rounding chose the cell of a particle on a face, so each of two pieces could leave it to the other.
- **Fix.** Before yt deposits them, particles within 1e-9 cells of a face are moved that far above it.
- **Cost.** Such a particle can lie one cell from where yt's grid of the whole box puts it. Datasets that were loaded before must be loaded again.
- **Test.** `test_yt.py`: `test_particles_on_faces_are_deposited_alike_by_every_piece`.
