# What the fixes cost in speed

Each of [the bugs](bugs/README.md) says what its own fix costs. This page times them together, on the main job with no drift, flat out:

```
retune bench scenarios/main.toml --seed 9401 --undisturbed --rate flat-out --warm-up 5 --hold 20 [--in-memory]
```

The machine was an EPYC of 32 virtual cores without AVX-512. Nothing else ran on it, but its host had other tenants. The two commits ran in turn, three times each,
and every output matched. The figures are MB/s, in the order of the runs.

| data folders | a789985 | 6ced563 | ratio in each pair |
|---|---|---|---|
| in memory | 1,731; 1,463; 1,882 | 1,423; 1,627; 1,903 | 0.82; 1.11; 1.01 |
| on disk | 1,718; 1,325; 2,003 | 1,221; 1,436; 1,862 | 0.71; 1.08; 0.93 |

6ced563 has most fixes of groups A and B. The host's noise is larger than any difference. In the last pair, the only quiet one, the fixes cost nothing in memory and 7% on disk.
