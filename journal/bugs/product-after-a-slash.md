# Units with a product after a slash were converted upside down

- **Found by.** A model testing the clients and file formats.
- **How it showed.** 1 Jy/beam.km/s was saved as 0.001 Jy/beam.m/s.
- **Cause.** astropy reads `a/b*c` as `a/(b*c)`.
- **Fix.** Writers mean either, as `W/m.K` shows, so no factor is known and the conversion is refused.
- **Test.** `test_a_product_after_a_slash_is_not_converted`.
