# B48: The loss of the controller's folder leaves all acknowledged input unreadable, with the defaults of `up`

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of clients' records, at d8f0b98b.

## How it showed, and its cause

### One old or empty folder of the controller ends the run (K24)

- **Kind:** lost data. **Breaks:** P10, P11. **Takes:** the loss of one folder, with the defaults of `retune up`.
- **What happens.** The nodes hold all 40,960 acknowledged tokens, and refuse the controller. None can be read. The old copy was only one `feed` old.
- **Repeats:** 4 of 4 for each kind of disk.
- **Cause.** `Embedded` in `controller/src/store/embedded.rs` is the only copy of the view. `protocol/src/agent/views.rs` can only refuse a store that has gone back.
- **Fix.** Have nodes store the view, and let a controller take the newest from them. At least give a command that saves the input from nodes' folders.
- **Test:** `test_record_losses.py::test_k24_acknowledged_input_survives_the_loss_of_the_controllers_folder`.

## Tests

- [test_k24_acknowledged_input_survives_the_loss_of_the_controllers_folder](../../checks/finds/record/test_record_losses.py)
