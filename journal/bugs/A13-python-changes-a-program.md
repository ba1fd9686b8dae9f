# A13: Python silently changed a program

## Status

Fixed.

## How it showed, and the causes

Found by the review of a789985, in its parts on the clients and on computation.

- **Inputs swapped** when a program was saved or changed, if the first was a table and a later one was not. TOML puts plain values before tables. The first input is the clock.
- **Two functions of one name became one.** A stage's functions all go into one file, where they were kept by name.
- **A local constant was stale.** The copy of the scope that the decorator took hid the closure.
- **1e300 became `inf`** in an `f32` stream, with only NumPy's warning.

The second had siblings, which the new tests showed. One module's own `abs` replaced the built-in that another module meant. After `log = np.log10`,
a stage still took the natural logarithm. And a function that was wrapped with `functools.wraps` lost its wrapper.

## Fix

- If one input is written as a table, all are.
- Each name that a stage's functions use has one meaning in all of them, or `ProgramError` asks for another name. A built-in's name may not stand for
  something else that is not the author's own function or constant. A wrapped function is refused.
- The closure goes before the decorator's scope.
- A conversion that overflows raises `ValueError`. Infinities and NaNs that were given stay as they are.

## Tests

`tests/python/test_faithful_programs.py`, of whose twelve cases eleven failed before; the other is a control. `tests/clients/test_python_edges.py` has the order of inputs.

## Cost

Stages with such clashes are refused, and not kept apart by renaming.

## What was tried and failed

Nothing.

## Attacks

Three more silent changes were found. All are now refused, and the nine cases that were added to `test_faithful_programs.py` failed before.

- A default, as in `def f(v, k=K)`, took `K` as it was when the stage was used, or a global `K` in place of an enclosing function's. Python keeps the value from the `def`.
  Each default is now worked out again and compared with that value. The cost is that a helper's default cannot name a local of an enclosing function, unless its body does too.
- In `def f(v, K=K)` the constant did not travel, so the default took another module's `K`.
- `np.pi` was the built-in even if `np` was something else.

Nine more defaults were tried, among them lists that changed, functions and types. None gave a wrong answer. One whose item had gone, as in `k=K[0]`, raised a bare `IndexError`, and now gets the same refusal.

A name in an annotation still stands for what it is when the stage is used, as the guide says.
