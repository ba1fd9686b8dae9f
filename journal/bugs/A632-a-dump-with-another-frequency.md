# A632: A dump of an input with no band had the first input's frequency

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

The manual says that such an input has no frequencies, and its beams had none. The dump fell back on the program's `frequency`.

## Fix

`Graph::is_tuned` is the one rule, for beams, dumps and the trigger. A DADA dump is refused, and the trigger writes `.npy`.

## Tests

`test_an_input_with_no_band_is_not_dumped_with_the_frequency_of_the_first` in [test_true_labels.py](../../tests/formats/test_true_labels.py)

## Cost

Such a dump needs `-o FILE.npy`.
