"""Times the kernel of `fft` beside SciPy and FFTW: one core, single precision, out of place, in processor time.

    cargo build --release -p retune-stages --example fourier
    python bench/fft.py target/release/examples/fourier

It needs libfftw3f, such as that of Debian's libfftw3-single3. The three take turns, and each cell has the least and the
greatest of their rounds, in nanoseconds for each point.
"""

import argparse
import ctypes
import functools
import math
import statistics
import subprocess
import time
from collections.abc import Callable

import numpy as np
import scipy.fft

# Points, lines, and lines that lie side by side.
SHAPES = [(1 << bits, max(1, 4096 >> bits), 1) for bits in (4, 6, 10, 12, 14, 16, 18, 20, 22)]
SHAPES += [(1024, 1, 64), (1 << 16, 1, 2), (1 << 22, 1, 2)]
FORWARD, MEASURE = -1, 0


def nanoseconds(work: Callable[[], object], points: int) -> float:
    """As the example in Rust measures: the median of five stretches."""
    repeats, stretches = math.ceil((1 << 23) / points), []
    for _ in range(5):
        began = time.thread_time()
        for _ in range(repeats):
            work()
        stretches.append(time.thread_time() - began)
    return statistics.median(stretches) / repeats / points * 1e9


def aligned(shape: tuple[int, ...]) -> np.ndarray:
    room = np.zeros(8 * math.prod(shape) + 64, np.uint8)
    return room[-room.ctypes.data % 64 :][: len(room) - 64].view(np.complex64).reshape(shape)


def fftw_plan(fftw: ctypes.CDLL, x: np.ndarray, y: np.ndarray) -> Callable[[], object]:
    """Planning overwrites both arrays."""
    lines, points, beside = x.shape
    along = (ctypes.c_int * 3)(points, beside, beside)
    across = (ctypes.c_int * 6)(lines, points * beside, points * beside, beside, 1, 1)
    arrays = [ctypes.c_void_p(it.ctypes.data) for it in (x, y)]
    fftw.fftwf_plan_guru_dft.restype = ctypes.c_void_p
    plan = ctypes.c_void_p(fftw.fftwf_plan_guru_dft(1, along, 2, across, *arrays, FORWARD, MEASURE))
    return functools.partial(fftw.fftwf_execute, plan)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("example")
    parser.add_argument("--rounds", type=int, default=3)
    options, fftw = parser.parse_args(), ctypes.CDLL("libfftw3f.so.3")
    print(
        f"SciPy {scipy.__version__}, {ctypes.string_at(ctypes.addressof(ctypes.c_char.in_dll(fftw, 'fftwf_version')))!r}"
    )
    for points, lines, beside in SHAPES:
        x, y = aligned((lines, points, beside)), aligned((lines, points, beside))
        others = {"FFTW": fftw_plan(fftw, x, y), "SciPy": functools.partial(scipy.fft.fft, x, axis=1)}
        x.view(np.float32)[:] = np.random.default_rng(0).normal(size=(lines, points, 2 * beside))
        times: dict[str, list[float]] = {}
        for _ in range(options.rounds):
            said = subprocess.check_output([options.example, str(points), str(lines), str(beside)], text=True)
            for name, figure, *_ in map(str.split, said.splitlines()):
                times.setdefault(name, []).append(float(figure))
            for name, work in others.items():
                times.setdefault(name, []).append(nanoseconds(work, x.size))
        assert np.allclose(y, scipy.fft.fft(x, axis=1), atol=1e-4 * math.sqrt(points)), (
            "FFTW did another transform"
        )
        cells = (f"{name} {min(it):.2f} to {max(it):.2f}" for name, it in times.items())
        print(f"{points} points, {beside} side by side:", ", ".join(cells), flush=True)


if __name__ == "__main__":
    main()
