# The caveats that weaken a promise

[The list of promises](../checks/outside/PROMISES.md) rules that some caveats of d8f0b98b count as bugs. This page says where each went. [The index of bugs](bugs/README.md) says which are still open.

| caveats | bugs |
|---|---|
| K11, K15, K94 | E11, E13, E18, C25, G8, G13 |
| K17, K85 | C29, C34 |
| K24, K77 | B48, B49, B75 |
| K28 | A61 |
| K42, K101, K102 | F10, G1 |
| K51, K121 | A95 |
| K52 | A106 |
| K54 | B45 |
| K59 | F50 |
| K60 | C110 |
| K63 | F41 |
| K65, K87 | C80, F34 |
| K66, K96 | E19, E22, F43 |
| K68, K69, K71 | A58, A64, A81, A94 |
| K72 to K76 | A63, A65, A67, A70 |
| K78, K89 | C59, C60 |
| K79 | B57 |
| K80 to K82 | B61, A71, A72 |
| K83, K84, K86 | C26, C54, C66 |
| K88, K109 | C74, C75 |
| K103 | F51 |
| K104, K105 | C46, C57 |
| K110 | F46 |
| K112 to K114 | D23, D24, D26 |

- **K70** is gone: by default, a salvage file grows while its disk has room.
- **K139** cannot show until the cluster version has been raised twice.
- **K55 is beyond any design.** A source that reaches one host and no controller cannot tell a dead host from one that is cut off and still in service. If it goes on, it acknowledges blocks on one host, against P107. So it waits.

## With no bug of their own

None of these has been staged since d8f0b98b, so each still counts as a breach.

| caveat | what it admits |
|---|---|
| K62 | An heir overtakes a slow owner only if both plans fuse the state alike. |
| K99 | The tuner can blame sound links. |
