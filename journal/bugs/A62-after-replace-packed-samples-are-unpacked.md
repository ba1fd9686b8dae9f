# A62: After `replace`, the first program still said what the samples were

## Who found it

An independent test of earlier leads, and one of the gateway, and one of file formats, and one of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

- `feed` took VDIF that a replacement unpacked wrongly in 82% of its samples. Gateways could not start again, stored frames of other widths, or found no link to each other. `expected_of` passed over all guests, and a replacement is one.
- A dump said 1400 MHz where the replacement's spectra said 800. `Client::stated` knew only the submitted program.
- A search that joined a run printed a `dm` of 1.43 for 18.0. The run overruled its default band in the labels, but its stages were built with the default.
- `digitisers.toml` could not be a guest, since a hidden axis had the name `byte`.

## Fix

`Graph::main_at` says which program runs at a position, and `Statements` and `expected_of` ask it. `Client::stated` is gone. [The decision](../main-program.md) has the rule.
A guest is built again with the values that overrule its defaults. The hidden axis has a name that no program can spell.

## Tests

[test_main_program.py](../../tests/guests/test_main_program.py), and [test_replaced_by_itself.py](../../tests/guests/test_replaced_by_itself.py) for every shipped program.

## Cost

A `.dada` dump across a change of frequency is refused. While a replacement is queued, `feed` first asks the nodes how far its slice has got. Speed was not measured.
