# Other fields

## Thin shells took doubles

Shells of ±3% cost 5 to 40 times as much as shells of ±15%, since the rule for doubles took every ray to linger at the foot of a shell for all of its length. The kernel now sums that for each ray.
