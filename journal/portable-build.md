# One file for any Linux

The program needed glibc 2.35 and a dozen of Debian 12's shared libraries. So it started neither on older systems nor on Debian 13, and people who lend machines cannot choose theirs.

| option | result |
|---|---|
| A second build with conda-forge's compiler, against glibc 2.28 | Not built. Its Highway is a shared library too (1.1, 1.2 and 1.4 were unpacked), so the result would be a folder and not a file. Another compiler and Highway would also make "the same bits" a thing to test. |
| A second build, static, with fmt and spdlog as headers | Not built. It compiles everything again, about 4,000 core-seconds, so CI would either pay that or not test it. |
| **A second link of the same objects, static** | Chosen. It takes seconds, so every run of the tests checks it. The file has 30 MB. |

The first guess was that `-static` would do. But Debian has no static Highway, fmt, spdlog or toml++, and its static xxHash lacks the choice of vector code.
`src/tools/portable` supplies those. The last three are compiled once from their own headers. Of Highway the program calls two functions, and of xxHash's dispatcher two.
So the portable file hashes with AVX2 where the ordinary one would use AVX-512. That cost has not been measured, since this machine has no AVX-512.

A static glibc still loads the machine's plug-ins for name look-ups, which would bring in a second glibc. The program restricts itself to the two that are built in.

Three holders of this build ran as user 1234, in roots of Debian 11.11 and 13.8 and in an empty one, on one kernel. They joined a cluster of the ordinary build, took 8 blocks,
and drew a frame that passed `dlvr verify`.

One link line named `pugixml`, which CMake took for its target of that name, and so linked the shared library into a "static" file. `test_it_loads_no_library` caught it.
