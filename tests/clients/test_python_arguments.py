"""A value that Python puts into a program keeps its meaning, also when the program is saved, or else is refused."""

import numpy as np
import pytest

import retune

GAINS = np.array([1 + 2j, 3 + 4j, 5 + 6j, 7 + 8j], np.complex64)


def gain(token, gains):
    program = retune.Program()
    program.output("out", program.stage("gain", program.input("x", token), gains=gains))
    return program


def initial(token, values):
    program = retune.Program()
    program.output("out", program.stage("copy", program.input("x", token).delayed(2, values)))
    return program


def saved(program, folder):
    program.save(folder / "saved.toml")
    return retune.Program.load(folder / "saved.toml")


@pytest.mark.parametrize(
    "program",
    [gain("cf32[antenna=4, pol=2]", GAINS), gain("f32[ear=2]", 1 + 2j), initial("f32", 3 + 5j)],
    ids=["an_axis_is_missing", "a_real_table", "a_real_stream"],
)
def test_a_complex_number_is_not_taken_for_two_real_ones(program):
    with pytest.raises(retune.ProgramError):
        program.describe()


@pytest.mark.parametrize("token, gains", [("cf32[pol=2]", 1j), ("cf32[antenna=2, pol=2]", GAINS.reshape(2, 2))])
def test_complex_gains_keep_their_values(tmp_path, token, gains):
    for program in [gain(token, gains), saved(gain(token, gains), tmp_path)]:
        assert np.all(program.table("gain.gains") == gains)


@pytest.mark.parametrize("token, values", [("cf32", [3, 5]), ("f32", [3, 5]), ("cf32", 3 + 5j), ("cf32", [3j, 5])])
def test_initial_tokens_keep_their_values(tmp_path, token, values):
    for program in [initial(token, values), saved(initial(token, values), tmp_path)]:
        assert np.all(program.run(x=[0.0])["out"][:2] == values)


def test_a_parameter_may_be_set_to_complex_numbers(tmp_path):
    text = 'parameters.g = [0, 0]\ninputs.x = "cf32[pol=2]"\nstages.gain = { from = "x", gains = "g" }\noutputs.out = "gain"'
    (tmp_path / "gain.toml").write_text(text)
    program = retune.Program.load(tmp_path / "gain.toml", g=[1j, 2])
    assert program.table("gain.gains").tolist() == saved(program, tmp_path).table("gain.gains").tolist() == [1j, 2]


def test_a_table_whose_list_gave_its_length_is_saved_with_other_contents(tmp_path):
    program = retune.Program()
    program.output("out", program.stage("fir", program.input("x", "f32"), coefficients=[1.0, 2.0, 3.0]))
    program.set_table("fir.coefficients", [3, 2, 0.1])
    assert np.array_equal(saved(program, tmp_path).table("fir.coefficients"), program.table("fir.coefficients"))
