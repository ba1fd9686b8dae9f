# A600: A reader's tokens were followed back through another output's slice

## Who found it

An independent test of the mend of A261, before its release.

## How it showed

After a double loss the tokens of a connected reader went void, and the successor overwrote them.

## The cause

Its subscription was found by name alone.

## The fix

It is found by its name and its output.

## Tests

[test_unproven_ends.py](../../tests/storage/test_unproven_ends.py)

## Cost

None.
