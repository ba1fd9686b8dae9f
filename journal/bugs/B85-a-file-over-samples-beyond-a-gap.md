# B85: A file that followed a killed feed lost the samples that lay on its strays

## Who found it

`test_the_flags_of_padding_follow_those_that_a_killed_feed_has_left` failed by chance at 69461e10.

## How it showed, and its cause

A block that is sent on credit overtakes earlier ones that wait for grants. So a killed feed can leave *strays*, which are blocks beyond a gap. With nodes 0.3 s away and 20 to 100 frames a second, 4 of 24 kills did.
The nodes' fence was sound: those blocks had arrived before the next source opened, and it knew of them.

A feed of another file filled the gap, and was then refused for "other bytes". It had recorded itself as unfinished. So its repeat, which that message advises, went on beyond the strays and took them for its own samples. In one run the third try succeeded, and 9 of the 500 frames were not those of the file. That breaks P15.

## Fix

`feed` compares a file with the strays before it records or sends anything. Its refusal names the gap.

To drop the strays would break P26, since nodes may have computed from them. To pad the gap unasked would break P68.

## Tests

[test_beyond_a_gap.py](../../tests/ingest/test_beyond_a_gap.py). Two tests that assumed that a kill leaves no gap [now pad it](../tests-and-chance.md).

## Cost

Whoever abandons an interrupted file may have to pad its gaps.
