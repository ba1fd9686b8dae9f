"""Arrays give the same result however they lie in memory, and results are the caller's own."""

import gc
import itertools

import numpy as np
import pytest

import retune


def echo(element, shape):
    program = retune.Program()
    token = retune.Token(element, tuple(zip("ab", shape[1:3], strict=True)))
    program.output("y", program.stage("decimate", program.input("x", str(token)), by=1))
    return program


def layouts(array):
    for order in itertools.permutations(range(array.ndim)):
        yield np.ascontiguousarray(array.transpose(order)).transpose(np.argsort(order))
    yield from (array[::-1], array[::3], array[:, ::2], array[:, :, 1:4], array[:, 5:6, 2:3], array[:0, ::2])
    yield np.broadcast_to(array[:, :1], array.shape)
    records = np.zeros(array.shape, [("flag", "u1"), ("value", array.dtype)])
    records["value"] = array
    yield records["value"]
    yield np.asfortranarray(array.astype(array.dtype.newbyteorder()))


@pytest.mark.parametrize("element", ["u8", "ci8", "ci16", "f32", "cf32", "cf64"])
def test_every_layout_gives_the_same_tokens(element):
    token = retune.Token(element, (("a", 37), ("b", 9)))
    array = np.random.default_rng(0).integers(0, 100, (1000, *token.shape)).astype(token.dtype)
    for view in layouts(array):
        np.testing.assert_array_equal(echo(element, view.shape).run(x=view)["y"], view)


def test_a_result_can_be_changed_and_outlives_its_program():
    array = np.arange(3 << 20, dtype=np.float32).reshape(-1, 32, 32)
    first, second = (echo("f32", array.shape).run(x=array)["y"][1:] for _ in range(2))
    gc.collect()
    first += 1
    np.testing.assert_array_equal(first, array[1:] + 1)
    np.testing.assert_array_equal(second, array[1:])
