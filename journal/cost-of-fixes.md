# What the fixes cost in speed

Each of [the bugs](bugs/README.md) says what its own fix costs. This page times them together, on the main job with no drift, flat out:

```
retune bench scenarios/main.toml --seed 9401 --undisturbed --rate flat-out --warm-up 5 --hold 20 [--in-memory]
```

The machine was an EPYC of 32 virtual cores without AVX-512. Nothing else ran on it, but its host had other tenants. The two commits ran in turn, three times each,
and every output matched. The figures are MB/s, in the order of the runs.

| data folders | later commit | a789985 | later | ratio of the medians |
|---|---|---|---|--:|
| in memory | 0084f2b | 1,604; 1,842; 1,768 | 1,825; 1,725; 1,711 | 0.98 |
| on disk | 0084f2b | 1,668; 1,852; 1,745 | 1,728; 1,849; 1,577 | 0.99 |
| in memory | 70e60da | 1,815; 1,762; 1,825 | 1,849; 1,762; 1,839 | 1.01 |
| on disk | 70e60da | 1,728; 1,674; 1,742 | 1,879; 1,731; 1,789 | 1.03 |
| on disk | abf3520 | 1,547; 1,859; 1,648 | 1,738; 1,758; 1,866 | 1.07 |

The differences are within the spread of the runs. So a cost of a few percent is possible, and none was shown. The sustained rate under drift was not measured again,
nor was a source that has only the right to feed, which takes [one more round trip for each block](bugs/A22-two-faced-source.md).

An earlier sitting timed 6ced563, which has most fixes of groups A and B, on a noisier host:

| data folders | a789985 | 6ced563 | ratio of the medians |
|---|---|---|--:|
| in memory | 1,731; 1,463; 1,882 | 1,423; 1,627; 1,903 | 0.94 |
| on disk | 1,718; 1,325; 2,003 | 1,221; 1,436; 1,862 | 0.84 |

In its last pair, the only quiet one, the ratios were 1.01 and 0.93.
